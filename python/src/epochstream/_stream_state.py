import sys
from collections.abc import Sequence
from typing import Any

from . import events
from ._errors import EpochStreamError
from ._history import HistoryPage
from ._read_position import find_incarnation
from ._types import Epoch


class StreamState:
    """The records that a reader should show, after the events of one stream."""

    def __init__(self) -> None:
        self.end_reason: str | None = None
        self._records_by_offset: dict[int, Any] = {}
        self._records_by_attempt: dict[tuple[str, Epoch], list[Any]] = {}
        # What the `Superseded` events have discarded, which an earlier page may still contain.
        self._discarded_ranges: list[Sequence[int]] = []
        # The incarnation to which the offsets refer.
        self._incarnation: int | None = None

    def get_committed_records(self) -> list[Any]:
        return list(self._records_by_offset.values())

    def get_provisional_records(self) -> list[Any]:
        return [record for records in self._records_by_attempt.values() for record in records]

    def prepend_history(self, page: HistoryPage) -> None:
        """Puts the records of a page of `read_history` before the committed ones.

        Raises `STREAM_REPLACED` for a page of another incarnation.
        """
        earlier = StreamState()
        for event in page.events:
            earlier.apply_event(event)
        first_offset = next(iter(self._records_by_offset), sys.maxsize)
        earlier._discard_records([*self._discarded_ranges, (first_offset, sys.maxsize)])
        if earlier._records_by_offset:
            self._check_incarnation(page)
        self._discarded_ranges += earlier._discarded_ranges
        self._records_by_offset = earlier._records_by_offset | self._records_by_offset

    def apply_event(self, event: events.Event) -> None:
        attempts = self._records_by_attempt
        if not self._records_by_offset and isinstance(event, events.Records | events.Commit):
            self._incarnation = find_incarnation(event)
        match event:
            case events.Provisional():
                attempts.setdefault((event.producer, event.epoch), []).extend(event.records)
            case events.Records():
                attempts.pop((event.producer, event.epoch), None)
                self._records_by_offset.update(enumerate(event.records, event.offset))
            case events.Commit():
                records = attempts.pop((event.producer, event.epoch))
                self._records_by_offset.update(enumerate(records, event.offset))
            case events.Withdraw():
                attempts.pop((event.producer, event.epoch), None)
            case events.Reset() | events.Failure():
                attempts.clear()
            case events.Superseded(discarded=None):
                attempts.clear()
                self._records_by_offset.clear()
                self._discarded_ranges = [(0, sys.maxsize)]
            case events.Superseded(discarded=ranges) if ranges:
                self._discarded_ranges += ranges
                self._discard_records(ranges)
            case events.End():
                attempts.clear()
                self.end_reason = event.reason

    def _check_incarnation(self, page: HistoryPage) -> None:
        incarnation = int(page.start_offset.partition("_")[0])
        if self._incarnation not in (None, incarnation):
            detail = (
                f"the page has incarnation {incarnation}, but the state has {self._incarnation};"
                " pass a page's start_offset as before, or read the generation by its full name"
            )
            raise EpochStreamError({"status": 410, "code": "STREAM_REPLACED", "detail": detail})
        self._incarnation = incarnation

    def _discard_records(self, ranges: Sequence[Sequence[int]]) -> None:
        self._records_by_offset = {
            offset: record
            for offset, record in self._records_by_offset.items()
            if not any(first <= offset < end for first, end in ranges)
        }
