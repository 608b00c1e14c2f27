"""Keeps an attempt's heartbeats and cancellation from leading to incomplete output."""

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

    _output: ActivityOutput[Any] | None = None

    def init(self, outbound: ActivityOutboundInterceptor) -> None:
        super().init(_HeartbeatFilter(outbound, self._has_written))

    async def execute_activity(self, input: ExecuteActivityInput) -> Any:
        self._output = find_output()
        result = await super().execute_activity(input)
        if self._has_written():
            _check_not_interrupted()
        return result

    def _has_written(self) -> bool:
        return self._output is not None and self._output.attempt is not None


class _HeartbeatFilter(ActivityOutboundInterceptor):
    """A retry starts without records, so it must not resume from details that follow a write.

    Unless those are a checkpoint, the heartbeat repeats the last details before the first write
    instead, if they are immutable.
    """

    def __init__(self, next: ActivityOutboundInterceptor, has_written: Callable[[], bool]) -> None:
        super().__init__(next)
        self._has_written = has_written
        self._details_before_write: tuple[Any, ...] = ()

    def heartbeat(self, *details: Any) -> None:
        if not self._has_written():
            is_immutable = all(isinstance(item, str | int | float) for item in details)
            self._details_before_write = details if is_immutable else ()
        elif not (
            details and isinstance(details[0], dict) and CHECKPOINT_VERSION_FIELD in details[0]
        ):
            details = self._details_before_write
        super().heartbeat(*details)


def _check_not_interrupted() -> None:
    """Raises the activity's cancellation if nobody requested it, as at the worker's shutdown.

    The output of an activity that returns after such a cancellation may be partial.
    """
    details = activity.cancellation_details()
    if activity.is_cancelled() and not (details and details.cancel_requested):
        raise CancelledError(f"the activity returned after an unrequested cancellation: {details}")
