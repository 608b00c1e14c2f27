"""Keeps an attempt's heartbeats and cancellation from leading to incomplete output."""

import contextlib
import copy
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, cast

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
        self._writing_activity_types = writing_activity_types
        self._output: ActivityOutput[Any] | None = None

    def init(self, outbound: ActivityOutboundInterceptor) -> None:
        super().init(_HeartbeatFilter(outbound, self._has_written))

    async def execute_activity(self, input: ExecuteActivityInput) -> Any:
        self._output = find_output()
        definition = activity._Definition.from_callable(input.fn)
        is_async = definition is None or definition.is_async
        if not is_async and not isinstance(input.executor, ThreadPoolExecutor):
            # An activity in another process cannot write.
            return await super().execute_activity(input)
        is_shielded = definition and not is_async and definition.no_thread_cancel_exception
        observer = _CancellationObserver() if is_shielded else None
        result = await super().execute_activity(input)
        if (observer is None or observer.is_observed) and self._may_lack_output():
            _check_not_interrupted()
        return result

    def _may_lack_output(self) -> bool:
        """An attempt that is interrupted before its first write would complete an empty answer.

        Its type may also be one that never writes, which must not lose its last attempt.
        """
        info = activity.info()
        if info.activity_type in self._writing_activity_types:
            return True
        max_attempts = info.retry_policy.maximum_attempts if info.retry_policy else 0
        has_retry = max_attempts == 0 or info.attempt < max_attempts
        return has_retry and bool(info.workflow_id) and not info.is_local

    def _has_written(self) -> bool:
        return self._output is not None and self._output.attempt is not None


class _CancellationObserver(threading.Event):
    """Notes whether a thread that gets no exception has learned of its cancellation.

    It replaces the current activity's cancellation event, and the holder of the details.
    """

    def __init__(self) -> None:
        super().__init__()
        self.is_observed = False
        context = activity._Context.current()
        if context.cancelled_event.is_set():
            self.set()
        self._holder = context.cancellation_details
        context.cancelled_event.thread_event = self
        context.cancellation_details = cast(Any, self)

    @property
    def details(self) -> activity.ActivityCancellationDetails | None:
        details = self._holder.details
        self._note_result(details is not None)
        return details

    def is_set(self) -> bool:
        return self._note_result(super().is_set())

    def wait(self, timeout: float | None = None) -> bool:
        return self._note_result(super().wait(timeout))

    def _note_result(self, is_cancelled: bool) -> bool:
        if is_cancelled:
            self.is_observed = True
        return is_cancelled


class _HeartbeatFilter(ActivityOutboundInterceptor):
    """A retry starts without records, so it must not resume from details that follow a write.

    Unless those are a checkpoint, the heartbeat repeats the last details before the first write
    instead.
    """

    def __init__(self, next: ActivityOutboundInterceptor, has_written: Callable[[], bool]) -> None:
        super().__init__(next)
        self._has_written = has_written
        self._details_before_write = _copy_details(tuple(next.info().heartbeat_details))

    def heartbeat(self, *details: Any) -> None:
        if not self._has_written():
            self._details_before_write = _copy_details(details)
            # The SDK encodes the details later.
            details = self._details_before_write or details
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
