from contextlib import aclosing
from decimal import Decimal

import pytest
from attempts import commit_records, open_attempt, read_state

from epochstream import EpochStreamError, SyncClient


async def read_to_end(client, cursor=None, **options):
    entries = []
    while True:
        page = await client.read_feed(cursor=cursor, **options)
        entries += page.commits
        cursor = page.next_cursor
        if page.up_to_date:
            return entries, cursor


async def test_reports_commits_ends_and_deletes(client, stream):
    await commit_records(client, stream, ["a", {"b": 1}])
    description = await client.describe_stream(stream)
    await client.close_stream(description, "finished")

    (commit, end), cursor = await read_to_end(client, prefix=stream, records=True, limit=1)
    assert (commit.type, commit.stream, commit.offset) == ("commit", stream, 0)
    assert (commit.record_count, commit.records) == (2, ["a", {"b": 1}])
    assert commit.incarnation == description.incarnation
    assert (end.type, end.offset, end.reason) == ("end", 2, "finished")

    await client.delete_stream(description)
    entries, _ = await read_to_end(client, cursor, prefix=stream)
    assert [entry.type for entry in entries] == ["delete"]
    with pytest.raises(EpochStreamError, match="prefix"):
        await client.read_feed(prefix=stream + "/other", cursor=cursor)


async def test_delivers_integer_with_more_digits_than_int_converts(client, stream):
    digits = "7" * 5000
    writer = await open_attempt(client, stream)
    await writer.append_encoded(f"[{digits}, 1]".encode())
    await writer.prepare(close=True)
    await writer.commit()
    expected = [[Decimal(digits), 1]]

    entries, _ = await read_to_end(client, prefix=stream, records=True)
    assert entries[0].records == expected
    assert (await client.read_records(stream)).records == expected
    assert (await read_state(client, stream)).get_committed_records() == expected


async def test_follows_binary_records(client, stream):
    async with aclosing(client.follow_feed(prefix=stream, cursor="now", records=True)) as pages:
        assert (await anext(pages)).commits == []
        writer = await open_attempt(client, stream, content_type="application/octet-stream")
        await writer.append(b"\x00\xff")
        await writer.prepare()
        await writer.commit()
        while not (page := await anext(pages)).commits:
            pass
    assert [entry.records for entry in page.commits] == [[b"\x00\xff"]]


def test_partitions_cover_all_streams_once(cluster, stream):
    names = sorted(f"{stream}/{index}" for index in range(20))
    actual_names = []
    with SyncClient(cluster.urls) as client:
        start = client.read_feed(prefix=stream, cursor="now").next_cursor
        for name in names:
            client.create_stream(name, records=[1])
        for index in range(2):
            cursor = start
            while True:
                page = client.read_feed(prefix=stream, cursor=cursor, partition=(index, 2))
                actual_names += [entry.stream for entry in page.commits]
                cursor = page.next_cursor
                if page.up_to_date:
                    break
    assert sorted(actual_names) == names
