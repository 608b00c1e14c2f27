import asyncio
import contextlib
import itertools

import pytest
from attempts import commit_records, open_attempt

from epochstream import Client, EpochStreamError, StreamState, events

STREAM_COUNT = 8


async def wait_until(condition):
    while not condition():  # noqa: ASYNC110 - The states have no notification.
        await asyncio.sleep(0.01)


@pytest.mark.parametrize("fault", ["pause_node", "kill_node"])
async def test_writers_and_readers_survive_failure_of_their_node(cluster, client, stream, fault):
    """With this many streams, the failed node is also the leader of some."""
    names = [f"{stream}/{index}" for index in range(STREAM_COUNT)]
    states = {key: StreamState() for key in itertools.product(names, ("committed", "provisional"))}
    retried_reads = set()
    provisional_records = {name: [] for name in names}
    is_finished = False

    async def read_stream(name, view):
        def record_retry(_error):
            retried_reads.add((name, view))

        async for event in client.read_events(name, view=view, on_retry=record_retry):
            states[name, view].apply_event(event)
            if isinstance(event, events.Provisional) and event.epoch[1] == 2:
                provisional_records[name] += event.records

    async def write_stream(name):
        await commit_records(client, name, ["first"])
        writer = await open_attempt(client, name, task=2)
        record_count = 0
        while not is_finished:
            await writer.append(record_count)
            record_count += 1
            await asyncio.sleep(0.01)
        await writer.prepare(close=True)
        await writer.commit()
        return record_count

    readers = asyncio.gather(*(read_stream(*key) for key in states))
    writers = asyncio.gather(*map(write_stream, names))
    await wait_until(lambda: all(provisional_records.values()))
    with getattr(cluster, fault)(0):
        await wait_until(lambda: len(retried_reads) == len(states))
        counts = {name: len(records) for name, records in provisional_records.items()}
        await wait_until(lambda: all(len(provisional_records[n]) > counts[n] for n in names))
        is_finished = True
        record_counts = dict(zip(names, await writers, strict=True))
        await readers

    for (name, _), state in states.items():
        assert state.get_committed_records() == ["first", *range(record_counts[name])]
    for records in provisional_records.values():
        assert records == list(range(len(records))), "a resume repeated provisional records"


async def test_reports_unavailable_after_retry_timeout(cluster, stream):
    async with Client(cluster.urls[0], retry_timeout_seconds=0.1) as client:
        with cluster.pause_node(0), pytest.raises(EpochStreamError, match="UNAVAILABLE") as error:
            await client.describe_stream(stream)
    assert error.value.is_retryable


async def test_exception_in_on_retry_ends_read(cluster, client, stream):
    def raise_error(error):
        raise error

    reader = client.read_events(stream, idle_timeout_seconds=0.3, on_retry=raise_error)
    async with contextlib.aclosing(reader):
        with cluster.pause_node(0), pytest.raises(EpochStreamError, match="UNAVAILABLE"):
            await anext(reader)
