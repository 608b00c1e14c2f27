import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

import aiohttp

from . import events
from ._encoding import JSON_CONTENT_TYPE, create_fields, decode_json, encode_json, get_record_type
from ._errors import EpochStreamError, create_unavailable_error
from ._event_decoder import decode_event
from ._event_parser import EventParser
from ._node_pool import (
    TRANSPORT_ERRORS,
    NodePool,
    Target,
    add_query,
    apply_timeout,
    read_chunk,
    wait_for_backoff,
)
from ._read_position import ReadPosition, StreamPosition

_MIN_IDLE_TIMEOUT_SECONDS = 0.3
_MAX_IDLE_TIMEOUT_SECONDS = 300
# The wait for a response doubles up to this, which an overloaded node may need.
_MAX_RESPONSE_TIMEOUT_SECONDS = 16
_KEEP_ALIVES_PER_TIMEOUT = 1.5
# Proxies limit the length of a URL. A resume without the position starts with a `reset` event.
_MAX_PROVISIONAL_PARAMETER_LENGTH = 4096


@dataclass(frozen=True)
class ReadOptions:
    view: str
    offset: str | None
    last: int | None
    last_attempts: int | None
    conversation: bool
    caught_up: bool
    idle_timeout_seconds: float
    on_retry: Callable[[EpochStreamError], object] | None

    def __post_init__(self) -> None:
        if not _MIN_IDLE_TIMEOUT_SECONDS <= self.idle_timeout_seconds <= _MAX_IDLE_TIMEOUT_SECONDS:
            raise ValueError(
                f"idle_timeout_seconds is {self.idle_timeout_seconds}, "
                f"expected {_MIN_IDLE_TIMEOUT_SECONDS} to {_MAX_IDLE_TIMEOUT_SECONDS}"
            )


class Reader:
    """One read, across connections, nodes and generations."""

    def __init__(
        self,
        pool: NodePool,
        streams: str | Sequence[str],
        last_event_id: str | None,
        options: ReadOptions,
    ) -> None:
        self._pool = pool
        self._options = options
        self._position = ReadPosition(streams, last_event_id)
        names = [position.name for position in self._position.list_positions()]
        self._only_stream = names[0] if len(names) == 1 else None
        self._open_streams = set(names)
        # Each requested name, with each successor that it has led to.
        self._followed_forks: set[tuple[str, str]] = set()
        self._stream_failure: EpochStreamError | None = None
        self._record_types: dict[str, type] = {}
        self._failure_count = 0
        # The node that a `move` event has named, which replaces the pool's until it fails.
        self._moved_url: str | None = None
        self._must_reconnect = False
        self._response_timeout_seconds = options.idle_timeout_seconds

    async def read_events(self) -> AsyncGenerator[events.Event, None]:
        while True:
            target = await self._pool.get_target()
            target.url = self._moved_url or target.url
            self._must_reconnect = False
            try:
                async with aclosing(self._read_response(target)) as response_events:
                    async for event in response_events:
                        yield event
                if not self._must_reconnect:
                    break
            except (EpochStreamError, *TRANSPORT_ERRORS) as cause:
                self._moved_url = None
                error = self._pool.handle_failure(target, cause)
                if self._options.on_retry is not None:
                    self._options.on_retry(error)
                await wait_for_backoff(self._failure_count)
                self._failure_count += 1
        if self._stream_failure is not None:
            raise self._stream_failure

    async def _read_response(self, target: Target) -> AsyncGenerator[events.Event, None]:
        """Returns at a move or a fork, or once all have ended. No timeout spans a `yield`."""
        idle_timeout_seconds = self._options.idle_timeout_seconds
        try:
            async with apply_timeout(self._response_timeout_seconds):
                response = await self._start_request(target)
        except asyncio.TimeoutError:
            self._response_timeout_seconds = max(
                idle_timeout_seconds,
                min(2 * self._response_timeout_seconds, _MAX_RESPONSE_TIMEOUT_SECONDS),
            )
            raise
        self._response_timeout_seconds = idle_timeout_seconds
        async with response:
            if response.status == 204:
                return
            parser = EventParser()
            last_event_name = None
            while chunk := await read_chunk(response, idle_timeout_seconds):
                for fields in parser.parse_chunk(chunk):
                    event = self._decode_event(fields, target)
                    if event is not None:
                        yield event
                    if self._must_reconnect or not self._open_streams:
                        return
                    last_event_name = fields.get("event")
        # The other streams may have ended before `last_event_id`. A resume confirms it.
        if last_event_name in ("end", "failure"):
            self._must_reconnect = True
            return
        raise create_unavailable_error(f"the response of {target.url} ended before the end marker")

    def _decode_event(self, fields: dict[str, str], target: Target) -> events.Event | None:
        name = fields.get("event", "")
        data: dict[str, Any] = decode_json(fields.get("data", "{}"))
        # Only the failure of one stream among several has an id, and lets the response continue.
        if name == "failure" and (self._only_stream is not None or "id" not in fields):
            raise EpochStreamError(data)
        position = self._position
        stream: str = self._only_stream or data.get("stream", "")
        # The node has accepted the token, so a later 401 means that it has expired.
        target.is_token_new = False
        if "id" in fields:
            position.set_event_id(stream, fields["id"])
        # A response's first events are not progress: a node that fails after them needs backoff.
        if not fields or name not in ("", "start", "reset", "generation", "content-type"):
            self._failure_count = 0
        if name == "end" and (stream, data.get("next")) in self._followed_forks:
            name = "failure"
            detail = f"the successors of stream {stream!r} form a cycle"
            data = {"status": 409, "code": "STREAM_CONFLICT", "detail": detail}
            if self._only_stream is not None:
                raise EpochStreamError(data)
        if name == "content-type":
            self._record_types[stream] = get_record_type(data["contentType"])
        elif name == "move":
            self._moved_url = self._pool.resolve_move(data["url"]) or target.url
            self._must_reconnect = True
        elif name == "superseded":
            data.setdefault("discarded", [])
        elif name == "end" and data["reason"] == "superseded" and data.get("next"):
            name = "superseded"
            self._followed_forks.add((stream, data["next"]))
            position.start_successor(stream, data["next"])
            self._must_reconnect = True
        elif name == "failure":
            self._stream_failure = self._stream_failure or EpochStreamError(dict(data))
        if name in ("end", "failure"):
            self._open_streams.discard(stream)
        data |= {"stream": stream, "id": position.capture_id()}
        event = decode_event(name, data, self._record_types.get(stream, object))
        if event is not None:
            position.apply_event(event)
        return event

    def _start_request(self, target: Target) -> Awaitable[aiohttp.ClientResponse]:
        """Sends a GET for one stream, or a POST in which each has its own ids and failures."""
        options = self._options
        query = create_fields(
            view=options.view,
            conversation=options.conversation or None,
            caught_up=options.caught_up or None,
            content_type=True,
            early_headers=True,
            keep_alive_ms=int(options.idle_timeout_seconds * 1000 / _KEEP_ALIVES_PER_TIMEOUT),
        )
        start = create_fields(
            offset=options.offset, last=options.last, last_attempts=options.last_attempts
        )
        headers = {"Accept": "text/event-stream"}
        elements = [self._create_element(item) for item in self._position.list_positions()]
        if self._only_stream is None:
            headers["Content-Type"] = JSON_CONTENT_TYPE
            path = add_query("/v1/events", query | start)
            body = encode_json({"streams": elements})
            return self._pool.start_request(target, "POST", path, headers, body)
        [element] = elements
        if element.pop("name", None) is None:
            query |= start
        attempts = element.pop("provisional", None)
        if attempts is not None:
            text = encode_json([{"stream": element["stream"], **item} for item in attempts])
            if len(quote(text, safe="")) <= _MAX_PROVISIONAL_PARAMETER_LENGTH:
                query["provisional"] = text.decode()
        query |= element | create_fields(movable=self._pool.accepts_moves or None)
        return self._pool.start_request(target, "GET", add_query("/v1/events", query), headers)

    def _create_element(self, position: StreamPosition) -> dict[str, Any]:
        element = create_fields(stream=position.name, last_event_id=position.event_id)
        if position.next is not None:
            element |= create_fields(stream=position.next, name=position.name, offset="-1")
        if self._options.view == "provisional":
            element |= create_fields(provisional=self._position.list_held_attempts(position.name))
        return element
