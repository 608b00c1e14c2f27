"""Detects a checkpoint whose output a reset or retry of the workflow has discarded."""

import json
from collections.abc import Mapping
from typing import Any

from temporalio import activity
from temporalio.api.common.v1 import Payload

from .._headers import POSITION_HEADER, SCOPE_HEADER
from .._position import decode_position
from .._scope import Run, compute_activity_scope, convert_to_unix_ms

METADATA_KEY = "epochstream"


class CheckpointOwner:
    """The current activity's position in its workflow, which its checkpoints have in their metadata."""

    def __init__(self, headers: Mapping[str, Payload]) -> None:
        info, header = activity.info(), headers.get(POSITION_HEADER)
        self.task_number = decode_position(header).task if header else None
        run = Run(info.workflow_id or "", info.workflow_run_id or "")
        self._scope = scope = compute_activity_scope(run, headers.get(SCOPE_HEADER))
        self._workflow_id = run.workflow_id
        scheduled_at_ms = convert_to_unix_ms(info.scheduled_time)
        fields = [run.workflow_id, scope.generation, scope.run, self.task_number, scheduled_at_ms]
        self._first_run_id = scope.first_run_id or scope.generation
        self.metadata = {METADATA_KEY: json.dumps([*fields, self._first_run_id])} if header else {}

    def supersedes(self, metadata: Mapping[str, Any], *, includes_later: bool) -> bool:
        """Whether this activity, or optionally a later one, saved it in a discarded run."""
        if METADATA_KEY not in metadata or self.task_number is None:
            return False
        workflow_id, generation, run, task_number, scheduled_at_ms, first_run_id = json.loads(
            metadata[METADATA_KEY]
        )
        position, own_position = (run, task_number), (self._scope.run, self.task_number)
        # Only a reset run has started before the activities of another generation.
        is_reset = scheduled_at_ms >= self._scope.started_at_ms
        is_retry = self._scope.retried and first_run_id == self._first_run_id
        return bool(
            workflow_id == self._workflow_id
            and generation != self._scope.generation
            and (is_reset or is_retry)
            and (position >= own_position if includes_later else position == own_position)
        )
