import inspect
from concurrent.futures import CancelledError, ThreadPoolExecutor

import pytest
from attempts import commit_records, open_attempt

from epochstream import (
    AttemptWriter,
    Client,
    EpochStreamError,
    SyncAttemptWriter,
    SyncClient,
    events,
)


@pytest.mark.parametrize("suffix", ["", "/a b+c%2F?#é", "//x/../y/"])
async def test_describes_lists_closes_and_deletes(client, stream, suffix):
    name = stream + suffix
    assert await client.describe_stream(name) is None
    await client.create_stream(name, records=[[1], 2], ttl_seconds=600)
    description = await client.describe_stream(name)
    assert (description.stream, description.next_offset) == (name, 2)
    assert description.ttl_ms == 600_000
    assert (await client.read_records(name)).records == [[1], 2]
    assert [item.stream async for item in client.list_streams(prefix=stream)] == [name]

    await client.close_stream(description, "finished")
    assert (await client.describe_stream(name)).end_reason == "finished"
    assert [item async for item in client.list_streams(prefix=stream, only_open=True)] == []

    await client.delete_stream(description)
    assert await client.describe_stream(name) is None
    await client.create_stream(name)
    await client.delete_stream(description)
    assert (await client.describe_stream(name)).incarnation != description.incarnation


async def test_delayed_copy_of_a_create_leaves_the_stream_deleted(client, stream, monkeypatch):
    send_request = client._pool.send_request
    copies = []

    def record_request(method, path, body=None, headers=None):
        if method == "PUT":
            copies.append((method, path, body, dict(headers)))
        return send_request(method, path, body, headers)

    monkeypatch.setattr(client._pool, "send_request", record_request)
    for _ in range(2):
        await client.create_stream(stream, records=[1])
        await client.delete_stream(await client.describe_stream(stream))

    for copy in copies:
        with pytest.raises(EpochStreamError, match="STREAM_REPLACED"):
            await send_request(*copy)
    assert await client.describe_stream(stream) is None


async def test_deletes_all_generations(client, stream):
    for generation in "ab":
        await commit_records(client, f"{stream}\x1f{generation}", [generation])
    await client.delete_generations(stream)
    assert [item async for item in client.list_streams(prefix=stream + "\x1f")] == []


@pytest.mark.parametrize(
    ("urls", "options", "message"),
    [
        ([], {}, "urls is empty"),
        ("127.0.0.1:4437", {}, "expected a URL"),
        ("http://127.0.0.1:4437", {"retry_timeout_seconds": 0}, "expected a positive number"),
        ("http://127.0.0.1:4437", {"tokens": ""}, "unknown options: tokens"),
    ],
)
def test_refuses_invalid_options(urls, options, message):
    with pytest.raises((TypeError, ValueError), match=message):
        Client(urls, **options)


@pytest.mark.parametrize("types", [(Client, SyncClient), (AttemptWriter, SyncAttemptWriter)])
def test_synchronous_form_has_every_method(types):
    async_names, sync_names = (
        {name for name, _ in inspect.getmembers(type_, inspect.isfunction) if name[0] != "_"}
        for type_ in types
    )
    assert sync_names == async_names


def test_threads_share_synchronous_client(cluster, stream):
    def write_and_read(index):
        name = f"{stream}/{index}"
        writer = open_attempt(client, name)
        for sequence in range(100):
            writer.append([index, sequence])
        writer.prepare(close=True)
        assert writer.commit().record_count == 100
        record_events = [e for e in client.read_events(name) if isinstance(e, events.Records)]
        return [record for event in record_events for record in event.records]

    with SyncClient(cluster.urls) as client, ThreadPoolExecutor() as executor:
        for index, records in enumerate(executor.map(write_and_read, range(4))):
            assert records == [[index, sequence] for sequence in range(100)]


def test_close_ends_blocked_synchronous_read(cluster, stream):
    with ThreadPoolExecutor() as executor:
        with SyncClient(cluster.urls) as client:
            client.create_stream(stream, records=[1])
            reader = client.read_events(stream)
            assert next(reader).records == [1]
            blocked_read = executor.submit(next, reader)
            client.describe_stream(stream)
        with pytest.raises((CancelledError, RuntimeError)):
            blocked_read.result()
    with pytest.raises(RuntimeError, match="client is closed"):
        client.describe_stream(stream)
