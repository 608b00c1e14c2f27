"""The events of `read_events`."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from ._types import Epoch


@dataclass(frozen=True)
class Event:
    stream: str
    """The name that the read requested."""
    id: str
    """Pass it as `last_event_id` to resume after this event, on any node."""


def _get_id(event: Event) -> str:
    value: str | Callable[[], str] = vars(event)["id"]
    return value if isinstance(value, str) else value()


def _set_id(event: Event, value: str | Callable[[], str]) -> None:
    vars(event)["id"] = value


# A reader of many streams passes a function, because formatting each id would visit all of them.
Event.id = property(_get_id, _set_id)  # type: ignore[assignment]


@dataclass(frozen=True)
class AttemptEvent(Event):
    producer: str
    epoch: Epoch


@dataclass(frozen=True)
class Records(AttemptEvent):
    """Committed records. They replace any provisional records of their attempt."""

    offset: int
    records: list[Any]
    generation: str | None = None
    committed_at_ms: int | None = None
    """The cluster's Unix time at the commit. A commit of release 0.3.0 or earlier has none."""


@dataclass(frozen=True)
class Provisional(AttemptEvent):
    """Records of an undecided attempt."""

    sequence: int
    records: list[Any]
    rollback_count: int = 0


@dataclass(frozen=True)
class Commit(AttemptEvent):
    """The attempt's provisional records are now committed."""

    offset: int
    record_count: int
    committed_at_ms: int | None = None


@dataclass(frozen=True)
class Withdraw(AttemptEvent):
    """The attempt's provisional records are void. After a rollback, the remaining ones follow."""


@dataclass(frozen=True)
class Reset(Event):
    """All provisional records are void. The surviving ones follow."""


@dataclass(frozen=True)
class Failure(Event):
    """One of several streams was deleted, or trimmed past the reader. The others continue."""

    status: int
    code: str
    detail: str


@dataclass(frozen=True)
class CaughtUp(Event):
    offset: int


@dataclass(frozen=True)
class Generation(Event):
    generation: str


@dataclass(frozen=True)
class Superseded(Event):
    """All earlier records are void, and `next` follows from its start.

    In a conversation, only the offset ranges in `discarded` are void. A range excludes its end.
    """

    offset: int
    next: str
    discarded: Sequence[Sequence[int]] | None = None


@dataclass(frozen=True)
class Omitted(Event):
    """Stands for the deleted or trimmed records of a conversation."""

    offset: int
    generation: str
    record_count: int


@dataclass(frozen=True)
class DataLost(Event):
    """A restore or a rebuild may have lost commits at this offset of a conversation."""

    offset: int


@dataclass(frozen=True)
class End(Event):
    offset: int
    reason: str
    next: str | None = None
