import asyncio
import datetime
import time
from unittest import mock

import pytest
from attempts import commit_records, open_attempt, read_state

from epochstream import Client, CommitResult, EpochStreamError, _client

CYCLIC_LIST: list = []
CYCLIC_LIST.append(CYCLIC_LIST)


async def test_round_trips_json_values(client, stream):
    records = ["a\u2028é😀\n", 2**70, 1.5, None, True, [1, [2]], {"key": {"x": []}}, ""]
    assert await commit_records(client, stream, records, close=True) == CommitResult(0, 8)
    assert (await read_state(client, stream)).get_committed_records() == records
    assert (await client.read_records(stream)).records == records


async def test_chain_start_defaults_to_an_earlier_task_of_the_run(client, stream):
    start_ms = int(time.time() * 1000)
    with mock.patch.object(_client, "open_attempt", wraps=_client.open_attempt) as spy:
        for index, epoch in enumerate([(0, 1, 1), (0, 1, 2), (0, 2, 1), (0, 3, 1), (1, 4, 1)]):
            await client.open_attempt(stream, epoch=epoch, started_at_ms=start_ms + index)
    chain_starts = [call.args[-1].get("chainStartedAtMs") for call in spy.call_args_list]
    assert chain_starts == [None, None, start_ms + 1, start_ms + 1, None]


@pytest.mark.parametrize(
    ("content_type", "records", "invalid_record"),
    [("text/plain", ["é", "\r\n"], b"x"), ("application/octet-stream", [b"\xff\x00"], "x")],
)
async def test_round_trips_other_types(client, stream, content_type, records, invalid_record):
    writer = await open_attempt(client, stream, content_type=content_type)
    with pytest.raises(TypeError, match="the stream's content type needs"):
        await writer.append(invalid_record)
    await commit_records(client, stream, records, 2, close=True, content_type=content_type)
    assert (await read_state(client, stream)).get_committed_records() == records
    with pytest.raises(TypeError, match="read_records needs JSON"):
        await client.read_records(stream)


@pytest.mark.parametrize(
    "value",
    [
        float("nan"),
        [float("inf")],
        {1, 2},
        b"bytes",
        {"nested": [{1: "integer key"}]},
        datetime.date(2020, 1, 1),
        "\ud800",
        CYCLIC_LIST,
    ],
    ids=ascii,
)
async def test_refuses_value_that_is_not_json(client, stream, value):
    writer = await open_attempt(client, stream)
    await writer.append("before")
    with pytest.raises((TypeError, ValueError), match="record must be a JSON value"):
        await writer.append(value)
    await writer.append("after")
    await writer.prepare()
    await writer.commit()
    assert (await client.read_records(stream)).records == ["before", "after"]


async def test_copies_record_at_append(client, stream):
    writer = await open_attempt(client, stream)
    record = {"count": 1}
    await writer.append(record)
    record["count"] = 2
    await writer.prepare()
    await writer.commit()
    assert (await client.read_records(stream)).records == [{"count": 1}]


async def test_fenced_attempt_fails_without_affecting_its_batch(client, stream):
    fenced_writer = await open_attempt(client, stream)
    writer = await open_attempt(client, stream, attempt=2)
    await fenced_writer.append("fenced")
    await writer.append("current")
    for operation in (fenced_writer.flush, fenced_writer.prepare, lambda: fenced_writer.append(1)):
        with pytest.raises(EpochStreamError, match="FENCED"):
            await operation()
    await writer.prepare()
    await writer.commit()
    assert (await client.read_records(stream)).records == ["current"]
    with pytest.raises(RuntimeError, match="after prepare or abort"):
        await writer.append("late")


async def test_keeps_order_of_concurrent_large_attempts(client, stream):
    records_by_stream = {
        f"{stream}/{index}": [[index, sequence, "x" * 1000] for sequence in range(100 * index + 1)]
        for index in (0, 1, 2, 3, 30)
    }
    await asyncio.gather(
        *(commit_records(client, *item, close=True) for item in records_by_stream.items())
    )
    for name, records in records_by_stream.items():
        assert (await read_state(client, name)).get_committed_records() == records


async def test_oversized_record_fails_attempt(client, stream):
    with pytest.raises(EpochStreamError, match="LIMIT_EXCEEDED"):
        await commit_records(client, stream, ["small", "x" * 5_000_000])
    assert (await client.read_records(stream)).records == []


async def test_prepare_waits_for_outcome_of_predecessor(cluster, client, stream):
    predecessor = await open_attempt(client, stream)
    await predecessor.append(1)
    await predecessor.prepare()
    async with Client(cluster.urls, retry_timeout_seconds=0.2) as short_timeout_client:
        with pytest.raises(EpochStreamError, match="IN_DOUBT"):
            await commit_records(short_timeout_client, stream, ["lost"], task=2)
    successor = asyncio.create_task(commit_records(client, stream, [2], task=3))
    attempts = [attempt async for attempt in client.list_attempts(prefix=stream)]
    [prepared_attempt] = [attempt for attempt in attempts if attempt.state == "prepared"]
    await client.deliver_outcome(prepared_attempt, "completed")
    await successor
    assert (await client.read_records(stream)).records == [1, 2]


@pytest.mark.parametrize("is_started", [False, True])
@pytest.mark.parametrize("is_finished", [False, True])
async def test_canceled_send_loses_no_record_silently(client, stream, is_started, is_finished):
    writer = await open_attempt(client, stream)
    earlier_tasks = asyncio.all_tasks()
    await writer.append("first")
    send_tasks = asyncio.all_tasks() - earlier_tasks
    if is_started:
        await asyncio.sleep(0)
    for task in send_tasks:
        assert task.cancel()
    if is_finished:
        await asyncio.wait(send_tasks)
    await writer.append("second")
    for operation in (writer.flush, writer.prepare):
        with pytest.raises(EpochStreamError, match=r"UNAVAILABLE.* was canceled"):
            await operation()


async def test_canceled_flush_keeps_records(client, stream):
    writer = await open_attempt(client, stream)
    await writer.append("first")
    flush = asyncio.create_task(writer.flush())
    await asyncio.sleep(0)
    flush.cancel()
    await writer.append("second")
    await writer.prepare()
    await writer.commit()
    assert (await client.read_records(stream)).records == ["first", "second"]


async def test_flush_fails_after_abort_has_discarded_records(client, stream):
    writer = await open_attempt(client, stream)
    await writer.append("discarded")
    await writer.abort()
    with pytest.raises(EpochStreamError, match="FENCED"):
        await writer.flush()


@pytest.mark.parametrize(
    "text",
    [b"1,2", b"", b" ", b'1],"records":[2', b"NaN", b'"a\nb"', b'"\xff"', b"\xef\xbb\xbf1", "1"],
    ids=ascii,
)
async def test_refuses_encoded_record_that_is_not_one_json_value(client, stream, text):
    writer = await open_attempt(client, stream)
    with pytest.raises((TypeError, ValueError), match="encoded_record"):
        await writer.append_encoded(text)
    for record in (b'"a"', bytearray(b'"b"')):
        await writer.append_encoded(record)
        await writer.flush()
    await writer.prepare()
    await writer.commit()
    assert (await client.read_records(stream)).records == ["a", "b"]


async def test_line_feed_in_encoded_record_shifts_no_result(client, stream):
    writer = await open_attempt(client, stream)
    fenced_writer = await open_attempt(client, f"{stream}/other")
    successor = await open_attempt(client, f"{stream}/other", attempt=2)
    await writer.append_encoded(b'{\n  "key": 1\n}\n')
    results = await asyncio.gather(
        writer.prepare(), fenced_writer.prepare(), successor.prepare(), return_exceptions=True
    )
    assert [getattr(result, "code", result) for result in results] == [None, "FENCED", None]
    await writer.commit()
    assert (await client.read_records(stream)).records == [{"key": 1}]
