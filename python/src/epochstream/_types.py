"""The values that the client takes and returns."""

from dataclasses import dataclass
from typing import Any, Literal

Epoch = tuple[int, int, int]
"""Run, task and attempt, compared from left to right."""

SeedPolicy = Literal["none", "required", "if-plain"]
"""When an absent generation must wait for the resolver to seed it."""

DEFAULT_PRODUCER = "workflow"


@dataclass(frozen=True)
class WriterId:
    """Identifies one execution of an attempt."""

    stream: str
    producer: str
    epoch: Epoch
    writer: str


@dataclass(frozen=True)
class AttemptDescription(WriterId):
    reference: str
    state: Literal["open", "prepared"]
    started_at_ms: int
    record_count: int
    idle_ms: int


@dataclass(frozen=True)
class CommitResult:
    offset: int
    record_count: int


@dataclass(frozen=True)
class StreamDescription:
    stream: str
    """For a generation, its pinned name."""
    incarnation: int
    content_type: str
    first_offset: int
    next_offset: int
    earliest_offset: str
    closed: bool
    end_reason: str | None
    reference: str
    undecided_attempt_count: int
    idle_ms: int
    generation: str | None = None
    next: str | None = None
    """The stream that has superseded this one."""
    ttl_ms: int | None = None
    expires_at_ms: int | None = None


@dataclass(frozen=True)
class RecordPage:
    """Consecutive committed records."""

    records: list[Any]
    next_offset: str
    """The `offset` from which `read_records` or `read_events` continues."""
    is_up_to_date: bool
    is_last: bool
    """Whether the end marker follows this page."""
    next: str | None
    """On the last page of a superseded generation: the stream that replaces all its records."""
