"""The functions that activities call, and the rules for every destination of their records."""

import asyncio
import itertools
import threading
import time
from collections.abc import Awaitable, Callable, Generator, Iterable, Mapping
from concurrent.futures import Future
from contextlib import AbstractContextManager, nullcontext
from contextvars import ContextVar
from typing import Any, Generic, Protocol, TypeVar

from temporalio import activity
from temporalio.api.common.v1 import Payload
from temporalio.exceptions import ApplicationError
from temporalio.worker import ActivityInboundInterceptor, ExecuteActivityInput, Interceptor

from .._encoding import encode_record
from .._savepoint_tree import SavepointNode, skip_expired


class Attempt(Protocol):
    """The destination of one activity attempt's records."""

    def append_record(self, encoded_record: bytes) -> "Future[None] | None":
        """Any thread may call it. If the queue is full, the future completes once it is not."""

    def roll_back(self, ranges: list[range]) -> None:
        """Withdraws these sequences. Each record and each rollback takes the next one, from 0."""

    async def complete(self, result: object) -> object:
        """Called when the activity has returned. Its own outcome replaces the activity's."""

    async def fail(self, error: BaseException) -> BaseException:
        """Called when the activity has raised `error`. Returns the error for Temporal."""


class Framework(Protocol):
    """An agent framework, which writes in savepoints of its own."""

    def select_savepoint(
        self, record: object, encoded_record: bytes, savepoint: SavepointNode | None
    ) -> SavepointNode | None:
        """Returns the savepoint for `record`, given that of its caller."""

    def list_unsettled_savepoints(self) -> list[SavepointNode]:
        """Returns the savepoints that a checkpoint must omit, like open ones."""

    def list_checkpoint_tags(self, excluded: list[SavepointNode]) -> list[str]:
        """Names the records outside `excluded`, which the framework must not restore too."""

    def close_graphs(self) -> None:
        """Called at the attempt's end, while it still accepts records."""

    def check_records(self) -> None:
        """Raises an error if the records of an activity that has returned may be wrong."""


_FINALIZER_ITERATION_COUNT = 3
# Lets the event loop send the records of an activity that awaits nothing else.
_YIELD_INTERVAL_SECONDS = 0.0002

_NO_CONTEXT = nullcontext()

AttemptType = TypeVar("AttemptType", bound=Attempt)

_current_output: ContextVar["ActivityOutput[Any]"] = ContextVar("epochstream_output")
current_savepoint: ContextVar[SavepointNode | None] = ContextVar(
    "epochstream_savepoint", default=None
)


def write(record: object) -> Awaitable[None]:
    """Writes a copy of `record`, as one JSON value, from an activity.

    The record is committed if and only if Temporal records the completion of the calling attempt.
    In an async activity, await the result for backpressure. In a threaded one, ignore it: the
    call itself blocks while the queue is full.
    """
    output = get_output("write")
    return output.write_record(record, output.find_savepoint())


def get_writer() -> Callable[[object], Awaitable[None]]:
    """Returns `write` bound to the calling activity and savepoint, for threads that lack them."""
    output = get_output("write")
    bound_savepoint = output.find_savepoint()

    def write_record(record: object) -> Awaitable[None]:
        inner = output.find_savepoint() if _current_output.get(None) is output else None
        is_nested = inner is not None and inner.is_within(bound_savepoint)
        return output.write_record(record, inner if is_nested else skip_expired(bound_savepoint))

    return write_record


def find_output() -> "ActivityOutput[Any] | None":
    return _current_output.get(None)


def get_output(function_name: str) -> "ActivityOutput[Any]":
    if (output := find_output()) is not None:
        return output
    if activity.in_activity():
        raise RuntimeError(
            f"{function_name} needs an async or threaded activity of a worker with EpochStreamPlugin; "
            "in a test, run InMemoryOutput().wrap_activity(function)"
        )
    raise RuntimeError(
        f"{function_name} was called outside an activity; workflow code cannot write, "
        "and a thread that an activity starts needs the result of get_writer()"
    )


class _YieldSchedule(threading.local):
    """The activities of an event loop share it, so those that sleep between writes seldom yield."""

    next_time = 0.0


_yield_schedule = _YieldSchedule()


class _WriteResult:
    """Unlike a coroutine, it need not be awaited."""

    def __init__(self, capacity: "Future[None] | None") -> None:
        self._capacity = capacity

    def __await__(self) -> Generator[Any, None, None]:
        if self._capacity is not None:
            yield from asyncio.shield(asyncio.wrap_future(self._capacity)).__await__()
        elif (now := time.monotonic()) >= _yield_schedule.next_time:
            _yield_schedule.next_time = now + _YIELD_INTERVAL_SECONDS
            yield from asyncio.sleep(0).__await__()
            _yield_schedule.next_time = time.monotonic() + _YIELD_INTERVAL_SECONDS


_QUEUED = _WriteResult(None)


class ActivityOutput(Generic[AttemptType]):
    """Receives the calls of `write` within its `with` block.

    The first write starts the attempt, so an activity without output needs no cluster.
    """

    def __init__(
        self, start_attempt: Callable[[activity.Info], AttemptType], headers: Mapping[str, Payload]
    ) -> None:
        self.headers = headers
        self.attempt: AttemptType | None = None
        self._start_attempt = start_attempt
        self._info = activity.info()
        self.lock = threading.RLock()
        self._has_returned = False
        self._loop_thread_id: int | None = None
        self._open_savepoints: dict[SavepointNode, None] = {}
        # By sequence, and only once something needs them.
        self._retained_records: dict[int, bytes] | None = None
        self.next_sequence = 0
        self.has_checkpoints = False
        self.framework: Framework | None = None
        self.checkpoint_tags: dict[str, SavepointNode] = {}
        """The framework's tags in the restored checkpoint."""
        self.refusal: str | None = None
        """Why no further write can be right."""

    def __enter__(self) -> None:
        self._context_token = _current_output.set(self)

    def __exit__(self, error_type: type[BaseException] | None, *exception_info: object) -> None:
        try:
            if self.framework is not None:
                self.framework.close_graphs()
        finally:
            _current_output.reset(self._context_token)
            with self.lock:
                # A canceled task may leave its block only after the prepare.
                for node in list(self._open_savepoints):
                    self.close_savepoint(node, roll_back=error_type is None)
                self._has_returned = True
        if self.framework is not None and error_type is None:
            self.framework.check_records()

    def find_savepoint(self) -> SavepointNode | None:
        """Returns the innermost savepoint of the calling task or thread."""
        return skip_expired(current_savepoint.get())

    def open_savepoint(self, parent: SavepointNode | None) -> SavepointNode:
        with _defer_thread_cancellation(), self.lock:
            node = SavepointNode(parent)
            self._open_savepoints[node] = None
            return node

    def close_savepoint(self, node: SavepointNode, *, roll_back: bool) -> None:
        with _defer_thread_cancellation(), self.lock:
            self._open_savepoints.pop(node, None)
            node.has_own_rollback |= roll_back
            if not roll_back or self._has_returned:
                return
            if self.attempt is not None and (ranges := node.list_ranges()):
                self.attempt.roll_back(ranges)
                self.next_sequence += 1
                if self._retained_records:
                    for sequence in itertools.chain(*ranges):
                        self._retained_records.pop(sequence, None)
            node.mark_rolled_back()

    def is_in_open_savepoint(self, node: SavepointNode | None) -> bool:
        with self.lock:
            return node is not None and any(map(node.is_within, self._open_savepoints))

    def retain_records(self) -> None:
        """Keeps the later records in memory, until they are rolled back."""
        with self.lock:
            self._retained_records = self._retained_records or {}

    def list_settled_records(self) -> tuple[list[bytes], list[str]]:
        """Returns the retained records that no running savepoint has, and their tags."""
        with self.lock:
            running, tags = list(self._open_savepoints), list(self.checkpoint_tags)
            if self.framework is not None:
                running += self.framework.list_unsettled_savepoints()
                tags = [*tags, *self.framework.list_checkpoint_tags(running)]
            return self.list_records(None, running), tags

    def list_records(
        self, savepoint: SavepointNode | None, excluded: Iterable[SavepointNode]
    ) -> list[bytes]:
        """Returns the retained records of `savepoint`, or for None of the whole attempt."""
        with self.lock:
            records = self._retained_records or {}
            sequences = records if savepoint is None else itertools.chain(*savepoint.list_ranges())
            omitted = {index for node in excluded for item in node.list_ranges() for index in item}
            return [records[sequence] for sequence in sequences if sequence not in omitted]

    def write_record(self, record: object, savepoint: SavepointNode | None) -> Awaitable[None]:
        encoded_record = encode_record(record)
        if self.framework is not None:
            savepoint = self.framework.select_savepoint(record, encoded_record, savepoint)
        capacity = self.append_record(encoded_record, savepoint)
        if capacity is None:
            return _QUEUED
        if not _is_in_event_loop():
            capacity.result()
        return _WriteResult(capacity)

    def append_record(
        self, encoded_record: bytes, savepoint: SavepointNode | None
    ) -> "Future[None] | None":
        name = self._info.activity_type
        if self._info.is_local:
            raise create_usage_error(
                f"the local activity {name} cannot write; call it with execute_activity"
            )
        if self.refusal is not None:
            raise create_usage_error(self.refusal)
        if not self._info.workflow_id:
            raise create_usage_error(
                f"the standalone activity {name} has no stream; call it from a workflow"
            )
        is_on_loop = threading.get_ident() == self._loop_thread_id
        with _NO_CONTEXT if is_on_loop else _defer_thread_cancellation(), self.lock:
            if self._has_returned:
                raise RuntimeError(f"write after the activity {name} returned")
            if savepoint is not None:
                savepoint.check_writable()
                savepoint.mark_written()
                if savepoint.is_rolled_back:
                    return None
            if self.attempt is None:
                self.attempt = self._start_attempt(self._info)
            capacity = self.attempt.append_record(encoded_record)
            if savepoint is not None:
                savepoint.add_sequence(self.next_sequence)
            if self._retained_records is not None:
                self._retained_records[self.next_sequence] = encoded_record
            self.next_sequence += 1
            return capacity

    async def run_activity(self, execute_activity: Callable[[], Awaitable[object]]) -> object:
        self._loop_thread_id = threading.get_ident()
        try:
            with self:
                result = await execute_activity()
                # Lets Python finalize a generator that a loop has left within its savepoint.
                for _ in range(_FINALIZER_ITERATION_COUNT if self._open_savepoints else 0):
                    await asyncio.sleep(0)
        except BaseException as error:
            if self.attempt is None:
                raise
            failure = await self.attempt.fail(convert_activity_error(error))
            if failure is error:
                raise
            raise failure from error
        return result if self.attempt is None else await self.attempt.complete(result)


class OutputInterceptor(Interceptor):
    def __init__(
        self, start_attempt: Callable[[activity.Info, Mapping[str, Payload]], Attempt]
    ) -> None:
        self._start_attempt = start_attempt

    def intercept_activity(self, next: ActivityInboundInterceptor) -> ActivityInboundInterceptor:
        return _InboundInterceptor(next, self._start_attempt)


class _InboundInterceptor(ActivityInboundInterceptor):
    def __init__(
        self,
        next: ActivityInboundInterceptor,
        start_attempt: Callable[[activity.Info, Mapping[str, Payload]], Attempt],
    ) -> None:
        super().__init__(next)
        self._start_attempt = start_attempt

    async def execute_activity(self, input: ExecuteActivityInput) -> Any:
        headers = input.headers
        output = ActivityOutput(lambda info: self._start_attempt(info, headers), headers)
        return await output.run_activity(lambda: self.next.execute_activity(input))


def convert_activity_error(error: BaseException) -> BaseException:
    """Returns the error of an activity that has written, and then raised `error`."""
    if isinstance(error, _get_async_completion_type()):
        return create_usage_error("an activity that writes cannot complete asynchronously")
    return error


def _get_async_completion_type() -> type[BaseException]:
    """The SDK does not export it."""
    try:
        activity.raise_complete_async()
    except BaseException as error:  # noqa: BLE001
        return type(error)


def create_usage_error(message: str) -> ApplicationError:
    return ApplicationError(message, type="EpochStreamUnsupportedWrite", non_retryable=True)


def _defer_thread_cancellation() -> AbstractContextManager[None]:
    """The SDK cancels a threaded activity with an exception at any point of its thread."""
    return activity.shield_thread_cancel_exception() if activity.in_activity() else _NO_CONTEXT


def _is_in_event_loop() -> bool:
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return False
    return True
