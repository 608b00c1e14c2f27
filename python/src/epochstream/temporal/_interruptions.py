"""Keeps an attempt's heartbeats and cancellation from leading to incomplete output."""

import contextlib
import copy
from collections.abc import Callable
from typing import Any

from temporalio import activity
from temporalio.exceptions import CancelledError
from temporalio.worker import (
    ActivityInboundInterceptor,
    ActivityOutboundInterceptor,
    ExecuteActivityInput,
)

from ._activity_output import ActivityOutput, find_output

CHECKPOINT_VERSION_FIELD = "epochstreamCheckpoint"


class InterruptionInterceptor(ActivityInboundInterceptor):
    """It must run within the interceptor that creates the activity's output."""

    def __init__(self, next: ActivityInboundInterceptor, writing_activity_types: set[str]) -> None:
        super().__init__(next)
        # An attempt that is interrupted before its first write would complete with an empty answer.
        self._writing_activity_types = writing_activity_types
        self._output: ActivityOutput[Any] | None = None

    def init(self, outbound: ActivityOutboundInterceptor) -> None:
        self._heartbeats = _HeartbeatFilter(outbound, self._has_written)
        super().init(self._heartbeats)

    async def execute_activity(self, input: ExecuteActivityInput) -> Any:
        self._output = find_output()
        activity_type = activity.info().activity_type
        result = await super().execute_activity(input)
        if activity_type in self._writing_activity_types and self._handles_cancellation(input):
            _check_not_interrupted()
        return result

    def _handles_cancellation(self, input: ExecuteActivityInput) -> bool:
        """A thread that gets no exception and sends no heartbeat cannot be stopped on request."""
        definition = activity._Definition.from_callable(input.fn)
        is_shielded = (
            definition and not definition.is_async and definition.no_thread_cancel_exception
        )
        return not is_shielded or self._heartbeats.has_sent

    def _has_written(self) -> bool:
        return self._output is not None and self._output.attempt is not None


class _HeartbeatFilter(ActivityOutboundInterceptor):
    """A retry starts without records, so it must not resume from details that follow a write.

    Unless those are a checkpoint, the heartbeat repeats the last details before the first write
    instead.
    """

    def __init__(self, next: ActivityOutboundInterceptor, has_written: Callable[[], bool]) -> None:
        super().__init__(next)
        self._has_written = has_written
        self._details_before_write = _copy_details(tuple(next.info().heartbeat_details))
        self.has_sent = False

    def heartbeat(self, *details: Any) -> None:
        self.has_sent = True
        if not self._has_written():
            self._details_before_write = _copy_details(details)
        elif not _is_checkpoint(details):
            details = self._details_before_write
        super().heartbeat(*details)


def _is_checkpoint(details: tuple[Any, ...]) -> bool:
    return bool(details) and isinstance(details[0], dict) and CHECKPOINT_VERSION_FIELD in details[0]


def _copy_details(details: tuple[Any, ...]) -> tuple[Any, ...]:
    """The activity may change `details` later. Returns none for a checkpoint or without a copy."""
    with contextlib.suppress(TypeError, copy.Error):
        return () if _is_checkpoint(details) else copy.deepcopy(details)
    return ()


def _check_not_interrupted() -> None:
    """Raises the activity's cancellation if nobody requested it, as at the worker's shutdown.

    The output of an activity that returns after such a cancellation may be partial.
    """
    details = activity.cancellation_details()
    if activity.is_cancelled() and not (details and details.cancel_requested):
        raise CancelledError(f"the activity returned after an unrequested cancellation: {details}")
