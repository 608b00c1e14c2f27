from collections.abc import AsyncGenerator, Callable, Sequence
from typing import Any, Literal, TypeVar
from urllib.parse import unquote

from typing_extensions import Self, Unpack

from ._chain_starts import ChainStartCache
from ._encoding import (
    JSON_CONTENT_TYPE,
    create_fields,
    decode_dataclass,
    decode_json,
    encode_record,
    get_record_type,
)
from ._errors import EpochStreamError, ignore_deleted_stream
from ._feed import FeedPage, create_feed_path, follow_pages, read_page
from ._history import HistoryPage, read_history
from ._node_pool import ClientOptions, NodePool, add_query, create_stream_path
from ._operation_sender import OperationSender
from ._reader import Reader, ReadOptions
from ._types import (
    DEFAULT_PRODUCER,
    AttemptDescription,
    Epoch,
    RecordPage,
    SeedPolicy,
    StreamDescription,
    WriterId,
)
from ._writer import AttemptWriter, encode_writer_id, open_attempt
from .events import Event

T = TypeVar("T")


class Client:
    """The asyncio client. It belongs to the event loop of its first request.

    `urls` names one or more nodes, or a proxy. A failed request is resent to the next URL.
    """

    def __init__(self, urls: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        self._pool = NodePool(urls, options)
        self._sender = OperationSender(self._pool)
        self._chain_starts = ChainStartCache()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._sender.close()
        await self._pool.close()

    async def open_attempt(
        self,
        stream: str,
        *,
        epoch: Epoch,
        started_at_ms: int,
        producer: str = DEFAULT_PRODUCER,
        concurrent_tasks: Sequence[int] = (),
        timeout_ms: int | None = None,
        content_type: str = JSON_CONTENT_TYPE,
        reference: str | None = None,
        seed: SeedPolicy | None = None,
        chain_started_at_ms: int | None = None,
    ) -> AttemptWriter:
        """Opens an attempt, and fences the earlier attempts of its task.

        Records are JSON values by default, `str` for a `content_type` of text/*, and otherwise
        `bytes`. The other parameters are those of `open` in the HTTP API.
        """
        if chain_started_at_ms is None:
            chain_started_at_ms = self._chain_starts.find_default(
                stream, producer, epoch, started_at_ms
            )
        fields = create_fields(
            started_at_ms=started_at_ms,
            concurrent_tasks=list(concurrent_tasks),
            timeout_ms=timeout_ms,
            content_type=content_type,
            reference=reference,
            seed=seed,
            chain_started_at_ms=chain_started_at_ms,
        )
        writer = await open_attempt(self._sender, stream, producer, epoch, fields)
        if writer.id.stream != stream:
            self._chain_starts.remove_entry(stream, producer)
        return writer

    def read_events(
        self,
        streams: str | Sequence[str],
        *,
        view: Literal["committed", "provisional"] = "committed",
        offset: str | None = None,
        last: int | None = None,
        last_attempts: int | None = None,
        last_event_id: str | None = None,
        conversation: bool = False,
        caught_up: bool = False,
        idle_timeout_seconds: float = 2.5,
        on_retry: Callable[[EpochStreamError], object] | None = None,
    ) -> AsyncGenerator[Event, None]:
        """Yields the events of up to 1,000 streams from one connection, until all have ended.

        It waits for a stream that does not exist. Of several, one that is deleted or trimmed yields
        `Failure`, which is raised once the others have ended. To change a list of streams, start
        another read with the last event's `id`.

        It resumes on the next node after a failure, or after `idle_timeout_seconds` without a
        byte. Reconnects never stop by themselves: raise in `on_retry` to end the read.
        """
        options = ReadOptions(
            view,
            offset,
            last,
            last_attempts,
            conversation,
            caught_up,
            idle_timeout_seconds,
            on_retry,
        )
        return Reader(self._pool, streams, last_event_id, options).read_events()

    async def read_records(
        self,
        stream: str,
        *,
        offset: str | None = None,
        last: int | None = None,
        last_attempts: int | None = None,
        limit: int | None = None,
    ) -> RecordPage:
        """Returns up to `limit` committed records of a JSON stream, and at most about 1 MiB."""
        query = create_fields(offset=offset, last=last, last_attempts=last_attempts, limit=limit)
        reply = await self._pool.send_request("GET", add_query(create_stream_path(stream), query))
        content_type = reply.headers.get("Content-Type", "")
        if get_record_type(content_type) is not object:
            raise TypeError(
                f"{stream!r} has the content type {content_type}, "
                "but read_records needs JSON; use read_events"
            )
        return RecordPage(
            records=decode_json(reply.body),
            next_offset=reply.headers["Stream-Next-Offset"],
            is_up_to_date="Stream-Up-To-Date" in reply.headers,
            is_last="Stream-Closed" in reply.headers,
            next=unquote(reply.headers.get("Stream-Next", "")) or None,
        )

    async def read_history(
        self,
        stream: str,
        *,
        last_attempts: int,
        before: str | int | None = None,
        conversation: bool = False,
    ) -> HistoryPage:
        """Returns all records of the last `last_attempts` committed attempts below `before`.

        `before` is the `start_offset` of a later page or the `offset` of an event. Its default is
        the tail.
        """
        return await read_history(self._pool, stream, last_attempts, before, conversation)

    async def read_feed(
        self,
        *,
        prefix: str = "",
        cursor: str | None = None,
        records: bool = False,
        limit: int | None = None,
        partition: tuple[int, int] | None = None,
    ) -> FeedPage:
        """Returns one page of the feed of commits, without waiting for new ones.

        `cursor` is the `next_cursor` of a page with the same `prefix`, "now", or None for the
        earliest retained entry. A cursor with a gap raises an error with status 410. `partition`
        is an index and a count, and selects one of that many disjoint sets of names.
        """
        path = create_feed_path(prefix, records, limit, partition)
        return await read_page(self._pool, path, cursor)

    def follow_feed(
        self,
        *,
        prefix: str = "",
        cursor: str | None = None,
        records: bool = False,
        limit: int | None = None,
        partition: tuple[int, int] | None = None,
    ) -> AsyncGenerator[FeedPage, None]:
        """Yields each page of `read_feed` that advances the cursor, until a request fails."""
        return follow_pages(self._pool, create_feed_path(prefix, records, limit, partition), cursor)

    async def create_stream(
        self,
        stream: str,
        *,
        records: Sequence[object] = (),
        close: bool = False,
        ttl_seconds: int | None = None,
    ) -> None:
        """Creates a JSON stream. If it exists with the same settings, nothing changes."""
        if isinstance(records, str | bytes | dict):
            raise TypeError(f"records has type {type(records).__name__}, expected a list")
        body = b"[%b]" % b",".join(map(encode_record, records)) if records else None
        headers = {"Stream-Closed": "true"} if close else {}
        if ttl_seconds is not None:
            headers["Stream-TTL"] = str(ttl_seconds)
        # A delayed copy must not create the stream again after its delete.
        incarnation = 1
        while True:
            headers["Stream-Create-Incarnation"] = str(incarnation)
            try:
                await self._pool.send_request("PUT", create_stream_path(stream), body, headers)
                return
            except EpochStreamError as error:
                if error.code != "STREAM_REPLACED" or "incarnation" not in error.problem:
                    raise
                incarnation = error.problem["incarnation"]

    async def describe_stream(self, stream: str) -> StreamDescription | None:
        """Returns None if the stream does not exist."""
        with ignore_deleted_stream():
            reply = await self._pool.get_json("/v1/streams/describe", {"stream": stream})
            return decode_dataclass(StreamDescription, reply)
        return None

    async def close_stream(self, description: StreamDescription, reason: str) -> None:
        """Closes the described incarnation, unless it has been deleted."""
        await self._change_stream("close", description, {"reason": reason})

    async def trim_stream(self, description: StreamDescription, offset: int) -> None:
        """Drops the records of the described incarnation below `offset`."""
        await self._change_stream("trim", description, {"offset": offset})

    async def delete_stream(self, description: StreamDescription) -> None:
        """Deletes the described incarnation, unless it has been deleted."""
        headers = {"Stream-Incarnation": str(description.incarnation)}
        path = create_stream_path(description.stream)
        with ignore_deleted_stream():
            await self._pool.send_request("DELETE", path, headers=headers)

    async def delete_generations(self, name: str) -> None:
        """Deletes every generation of the plain name `name`, also those of running workflows."""
        with ignore_deleted_stream():
            await self._pool.send_request("DELETE", create_stream_path(name) + "?generations=all")

    def list_streams(
        self, *, prefix: str = "", only_open: bool = False, min_idle_ms: int | None = None
    ) -> AsyncGenerator[StreamDescription, None]:
        state = "open" if only_open else None
        query = create_fields(prefix=prefix, state=state, min_idle_ms=min_idle_ms)
        return self._list_items("streams", StreamDescription, query)

    def list_attempts(
        self, *, prefix: str = "", min_idle_ms: int | None = None
    ) -> AsyncGenerator[AttemptDescription, None]:
        """Lists the undecided attempts."""
        query = create_fields(prefix=prefix, min_idle_ms=min_idle_ms)
        return self._list_items("attempts", AttemptDescription, query)

    async def deliver_outcome(
        self, attempt: WriterId, outcome: Literal["completed", "failed"]
    ) -> None:
        """Commits or aborts the attempt of any writer. Repeating an outcome has no effect."""
        if outcome not in ("completed", "failed"):
            raise ValueError(f"outcome is {outcome!r}, expected completed or failed")
        path = "/v1/attempts/commit" if outcome == "completed" else "/v1/attempts/abort"
        try:
            with ignore_deleted_stream():
                await self._pool.post_json(path, encode_writer_id(attempt))
        except EpochStreamError as error:
            if error.code != "ALREADY_RESOLVED":
                raise

    async def request_attempt_resolution(
        self, attempt: WriterId, *, reported: bool = False
    ) -> None:
        """Makes a resolver check the attempt now, instead of at its next scan.

        `reported` says that the engine has answered all completion calls, and that none follows.
        """
        fields = encode_writer_id(attempt) | {"reported": reported}
        await self._pool.post_json("/v1/resolver/resolve", fields)

    async def request_stream_resolution(self, stream: str, *, reference: str) -> None:
        """Makes a resolver check the execution that `reference` names now."""
        fields = {"stream": stream, "reference": reference}
        await self._pool.post_json("/v1/resolver/resolve", fields)

    async def locate_stream(self, stream: str, *, seed: SeedPolicy, reference: str) -> str:
        """Returns the stream that an `open_attempt` with these values would write to."""
        fields = {"stream": stream, "seed": seed, "reference": reference}
        reply = await self._pool.repeat_until_resolved(
            lambda: self._pool.post_json("/v1/resolver/locate", fields)
        )
        return str(reply["stream"])

    async def _change_stream(
        self, operation: str, description: StreamDescription, fields: dict[str, Any]
    ) -> None:
        fields |= {"stream": description.stream, "incarnation": description.incarnation}
        with ignore_deleted_stream():
            await self._pool.post_json(f"/v1/streams/{operation}", fields)

    async def _list_items(
        self, kind: str, item_type: type[T], query: dict[str, Any]
    ) -> AsyncGenerator[T, None]:
        while True:
            page = await self._pool.get_json(f"/v1/{kind}", query)
            for item in page[kind]:
                yield decode_dataclass(item_type, item)
            if page["nextCursor"] is None:
                return
            query["cursor"] = page["nextCursor"]
