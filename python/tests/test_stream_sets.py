import asyncio
from contextlib import aclosing

import pytest
from attempts import commit_records, open_attempt, read_until
from test_reader import fork_generation

from epochstream import EpochStreamError, events


async def read_records(reader, record_count):
    """Returns the sorted records, and the last event."""
    records = []
    while len(records) < record_count:
        event = await anext(reader)
        records += getattr(event, "records", [])
    return sorted(records), event


async def test_follows_thousand_streams(client, stream):
    streams = [f"{stream}/{index:03}" for index in range(1000)]
    for index in range(0, len(streams), 50):
        batch = streams[index : index + 50]
        await asyncio.gather(*(client.create_stream(s, records=[s], close=True) for s in batch))

    received = [event async for event in client.read_events(streams)]

    pairs = [(e.stream, e.records) for e in received if isinstance(e, events.Records)]
    assert sorted(pairs) == [(name, [name]) for name in streams]
    assert [e async for e in client.read_events(streams, last_event_id=received[-1].id)] == []
    with pytest.raises(EpochStreamError, match="the limit is 1000"):
        await anext(client.read_events([*streams, stream]))


async def test_each_id_resumes_another_set(client, stream):
    first, second, third = (f"{stream}/{name}" for name in "abc")
    for name in (first, second, third):
        await commit_records(client, name, [name + "1"])
        await commit_records(client, name, [name + "2"], task=2, close=True)

    for streams in ([first], [first, second]):
        received = [event async for event in client.read_events(streams)]
        for index, event in enumerate(received):
            resumed = client.read_events([first, third], last_event_id=event.id)
            combined = received[: index + 1] + [resumed_event async for resumed_event in resumed]
            for name in (first, third):
                records = [
                    e.records for e in combined if e.stream == name and hasattr(e, "records")
                ]
                assert records == [[name + "1"], [name + "2"]]


async def test_delete_ends_only_its_stream(client, stream):
    deleted, kept = f"{stream}/deleted", f"{stream}/kept"
    await commit_records(client, deleted, ["a"])
    await commit_records(client, kept, [b"\xff"], content_type="application/octet-stream")
    async with aclosing(client.read_events([deleted, kept])) as reader:
        received = await read_until(reader, events.Records) + await read_until(
            reader, events.Records
        )
        assert {e.stream: e.records for e in received} == {deleted: ["a"], kept: [b"\xff"]}

        await client.delete_stream(await client.describe_stream(deleted))
        failure = await anext(reader)
        assert (type(failure), failure.stream) == (events.Failure, deleted)
        await client.close_stream(await client.describe_stream(kept), "completed")
        assert isinstance(await anext(reader), events.End)
        with pytest.raises(EpochStreamError, match="STREAM_NOT_FOUND"):
            await anext(reader)


async def test_fork_of_one_stream_repeats_no_provisional_record(cluster, client, stream):
    old_stream, new_stream, live = f"{stream}\x1f1", f"{stream}\x1f2", f"{stream}/live"
    await commit_records(client, old_stream, ["kept"])
    writer = await open_attempt(client, live)
    await writer.append("first")
    await writer.flush()
    async with aclosing(client.read_events([old_stream, live], view="provisional")) as reader:
        assert (await read_records(reader, 2))[0] == ["first", "kept"]

        await fork_generation(cluster, client, old_stream, new_stream, 1)
        await read_until(reader, events.Superseded)
        records, event = await read_records(reader, 1)
        assert (records, event.stream) == (["kept"], old_stream)
        await writer.append("second")
        await writer.flush()
        assert (await read_records(reader, 1))[0] == ["second"]
