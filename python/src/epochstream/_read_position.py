import functools
import json
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

from . import events
from ._encoding import create_fields, encode_json
from ._types import Epoch


@dataclass(frozen=True)
class StreamPosition:
    name: str
    """The name that the read requested."""
    event_id: str | None = None
    """The node's id of the stream's last event."""
    next: str | None = None
    """The generation that has superseded the stream, and that `event_id` belongs to."""


class ReadPosition:
    """What a read has yielded, so that a resume neither skips nor repeats a record.

    Its id has the format of the TypeScript reader. That is the node's own for a read of one name
    without a successor, and otherwise the JSON of the positions, which any other set can resume.
    """

    def __init__(self, streams: str | Sequence[str], last_event_id: str | None) -> None:
        self._is_set = not isinstance(streams, str)
        names = [streams] if isinstance(streams, str) else streams
        self._positions = {name: StreamPosition(name) for name in names}
        if not self._positions:
            raise ValueError("streams is empty, expected at least one name")
        if last_event_id:
            for position in self._parse_id(last_event_id):
                if position.name in self._positions:
                    self._positions[position.name] = position
        # The current positions and some earlier ones. A list that an id refers to only grows.
        self._history = self.list_positions()
        # Lacks the streams of which the caller may hold provisional records from an earlier read.
        self._record_counts: dict[str, dict[tuple[str, Epoch], dict[str, int]]] = (
            {} if last_event_id else {name: {} for name in names}
        )

    def list_positions(self) -> list[StreamPosition]:
        return list(self._positions.values())

    def set_event_id(self, name: str, event_id: str) -> None:
        if self._positions[name].event_id != event_id:
            self._set_position(replace(self._positions[name], event_id=event_id))

    def start_successor(self, name: str, next_stream: str) -> None:
        self._set_position(StreamPosition(name, next=next_stream))

    def capture_id(self) -> str | Callable[[], str]:
        """Returns the current id. That of a set is large, so it is formatted only when read."""
        last = self._history[-1]
        if not self._is_set and last.next is None:
            return last.event_id or ""
        return functools.partial(_format_id, self._history, len(self._history))

    def apply_event(self, event: events.Event) -> None:
        attempts = self._record_counts.get(event.stream)
        if isinstance(event, events.Reset | events.Superseded | events.Failure | events.End):
            self._record_counts[event.stream] = {}
        elif attempts is not None and isinstance(event, events.Provisional):
            attempts[event.producer, event.epoch] = create_fields(
                record_count=event.sequence + len(event.records),
                rollback_count=event.rollback_count or None,
            )
        elif attempts is not None and isinstance(event, events.AttemptEvent):
            attempts.pop((event.producer, event.epoch), None)

    def list_held_attempts(self, name: str) -> list[dict[str, Any]] | None:
        """Returns None if there is nothing to resume, or the caller may hold other records."""
        attempts = self._record_counts.get(name)
        if attempts is None or self._positions[name].event_id is None:
            return None
        return [
            {"producer": producer, "epoch": epoch, **counts}
            for (producer, epoch), counts in attempts.items()
        ]

    def _set_position(self, position: StreamPosition) -> None:
        self._positions[position.name] = position
        self._history.append(position)
        if len(self._history) > 2 * len(self._positions):
            self._history = self.list_positions()

    def _parse_id(self, event_id: str) -> list[StreamPosition]:
        if not event_id.startswith("["):
            if len(self._positions) > 1:
                raise ValueError(
                    f"last_event_id {event_id!r} is not an event id of a list of streams"
                )
            return [StreamPosition(name, event_id) for name in self._positions]
        try:
            return [
                StreamPosition(str(item["name"]), item.get("eventId"), item.get("next"))
                for item in json.loads(event_id)
            ]
        except (ValueError, TypeError, KeyError):
            raise ValueError(f"last_event_id {event_id!r} is not an event id") from None


def find_incarnation(event: events.Event) -> int | None:
    """Returns the incarnation in which `event` is, unless its id is not a reader's."""
    event_id = event.id
    if event_id.startswith("["):
        ids_by_name = {item["name"]: item.get("eventId", "") for item in json.loads(event_id)}
        event_id = ids_by_name.get(event.stream, "")
    match = re.fullmatch(r"\w+~([0-9a-z]+)\.[^~]*", event_id)
    return int(match[1], 36) if match else None


def _format_id(history: list[StreamPosition], length: int) -> str:
    positions = {position.name: position for position in history[:length]}
    return encode_json([create_fields(**vars(item)) for item in positions.values()]).decode()
