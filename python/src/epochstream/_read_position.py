import json
from typing import Any
from urllib.parse import quote, unquote

from . import events
from ._encoding import encode_json
from ._types import Epoch

# Proxies limit the length of a URL. A resume without the position starts with a `reset` event.
_MAX_PROVISIONAL_PARAMETER_LENGTH = 4096
_ID_SEPARATOR = "|"


class ReadPosition:
    """What a read has yielded, so that a resume neither skips nor repeats a record.

    Its id has the format of the TypeScript reader: a node's event id, and after a superseded
    generation also the successor's name and event id.
    """

    def __init__(self, stream: str, last_event_id: str | None) -> None:
        self.current_stream = stream
        self.node_event_id: str | None = None
        self._requested_stream = stream
        self._superseded_event_id: str | None = None
        # None while the caller may hold provisional records from an earlier read.
        self._record_counts: dict[tuple[str, Epoch], dict[str, int]] | None = {}
        if last_event_id:
            self._parse_id(last_event_id)
            self._record_counts = None

    @property
    def is_in_successor(self) -> bool:
        return self._superseded_event_id is not None

    def format_id(self) -> str:
        if self._superseded_event_id is None:
            return self.node_event_id or ""
        successor = {"next": self.current_stream}
        if self.node_event_id is not None:
            successor["eventId"] = self.node_event_id
        suffix = quote(encode_json([[self._requested_stream, successor]]), safe="")
        return self._superseded_event_id + _ID_SEPARATOR + suffix

    def start_successor(self, next_stream: str) -> None:
        self._superseded_event_id = self._superseded_event_id or self.node_event_id or ""
        self.current_stream = next_stream
        self.node_event_id = None
        self._record_counts = {}

    def apply_event(self, event: events.Event) -> None:
        if isinstance(event, events.Reset):
            self._record_counts = {}
        elif self._record_counts is not None and isinstance(event, events.AttemptEvent):
            key = (event.producer, event.epoch)
            if isinstance(event, events.Provisional):
                counts = self._record_counts[key] = {
                    "recordCount": event.sequence + len(event.records)
                }
                if event.rollback_count:
                    counts["rollbackCount"] = event.rollback_count
            else:
                self._record_counts.pop(key, None)

    def format_provisional_parameter(self) -> str | None:
        if self._record_counts is None or self.node_event_id is None:
            return None
        stream = self.current_stream
        text = encode_json(
            [
                {"stream": stream, "producer": producer, "epoch": epoch, **counts}
                for (producer, epoch), counts in self._record_counts.items()
            ]
        ).decode()
        return text if len(quote(text, safe="")) <= _MAX_PROVISIONAL_PARAMETER_LENGTH else None

    def _parse_id(self, event_id: str) -> None:
        self.node_event_id, _, suffix = event_id.partition(_ID_SEPARATOR)
        if suffix:
            try:
                successor: dict[str, Any] = dict(json.loads(unquote(suffix)))[self.current_stream]
                self.start_successor(successor["next"])
            except (ValueError, TypeError, KeyError):
                raise ValueError(
                    f"last_event_id {event_id!r} is not an event id of {self.current_stream!r}"
                ) from None
            self.node_event_id = successor.get("eventId")
