import asyncio
import contextlib
import logging
from collections.abc import Coroutine
from typing import Any

from temporalio.api.history.v1 import HistoryEvent
from temporalio.service import RPCError
from temporalio.worker import Worker

from .._client import Client
from .._errors import has_code
from ._scope import Run, Scope
from ._stream_address import NamingOptions, compute_address
from ._temporal_calls import TemporalCalls

_SHUTDOWN_TIMEOUT_SECONDS = 3

_logger = logging.getLogger("epochstream.temporal")


class WorkerSession:
    """The plugin's state for one running worker.

    The resolver repeats every background task that fails here.
    """

    def __init__(self, worker: Worker, client: Client, naming: NamingOptions) -> None:
        self.worker = worker
        self.client = client
        self.naming = naming
        self.calls = TemporalCalls(lambda: worker.client)
        self.loop = asyncio.get_running_loop()
        self.identity = worker.config(active_config=True).get("identity") or worker.client.identity
        self.writing_activity_types: set[str] = set()
        self._tasks: set[asyncio.Task[object]] = set()
        self._prefetch = self.loop.create_task(self._prefetch_namespace())

    async def _prefetch_namespace(self) -> None:
        """An outage of Temporal must not fail the first write, which repeats a failed call."""
        with contextlib.suppress(RPCError):
            await self.calls.describe_namespace()

    def start_task(self, run: Run, coroutine: Coroutine[Any, Any, object]) -> None:
        def finish_task(task: "asyncio.Task[object]") -> None:
            self._tasks.discard(task)
            error = None if task.cancelled() else task.exception()
            if has_code(error, "OUTCOME_CONFLICT"):
                _logger.error(
                    "An outcome in Temporal contradicts epochstream in %s: %s", run, error
                )
            elif error is not None:
                _logger.warning("An outcome of %s is left to the resolver: %s", run, error)

        task = self.loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(finish_task)

    def handle_run_end(self, run: Run, scope: Scope) -> None:
        """Any thread may call it."""
        self.loop.call_soon_threadsafe(lambda: self.start_task(run, self._close_stream(run, scope)))

    async def close(self) -> None:
        """Gives the last commits and closes time to arrive."""
        self._prefetch.cancel()
        try:
            if self._tasks:
                await asyncio.wait(self._tasks, timeout=_SHUTDOWN_TIMEOUT_SECONDS)
        finally:
            for task in self._tasks:
                task.cancel()
            await self.client.close()

    async def _close_stream(self, run: Run, scope: Scope) -> None:
        """Waits until Temporal has accepted the closing command of `run`."""
        event = await self.calls.wait_for_closing_event(run)
        if event is None:
            return
        address = compute_address(self.naming, await self.calls.describe_namespace(), run, scope)
        reason = _get_end_reason(event)
        description = await self.client.describe_stream(address.stream) if reason else None
        if reason and description and not description.closed:
            await self.client.close_stream(description, reason)
        # Only the resolver knows the stream of a successor, or of a seeded or redirected run.
        if reason is None or address.seed == "required" or (description and description.next):
            await self.client.request_stream_resolution(address.stream, reference=address.reference)


def _get_end_reason(event: HistoryEvent) -> str | None:
    """Returns None if another run follows, or if the worker's command did not end the run."""
    match event.WhichOneof("attributes"):
        case "workflow_execution_completed_event_attributes":
            next_run_id = event.workflow_execution_completed_event_attributes.new_execution_run_id
            return None if next_run_id else "completed"
        case "workflow_execution_failed_event_attributes":
            next_run_id = event.workflow_execution_failed_event_attributes.new_execution_run_id
            return None if next_run_id else "failed"
        case "workflow_execution_canceled_event_attributes":
            return "canceled"
        case _:
            return None
