import enum
import functools
import inspect
import itertools
import json
from collections.abc import Callable
from typing import Any, TypeVar, cast

from temporalio.plugin import SimplePlugin

from ._activity_output import ActivityOutput, OutputInterceptor, convert_activity_error
from ._langgraph import install_langgraph_hooks
from ._sandbox import add_passthrough_module

Activity = TypeVar("Activity", bound=Callable[..., Any])


class _Outcome(enum.Enum):
    RUNNING = enum.auto()
    COMPLETED = enum.auto()
    FAILED = enum.auto()


class _InMemoryAttempt:
    def __init__(self, attempts: list["_InMemoryAttempt"]) -> None:
        self.records_by_sequence: dict[int, bytes] = {}
        self.rolled_back_records: list[bytes] = []
        self._sequences = itertools.count()
        self.outcome = _Outcome.RUNNING
        self._attempts = attempts
        attempts.append(self)

    def append_record(self, encoded_record: bytes) -> None:
        self.records_by_sequence[next(self._sequences)] = encoded_record

    def roll_back(self, ranges: list[range]) -> None:
        next(self._sequences)
        self.rolled_back_records += map(self.records_by_sequence.pop, itertools.chain(*ranges))

    async def complete(self, result: object) -> object:
        self.set_outcome(_Outcome.COMPLETED)
        return result

    async def fail(self, error: BaseException) -> BaseException:
        self.set_outcome(_Outcome.FAILED)
        return error

    def set_outcome(self, outcome: _Outcome) -> None:
        self._attempts.remove(self)
        self.outcome = outcome
        self._attempts.append(self)


class InMemoryOutput(SimplePlugin):
    """Collects what activities write, for tests without a cluster.

    It refuses the same uses as the plugin. Use `wrap_activity` with an `ActivityEnvironment`, or
    pass the object in `plugins` instead of an `EpochStreamPlugin`.
    """

    def __init__(self) -> None:
        install_langgraph_hooks()
        self._attempts: list[_InMemoryAttempt] = []
        interceptor = OutputInterceptor(lambda _info, _headers: _InMemoryAttempt(self._attempts))
        super().__init__(
            "io.epochstream.in-memory",
            interceptors=[interceptor],
            workflow_runner=add_passthrough_module,
        )

    def wrap_activity(self, function: Activity) -> Activity:
        """Returns the function to pass to `ActivityEnvironment.run`. Each call is an attempt."""

        def create_output() -> ActivityOutput[_InMemoryAttempt]:
            return ActivityOutput(lambda _info: _InMemoryAttempt(self._attempts), {})

        @functools.wraps(function)
        async def run_async_activity(*args: Any, **kwargs: Any) -> object:
            return await create_output().run_activity(lambda: function(*args, **kwargs))

        @functools.wraps(function)
        def run_threaded_activity(*args: Any, **kwargs: Any) -> object:
            output = create_output()
            try:
                with output:
                    result = function(*args, **kwargs)
            except BaseException as error:
                if output.attempt is None:
                    raise
                output.attempt.set_outcome(_Outcome.FAILED)
                raise convert_activity_error(error) from error.__cause__
            if output.attempt is not None:
                output.attempt.set_outcome(_Outcome.COMPLETED)
            return result

        is_async = any(map(inspect.iscoroutinefunction, (function, type(function).__call__)))
        return cast(Activity, run_async_activity if is_async else run_threaded_activity)

    def get_records(self) -> list[Any]:
        """Returns the records of the attempts that returned, in the order of those returns."""
        return self._decode_records(_Outcome.COMPLETED)

    def get_withdrawn_records(self) -> list[Any]:
        """Returns the records of savepoints that were rolled back, then of attempts that raised."""
        records = [record for attempt in self._attempts for record in attempt.rolled_back_records]
        return list(map(json.loads, records)) + self._decode_records(_Outcome.FAILED)

    def get_provisional_records(self) -> list[Any]:
        """Returns the records of the attempts that are still running."""
        return self._decode_records(_Outcome.RUNNING)

    def _decode_records(self, outcome: _Outcome) -> list[Any]:
        attempts = [attempt for attempt in self._attempts if attempt.outcome is outcome]
        return [
            json.loads(record)
            for attempt in attempts
            for record in attempt.records_by_sequence.values()
        ]
