"""Adds the headers to a run's commands.

It reads activations and edits commands outside the sandbox. So it cannot change the order of
workflow code, and histories from before the plugin still replay.
"""

from collections.abc import Callable
from dataclasses import dataclass, fields, replace
from typing import Any

from temporalio import workflow
from temporalio.bridge.proto.workflow_activation import ResolveActivity, WorkflowActivation
from temporalio.bridge.proto.workflow_commands import (
    ScheduleActivity,
    StartChildWorkflowExecution,
)
from temporalio.bridge.proto.workflow_completion import WorkflowActivationCompletion
from temporalio.worker import WorkflowInstance, WorkflowInstanceDetails, WorkflowRunner
from temporalio.worker.workflow_sandbox import SandboxedWorkflowRunner

from .._types import DEFAULT_PRODUCER
from ._headers import POSITION_HEADER, SCOPE_HEADER
from ._position import encode_position
from ._scope import (
    Run,
    RunStart,
    Scope,
    compute_run_scope,
    convert_to_unix_ms,
    create_child_scope,
    encode_scope,
)

# No SDK reports the end of an abandoned activity. Detaching the further ones bounds the header.
_MAX_ABANDONABLE_ACTIVITY_COUNT = 128
_CLOSING_COMMANDS = (
    "complete_workflow_execution",
    "fail_workflow_execution",
    "cancel_workflow_execution",
)
_SHARING_POLICIES = (workflow.ParentClosePolicy.UNSPECIFIED, workflow.ParentClosePolicy.TERMINATE)


@dataclass
class HeaderHooks:
    """What the runners of one worker share."""

    separate_child_streams: bool
    on_run_end: Callable[[Run, Scope], None] = lambda _run, _scope: None
    """Set when the worker starts."""


class HeaderRunner:
    """Wraps a `WorkflowRunner`, and delegates the methods that it does not change."""

    def __init__(self, runner: WorkflowRunner, hooks: HeaderHooks) -> None:
        self._runner = runner
        self.hooks = hooks

    def __getattr__(self, name: str) -> Any:
        return getattr(self._runner, name)

    def create_instance(self, details: WorkflowInstanceDetails) -> "_HeaderInstance":
        return _HeaderInstance(self._runner.create_instance(details), details.info, self.hooks)


@dataclass(frozen=True, kw_only=True)
class SandboxedHeaderRunner(SandboxedWorkflowRunner):
    """Other plugins recognize the sandboxed runner by its type, and change it with `replace`."""

    hooks: HeaderHooks

    def create_instance(self, det: WorkflowInstanceDetails) -> Any:
        return _HeaderInstance(super().create_instance(det), det.info, self.hooks)


def add_header_hooks(runner: WorkflowRunner, hooks: HeaderHooks) -> Any:
    if type(runner) is not SandboxedWorkflowRunner:
        return HeaderRunner(runner, hooks)
    values = {field.name: getattr(runner, field.name) for field in fields(runner) if field.init}
    return SandboxedHeaderRunner(**values, hooks=hooks)


class _HeaderInstance:
    def __init__(self, instance: WorkflowInstance, info: workflow.Info, hooks: HeaderHooks) -> None:
        self._instance = instance
        self._hooks = hooks
        self._run = Run(info.workflow_id, info.run_id)
        start = RunStart(
            self._run,
            info.original_execution_run_id,
            info.continued_run_id,
            has_parent=info.parent is not None,
            started_at_ms=convert_to_unix_ms(info.workflow_start_time),
            header=info.headers.get(SCOPE_HEADER),
            first_run_id=info.first_execution_run_id,
            attempt=info.attempt,
        )
        self._scope = compute_run_scope(start, hooks.separate_child_streams)
        self._activity_count = 0
        # The numbers of the activities that may still write, by the SDK's sequence number.
        self._pending_activities: dict[int, int] = {}
        # The sequence numbers of those that keep running, and stay listed, after a cancellation.
        self._abandonable_activities: set[int] = set()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._instance, name)

    def activate(self, activation: WorkflowActivation) -> WorkflowActivationCompletion:
        for job in activation.jobs:
            if job.HasField("resolve_activity"):
                self._resolve_activity(job.resolve_activity)
        completion = self._instance.activate(activation)
        is_closing = False
        for command in completion.successful.commands:
            variant = command.WhichOneof("variant")
            if variant == "schedule_activity":
                self._add_activity_headers(command.schedule_activity)
            elif variant == "start_child_workflow_execution":
                self._add_child_header(command.start_child_workflow_execution)
            elif variant == "continue_as_new_workflow_execution":
                header = encode_scope(replace(self._scope, run=self._scope.run + 1))
                command.continue_as_new_workflow_execution.headers[SCOPE_HEADER].CopyFrom(header)
            is_closing |= variant in _CLOSING_COMMANDS
        if is_closing and not activation.is_replaying and self._scope.producer == DEFAULT_PRODUCER:
            self._hooks.on_run_end(self._run, self._scope)
        return completion

    def _resolve_activity(self, job: ResolveActivity) -> None:
        if not (job.result.HasField("cancelled") and job.seq in self._abandonable_activities):
            self._pending_activities.pop(job.seq, None)
            self._abandonable_activities.discard(job.seq)

    def _add_activity_headers(self, command: ScheduleActivity) -> None:
        self._activity_count += 1
        position = encode_position(self._activity_count, self._pending_activities.values())
        self._pending_activities[command.seq] = self._activity_count
        scope = self._scope
        if command.cancellation_type == int(workflow.ActivityCancellationType.ABANDON):
            if len(self._abandonable_activities) < _MAX_ABANDONABLE_ACTIVITY_COUNT:
                self._abandonable_activities.add(command.seq)
            else:
                scope = replace(scope, detached=True)
        command.headers[POSITION_HEADER].CopyFrom(position)
        command.headers[SCOPE_HEADER].CopyFrom(encode_scope(scope))

    def _add_child_header(self, command: StartChildWorkflowExecution) -> None:
        shares_stream = (
            int(command.parent_close_policy) in _SHARING_POLICIES
            and not command.HasField("retry_policy")
            and not command.cron_schedule
            and not self._hooks.separate_child_streams
        )
        scope = create_child_scope(self._scope) if shares_stream else Scope(self._run.run_id)
        command.headers[SCOPE_HEADER].CopyFrom(encode_scope(scope))
