import math
import time
from collections.abc import Callable
from datetime import datetime, timedelta

from temporalio.api.common.v1 import Payloads, WorkflowExecution
from temporalio.api.enums.v1 import HistoryEventFilterType
from temporalio.api.history.v1 import HistoryEvent
from temporalio.api.workflowservice import v1 as service
from temporalio.client import Client
from temporalio.service import RPCError

from ._scope import Run
from ._stream_address import Namespace

# Exceeds the 20 s for which Temporal holds a long poll.
_CALL_TIMEOUT = timedelta(seconds=30)
_NAMESPACE_CACHE_SECONDS = 60
_REVERSE_PAGE_SIZE = 16


class TemporalCalls:
    """All calls that the plugin makes to Temporal, for one worker or client."""

    def __init__(self, get_client: Callable[[], Client]) -> None:
        # An application can replace a worker's client.
        self._get_client = get_client
        self._namespace: Namespace | None = None
        self._namespace_expiry_time = 0.0

    async def describe_namespace(self) -> Namespace:
        """While Temporal does not answer, the last description stays in use."""
        if self._namespace is not None and time.monotonic() < self._namespace_expiry_time:
            return self._namespace
        self._namespace_expiry_time = time.monotonic() + _NAMESPACE_CACHE_SECONDS
        client = self._get_client()
        request = service.DescribeNamespaceRequest(namespace=client.namespace)
        try:
            reply = await client.workflow_service.describe_namespace(
                request, retry=self._namespace is None, timeout=_CALL_TIMEOUT
            )
        except RPCError:
            if self._namespace is None:
                raise
            return self._namespace
        max_result_bytes = reply.namespace_info.limits.blob_size_limit_error or math.inf
        self._namespace = Namespace(client.namespace, reply.namespace_info.id, max_result_bytes)
        return self._namespace

    async def find_latest_run_id(self, workflow_id: str) -> str:
        handle = self._get_client().get_workflow_handle(workflow_id)
        return (await handle.describe(rpc_timeout=_CALL_TIMEOUT)).run_id

    async def read_first_event(self, run: Run) -> HistoryEvent:
        request = service.GetWorkflowExecutionHistoryRequest(maximum_page_size=1)
        return (await self._read_events(run, request))[0]

    async def wait_for_closing_event(self, run: Run) -> HistoryEvent | None:
        """Returns None if the run is still open at the end of one long poll."""
        request = service.GetWorkflowExecutionHistoryRequest(
            wait_new_event=True,
            history_event_filter_type=HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT,
        )
        return next(iter(await self._read_events(run, request)), None)

    async def send_completion(self, task_token: bytes, result: Payloads, identity: str) -> None:
        client = self._get_client()
        request = service.RespondActivityTaskCompletedRequest(
            namespace=client.namespace, task_token=task_token, result=result, identity=identity
        )
        await client.workflow_service.respond_activity_task_completed(
            request, retry=True, timeout=_CALL_TIMEOUT
        )

    async def has_completion_event(self, run: Run, identity: str, scheduled_time: datetime) -> bool:
        """Searches the events since `scheduled_time` for an activity's completion by `identity`."""
        client = self._get_client()
        request = service.GetWorkflowExecutionHistoryReverseRequest(
            namespace=client.namespace,
            execution=WorkflowExecution(workflow_id=run.workflow_id, run_id=run.run_id),
            maximum_page_size=_REVERSE_PAGE_SIZE,
        )
        while True:
            page = await client.workflow_service.get_workflow_execution_history_reverse(
                request, retry=True, timeout=_CALL_TIMEOUT
            )
            for event in page.history.events:
                if event.activity_task_completed_event_attributes.identity == identity:
                    return True
                if event.HasField("workflow_task_started_event_attributes") and (
                    event.event_time.ToDatetime(scheduled_time.tzinfo) < scheduled_time
                ):
                    return False
            if not page.next_page_token:
                return False
            request.next_page_token = page.next_page_token

    async def _read_events(
        self, run: Run, request: service.GetWorkflowExecutionHistoryRequest
    ) -> list[HistoryEvent]:
        client = self._get_client()
        request.namespace = client.namespace
        request.execution.CopyFrom(
            WorkflowExecution(workflow_id=run.workflow_id, run_id=run.run_id)
        )
        # Without it, a production server answers INVALID_ARGUMENT for a deleted run.
        request.skip_archival = True
        reply = await client.workflow_service.get_workflow_execution_history(
            request, retry=True, timeout=_CALL_TIMEOUT
        )
        return list(reply.history.events)
