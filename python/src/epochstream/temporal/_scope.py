"""Computes where a run writes, from its first event alone. See docs/temporal-formats.md."""

import json
from dataclasses import dataclass, replace
from datetime import datetime, timedelta, timezone

from temporalio.api.common.v1 import Payload

from .._encoding import create_fields, decode_dataclass
from .._types import DEFAULT_PRODUCER
from ._headers import decode_text, encode_text

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


@dataclass(frozen=True)
class Run:
    workflow_id: str
    run_id: str


@dataclass(frozen=True)
class RunStart:
    """The fields of a run's WorkflowExecutionStarted event."""

    run: Run
    original_run_id: str | None
    continued_run_id: str | None
    has_parent: bool
    started_at_ms: int
    header: Payload | None
    first_run_id: str | None = None
    attempt: int = 1


@dataclass(frozen=True)
class Scope:
    """The header of a child with its own stream has only `run_id`."""

    run_id: str
    """The run that wrote the header."""
    workflow_id: str = ""
    """The workflow that owns the stream."""
    generation: str = ""
    producer: str = DEFAULT_PRODUCER
    run: int = 0
    """Counts continue-as-new."""
    seeded: bool = True
    """Whether the resolver must first decide what the generation continues."""
    started_at_ms: int = 0
    detached: bool = False
    """Marks an activity that writes as a producer of its own."""
    first_run_id: str | None = None
    """The first run of the owner's execution, unless that run started the generation."""
    retried: bool = False
    """Whether a retry of the workflow started the generation."""


def compute_run_scope(start: RunStart, separate_child_streams: bool) -> Scope:
    run_id = start.run.run_id
    header = _decode_scope(start.header)
    is_reset = bool(start.original_run_id) and start.original_run_id != run_id
    # Retries, cron runs and reset runs have a copy of an earlier run's header.
    if header is not None and header.generation and not is_reset:
        if start.continued_run_id == header.run_id:
            return replace(header, run_id=run_id)
        if not start.continued_run_id and start.has_parent and header.producer.endswith((".", "/")):
            return replace(header, run_id=run_id, producer=header.producer + run_id)
    has_unknown_parent = start.has_parent and header is None and not separate_child_streams
    return replace(
        _start_generation(start.run, header),
        seeded=is_reset or bool(start.continued_run_id) or has_unknown_parent,
        started_at_ms=start.started_at_ms,
        first_run_id=(start.first_run_id or None) if start.first_run_id != run_id else None,
        retried=start.attempt > 1,
    )


def compute_activity_scope(run: Run, payload: Payload | None) -> Scope:
    header = _decode_scope(payload)
    if header is not None and header.run_id == run.run_id:
        return header
    # A header from another run is a copy that a reset has made.
    return replace(_start_generation(run, header), detached=header is not None and header.detached)


def create_child_scope(scope: Scope) -> Scope:
    """Returns the header of a child that shares the stream. The child appends its run id."""
    if scope.producer == DEFAULT_PRODUCER:
        return replace(scope, run=0, producer=f"child/{scope.run}.")
    return replace(scope, run=0, producer="/".join(scope.producer.split("/")[:2]) + "/")


def encode_scope(scope: Scope) -> Payload:
    values = vars(scope) | {"detached": scope.detached or None, "retried": scope.retried or None}
    fields = create_fields(**values) if scope.generation else {"runId": scope.run_id}
    return encode_text(json.dumps(fields, separators=(",", ":")))


def convert_to_unix_ms(time: datetime) -> int:
    return (time - _UNIX_EPOCH) // timedelta(milliseconds=1)


def _decode_scope(payload: Payload | None) -> Scope | None:
    return None if payload is None else decode_dataclass(Scope, json.loads(decode_text(payload)))


def _start_generation(run: Run, header: Scope | None) -> Scope:
    return Scope(run.run_id, run.workflow_id, run.run_id, run=header.run if header else 0)
