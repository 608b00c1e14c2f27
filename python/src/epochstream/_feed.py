"""The feed of commits."""

import asyncio
import base64
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import Any, Literal

from ._encoding import create_fields, decode_dataclass, get_record_type
from ._node_pool import NodePool, add_query
from ._types import Epoch

_MIN_POLL_SECONDS = 0.05
_MAX_POLL_SECONDS = 0.4


@dataclass(frozen=True)
class FeedEntry:
    """One change of a stream. A field that its type lacks is None."""

    type: Literal["commit", "end", "delete", "superseded"]
    stream: str
    """The full name, which includes the generation."""
    generation: str
    incarnation: int
    committed_at_ms: int
    record_count: int
    """0 for anything but a commit."""
    offset: int | None = None
    producer: str | None = None
    epoch: Epoch | None = None
    records: list[Any] | None = None
    content_type: str | None = None
    records_omitted: Literal["removed", "too-large"] | None = None
    """Why the requested records are missing."""
    reason: str | None = None
    next: str | None = None


@dataclass(frozen=True)
class FeedPage:
    commits: list[FeedEntry]
    next_cursor: str
    """Continues after this page. Store it in the transaction that processes `commits`."""
    up_to_date: bool
    """Whether the page reaches every change that was acknowledged before its request."""


def create_feed_path(
    prefix: str, records: bool, limit: int | None, partition: tuple[int, int] | None
) -> str:
    partition_text = None if partition is None else "{}/{}".format(*partition)
    query = create_fields(prefix=prefix, records=records, limit=limit, partition=partition_text)
    return add_query("/v1/commits", query)


async def read_page(pool: NodePool, path: str, cursor: str | None) -> FeedPage:
    # The cursor of a large cluster exceeds the limits on a URL.
    reply = await pool.post_json(path, create_fields(cursor=cursor))
    commits = [_decode_entry(fields) for fields in reply["commits"]]
    return FeedPage(commits, reply["nextCursor"], reply["upToDate"])


async def follow_pages(
    pool: NodePool, path: str, cursor: str | None
) -> AsyncGenerator[FeedPage, None]:
    poll_seconds = _MIN_POLL_SECONDS
    while True:
        page = await read_page(pool, path, cursor)
        poll_seconds = (
            _MIN_POLL_SECONDS if page.commits else min(_MAX_POLL_SECONDS, 2 * poll_seconds)
        )
        if page.commits or page.next_cursor != cursor:
            cursor = page.next_cursor
            yield page
        if page.up_to_date:
            await asyncio.sleep(poll_seconds)


def _decode_entry(fields: dict[str, Any]) -> FeedEntry:
    if "records" in fields and (
        get_record_type(fields["contentType"]) is bytes or fields.get("encoding") == "base64"
    ):
        fields["records"] = [base64.b64decode(record) for record in fields["records"]]
    return decode_dataclass(FeedEntry, fields)
