import asyncio
import json
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from dataclasses import dataclass
from typing import Any

from . import events
from ._encoding import create_fields, get_record_type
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
from ._read_position import ReadPosition

_MIN_IDLE_TIMEOUT_SECONDS = 0.3
_MAX_IDLE_TIMEOUT_SECONDS = 300
# The wait for a response doubles up to this, which an overloaded node may need.
_MAX_RESPONSE_TIMEOUT_SECONDS = 16
_KEEP_ALIVES_PER_TIMEOUT = 1.5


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
        self, pool: NodePool, stream: str, last_event_id: str | None, options: ReadOptions
    ) -> None:
        self._pool = pool
        self._stream = stream
        self._options = options
        self._position = ReadPosition(stream, last_event_id)
        self._record_type: type = object
        self._failure_count = 0
        # The node that a `move` event has named, which replaces the pool's until it fails.
        self._moved_url: str | None = None
        self._is_moving = False
        self._response_timeout_seconds = options.idle_timeout_seconds

    async def read_events(self) -> AsyncGenerator[events.Event, None]:
        while True:
            target = await self._pool.get_target()
            target.url = self._moved_url or target.url
            self._is_moving = False
            try:
                async with aclosing(self._read_response(target)) as response_events:
                    event = None
                    async for event in response_events:
                        yield event
                if not (self._is_moving or isinstance(event, events.Superseded)):
                    return
            except (EpochStreamError, *TRANSPORT_ERRORS) as cause:
                self._moved_url = None
                error = self._pool.handle_failure(target, cause)
                if self._options.on_retry is not None:
                    self._options.on_retry(error)
                await wait_for_backoff(self._failure_count)
                self._failure_count += 1

    async def _read_response(self, target: Target) -> AsyncGenerator[events.Event, None]:
        """Returns at a move, or at the end of the generation. No timeout spans a `yield`."""
        idle_timeout_seconds = self._options.idle_timeout_seconds
        try:
            async with apply_timeout(self._response_timeout_seconds):
                response = await self._pool.start_request(
                    target, "GET", self._create_path(), {"Accept": "text/event-stream"}
                )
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
            while chunk := await read_chunk(response, idle_timeout_seconds):
                for fields in parser.parse_chunk(chunk):
                    event = self._decode_event(fields, target)
                    if event is not None:
                        yield event
                    if fields.get("event") in ("end", "move"):
                        return
        raise create_unavailable_error(f"the response of {target.url} ended before the end marker")

    def _decode_event(self, fields: dict[str, str], target: Target) -> events.Event | None:
        name = fields.get("event", "")
        data: dict[str, Any] = json.loads(fields.get("data", "{}"))
        if name == "failure":
            raise EpochStreamError(data)
        position = self._position
        # The node has accepted the token, so a later 401 means that it has expired.
        target.is_token_new = False
        position.node_event_id = fields.get("id", position.node_event_id)
        # A response's first events are not progress: a node that fails after them needs backoff.
        if not fields or name not in ("", "start", "reset", "generation", "content-type"):
            self._failure_count = 0
        if name == "content-type":
            self._record_type = get_record_type(data["contentType"])
        elif name == "move":
            self._moved_url = self._pool.resolve_move(data["url"]) or target.url
            self._is_moving = True
        elif name == "superseded":
            data.setdefault("discarded", [])
        elif name == "end" and data["reason"] == "superseded" and data.get("next"):
            name = "superseded"
            position.start_successor(data["next"])
        data |= {"stream": self._stream, "id": position.format_id()}
        event = decode_event(name, data, self._record_type)
        if event is not None:
            position.apply_event(event)
        return event

    def _create_path(self) -> str:
        options, position = self._options, self._position
        query = create_fields(
            stream=position.current_stream,
            view=options.view,
            last_event_id=position.node_event_id,
            conversation=options.conversation or None,
            caught_up=options.caught_up or None,
            content_type=True,
            early_headers=True,
            movable=self._pool.accepts_moves or None,
            keep_alive_ms=int(options.idle_timeout_seconds * 1000 / _KEEP_ALIVES_PER_TIMEOUT),
        )
        if not position.is_in_successor:
            query |= create_fields(
                offset=options.offset, last=options.last, last_attempts=options.last_attempts
            )
        if options.view == "provisional":
            query |= create_fields(provisional=position.format_provisional_parameter())
        return add_query("/v1/events", query)
