import json
from contextlib import aclosing

import aiohttp
import pytest
from aiohttp import test_utils, web
from attempts import commit_records, open_attempt, read_state, read_until

from epochstream import Client, EpochStreamError, StreamState, events
from epochstream._event_parser import EventParser


async def fork_generation(cluster, client, old_stream, new_stream, kept_record_count):
    """Does what the resolver does after a workflow reset."""
    description = await client.describe_stream(old_stream)
    kept_range = {
        "stream": old_stream,
        "incarnation": description.incarnation,
        "fromOffset": 0,
        "toOffset": kept_record_count,
    }
    seed = {
        "stream": new_stream,
        "predecessor": old_stream,
        "ranges": [kept_range],
        "producerPrefixes": [],
        "contentType": "application/json",
        "reference": "",
        "startedAtMs": 1,
    }
    async with aiohttp.ClientSession(cluster.urls[0]) as session:
        for name, body in (
            ("supersede", {"stream": old_stream, "next": new_stream}),
            ("seed", seed),
        ):
            async with session.post(f"/v1/streams/{name}", json=body) as response:
                assert response.ok, await response.text()


async def test_provisional_view_withdraws_failed_attempt(client, stream):
    state = StreamState()
    writer = await open_attempt(client, stream)
    await writer.append("Sydney")
    async with aclosing(client.read_events(stream, view="provisional")) as reader:
        for event in await read_until(reader, events.Provisional):
            state.apply_event(event)
        assert state.get_provisional_records() == ["Sydney"]
        await writer.abort()
        for event in await read_until(reader, events.Withdraw):
            state.apply_event(event)
        assert state.get_provisional_records() == []
        await commit_records(client, stream, ["Canberra"], attempt=2, close=True)
        async for event in reader:
            state.apply_event(event)
    assert state.get_committed_records() == ["Canberra"]
    assert state.end_reason is not None


async def test_starts_at_event_id_offset_or_tail(client, stream):
    await commit_records(client, stream, [1, 2])
    async with aclosing(client.read_events(stream, caught_up=True)) as reader:
        event_id = (await read_until(reader, events.CaughtUp))[-1].id
    page = await client.read_records(stream, limit=1)
    assert (page.records, page.is_up_to_date, page.is_last) == ([1], False, False)
    await commit_records(client, stream, [3, 4], task=2, close=True)

    for options, expected_records in (
        ({"last_event_id": event_id}, [3, 4]),
        ({"offset": page.next_offset}, [2, 3, 4]),
        ({"last": 1}, [4]),
    ):
        state = await read_state(client, stream, **options)
        assert state.get_committed_records() == expected_records
    end_id = [event async for event in client.read_events(stream)][-1].id
    assert [event async for event in client.read_events(stream, last_event_id=end_id)] == []
    assert (await client.read_records(stream, offset=page.next_offset)).is_last


async def test_follows_next_generation_and_resumes_in_it(cluster, client, stream):
    old_stream, new_stream = f"{stream}\x1fold", f"{stream}\x1fnew"
    await commit_records(client, old_stream, ["kept"])
    await commit_records(client, old_stream, ["discarded"], task=2)
    await fork_generation(cluster, client, old_stream, new_stream, kept_record_count=1)
    await commit_records(client, new_stream, ["new"], task=2, close=True)

    all_events = [event async for event in client.read_events(old_stream, last=1)]
    assert {event.stream for event in all_events} == {old_stream}
    assert [e.next for e in all_events if isinstance(e, events.Superseded)] == [new_stream]
    for event_count in range(1, len(all_events) + 1):
        state = StreamState()
        for event in all_events[:event_count]:
            state.apply_event(event)
        async for resumed_event in client.read_events(old_stream, last_event_id=event.id):
            state.apply_event(resumed_event)
        assert state.get_committed_records() == ["kept", "new"]
    assert (await client.read_records(old_stream)).next == new_stream


async def test_fails_at_cycle_of_successors(cluster, client, stream):
    left, right = f"{stream}\x1fleft", f"{stream}\x1fright"
    async with aiohttp.ClientSession(cluster.urls[0]) as session:
        for body in ({"stream": left, "next": right}, {"stream": right, "next": left}):
            async with session.post("/v1/streams/supersede", json=body) as response:
                assert response.ok, await response.text()
    await commit_records(client, stream, [1], close=True)

    for streams in (left, [left, stream]):
        with pytest.raises(EpochStreamError, match="form a cycle"):
            async for _ in client.read_events(streams):
                pass


async def test_reads_conversation_across_generations(cluster, client, stream):
    old_stream, new_stream = f"{stream}\x1fold", f"{stream}\x1fnew"
    await client.create_stream(f"{stream}\x1fmessage", records=["question"], close=True)
    await commit_records(client, old_stream, ["kept"])
    await commit_records(client, old_stream, ["discarded"], task=2)
    await fork_generation(cluster, client, old_stream, new_stream, kept_record_count=1)
    await commit_records(client, new_stream, ["new"], task=2)

    state = StreamState()
    async with aclosing(client.read_events(stream, conversation=True)) as reader:
        while "new" not in state.get_committed_records():
            state.apply_event(await anext(reader))
    assert state.get_committed_records() == ["question", "kept", "new"]


async def test_reports_trimmed_position_and_invalid_input(client, stream):
    await commit_records(client, stream, [1, 2, 3])
    page = await client.read_records(stream, limit=1)
    await client.trim_stream(await client.describe_stream(stream), 2)
    with pytest.raises(EpochStreamError, match="OFFSET_TRIMMED") as error:
        await read_state(client, stream, offset=page.next_offset)
    earliest_offset = error.value.problem["earliestOffset"]
    assert (await client.read_records(stream, offset=earliest_offset)).records == [3]
    with pytest.raises(EpochStreamError, match="INVALID_REQUEST"):
        await read_state(client, stream, view="unknown")
    with pytest.raises(ValueError, match="is not an event id"):
        client.read_events(stream, last_event_id="[invalid")


@pytest.mark.parametrize("chunk_size", [1, 2, 7, 1000])
def test_parses_events_split_at_any_byte(chunk_size):
    data = json.dumps("é😀\u2028: x", ensure_ascii=False)
    body = f"id: 1\nevent: records\ndata: {data}\n\n: keep-alive\n\ndata: truncated\n".encode()
    parser = EventParser()
    chunks = [body[index : index + chunk_size] for index in range(0, len(body), chunk_size)]
    parsed_events = [fields for chunk in chunks for fields in parser.parse_chunk(chunk)]
    assert parsed_events == [{"id": "1", "event": "records", "data": data}, {}]


@pytest.mark.parametrize("is_listed", [True, False])
async def test_follows_a_move_only_to_a_listed_node(is_listed):
    requests = []

    async def send_events(request):
        requests.append(request.url)
        name, data = (
            ("move", {"url": target_url})
            if len(requests) == 1
            else ("end", {"offset": 0, "reason": "completed"})
        )
        body = f"event: {name}\ndata: {json.dumps(data)}\nid: 7\n\n"
        return web.Response(text=body, content_type="text/event-stream")

    async with (
        test_utils.RawTestServer(send_events) as first,
        test_utils.RawTestServer(send_events) as second,
        test_utils.RawTestServer(send_events) as target,
    ):
        *urls, target_url = (str(node.make_url("")) for node in (first, second, target))
        async with Client([*urls, target_url] if is_listed else urls) as client:
            reader = client.read_events("s", on_retry=lambda error: pytest.fail(str(error)))
            assert [type(event) async for event in reader] == [events.End]
        assert [url.port for url in requests] == [first.port, (target if is_listed else first).port]
    assert ["movable" in url.query for url in requests] == [True, is_listed]
    assert requests[1].query["lastEventId"] == "7"


async def test_reads_backward_by_attempt(client, stream):
    large_records = [str(index).ljust(100_000) for index in range(15)]
    await commit_records(client, stream, ["a"], task=1)
    await commit_records(client, stream, large_records, task=2)
    await commit_records(client, stream, ["b", "c"], task=3, close=True)

    state = await read_state(client, stream, last_attempts=1)
    assert state.get_committed_records() == ["b", "c"]
    assert (await client.read_records(stream, last_attempts=1)).records == ["b", "c"]
    page = await client.read_history(stream, last_attempts=1, before=16)
    state.prepend_history(page)
    assert page.has_earlier
    assert state.get_committed_records() == [*large_records, "b", "c"]
    page = await client.read_history(stream, last_attempts=5, before=page.start_offset)
    state.prepend_history(page)
    assert not page.has_earlier
    assert state.get_committed_records() == ["a", *large_records, "b", "c"]
    assert page.events[0].committed_at_ms > 0


async def test_page_of_a_later_execution_is_refused(client, stream):
    await commit_records(client, f"{stream}\x1f1", ["first 1"], task=1)
    await commit_records(client, f"{stream}\x1f1", ["first 2"], task=2, close=True)
    state = await read_state(client, stream, last_attempts=1)
    await commit_records(client, f"{stream}\x1f2", ["second 1"], task=1)

    page = await client.read_history(stream, last_attempts=1, before=1)

    with pytest.raises(EpochStreamError, match="incarnation"):
        state.prepend_history(page)
    assert state.get_committed_records() == ["first 2"]


async def test_earlier_page_lacks_records_that_a_later_fork_has_discarded(cluster, client, stream):
    first, second = f"{stream}\x1f1", f"{stream}\x1f2"
    await commit_records(client, first, ["kept"], task=1)
    await commit_records(client, first, ["discarded"], task=2)
    await fork_generation(cluster, client, first, second, 1)
    await commit_records(client, second, ["new"], task=2, attempt=2)

    state = StreamState()
    before = None
    for _ in range(3):
        page = await client.read_history(stream, last_attempts=1, before=before, conversation=True)
        state.prepend_history(page)
        before = page.start_offset
    assert state.get_committed_records() == ["kept", "new"]
