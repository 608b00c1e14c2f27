import functools
import weakref
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import temporalio.client
from temporalio.common import HeaderCodecBehavior
from temporalio.plugin import SimplePlugin
from temporalio.worker import Worker, WorkerConfig
from typing_extensions import Unpack

from .._client import Client
from .._node_pool import ClientOptions
from ._activity_output import OutputInterceptor
from ._cluster_attempt import ClusterAttempt
from ._headers import SCOPE_HEADER
from ._langgraph import install_langgraph_hooks
from ._sandbox import add_passthrough_module
from ._scope import Run, RunStart, compute_run_scope
from ._stream_address import NamingOptions, compute_address
from ._temporal_calls import TemporalCalls
from ._worker_session import WorkerSession
from ._workflow_runner import HeaderRunner

# Exceeds the size of the plugin's largest header.
_MIN_EXTERNAL_STORAGE_THRESHOLD_BYTES = 16 * 1024

Execution = str | temporalio.client.WorkflowHandle[Any, Any]


class EpochStreamPlugin(SimplePlugin):
    """Gives each workflow a stream that its activities write to. Workers can share one plugin.

    All workers of a workflow, its readers and the resolver need the same `stream_prefix`, which
    precedes the workflow id in each stream name.

    `separate_child_streams` gives each child workflow its own stream. It is off by default, so
    that one reader sees all output. Turn it on to read children separately. See
    journal/temporal-adapter.md.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        stream_prefix: str = "",
        separate_child_streams: bool = False,
        **options: Unpack[ClientOptions],
    ) -> None:
        super().__init__("io.epochstream", workflow_runner=add_passthrough_module)
        install_langgraph_hooks()
        self._create_client = functools.partial(Client, urls, **options)
        # Checks the options. A client holds no resource before its first request.
        self._create_client()
        self._naming = NamingOptions(stream_prefix, separate_child_streams)
        self._calls_by_client = weakref.WeakKeyDictionary[temporalio.client.Client, TemporalCalls]()

    async def get_stream_name(
        self, client: temporalio.client.Client, execution: Execution, *, run_id: str | None = None
    ) -> str:
        """Like the function `get_stream_name`, for a client without the plugin."""
        client_proxy: temporalio.client.Client = weakref.proxy(client)
        calls = self._calls_by_client.setdefault(client, TemporalCalls(lambda: client_proxy))
        if not isinstance(execution, str):
            run_id = run_id or execution.run_id or execution.result_run_id
            execution = execution.id
        run = Run(execution, run_id or await calls.find_latest_run_id(execution))
        event = await calls.read_first_event(run)
        attributes = event.workflow_execution_started_event_attributes
        start = RunStart(
            run,
            attributes.original_execution_run_id,
            attributes.continued_execution_run_id,
            has_parent=attributes.HasField("parent_workflow_execution"),
            started_at_ms=event.event_time.ToMilliseconds(),
            header=attributes.header.fields.get(SCOPE_HEADER),
        )
        scope = compute_run_scope(start, self._naming.separate_child_streams)
        address = compute_address(self._naming, await calls.describe_namespace(), run, scope)
        async with self._create_client() as stream_client:
            return await stream_client.locate_stream(
                address.stream, seed=address.seed, reference=address.reference
            )

    def configure_worker(self, config: WorkerConfig) -> WorkerConfig:
        _check_client(config["client"])
        plugins = [*config["client"].config()["plugins"], *config.get("plugins", ())]
        if sum(isinstance(plugin, EpochStreamPlugin) for plugin in plugins) > 1:
            raise ValueError("pass EpochStreamPlugin once, to the client or to the worker")
        return super().configure_worker(config)

    async def run_worker(self, worker: Worker, next: Callable[[Worker], Awaitable[None]]) -> None:
        session = WorkerSession(worker, self._create_client(), self._naming)
        _install_hooks(worker, session)
        try:
            await next(worker)
        finally:
            await session.close()


async def get_stream_name(
    client: temporalio.client.Client, execution: Execution, *, run_id: str | None = None
) -> str:
    """Returns the name of the stream generation that `execution` writes to.

    `execution` is a workflow handle or a workflow id. Without a run id, it selects the latest
    run. The call needs write access to the stream, and no worker.
    """
    for plugin in client.config()["plugins"]:
        if isinstance(plugin, EpochStreamPlugin):
            return await plugin.get_stream_name(client, execution, run_id=run_id)
    raise ValueError("client has no EpochStreamPlugin; pass one in the plugins of Client.connect")


def _install_hooks(worker: Worker, session: WorkerSession) -> None:
    """Wraps the worker's final configuration, which the SDK offers no public hook for.

    The interceptor must be outside all others, to complete with their final result. Other plugins
    recognize the sandboxed runner by its type, so they must not see the wrapper.
    """
    if (activity_worker := worker._activity_worker) is not None:
        interceptor = OutputInterceptor(functools.partial(ClusterAttempt, session))
        activity_worker._interceptors = [interceptor, *activity_worker._interceptors]
    if (workflow_worker := worker._workflow_worker) is not None:
        for name in ("_workflow_runner", "_unsandboxed_workflow_runner"):
            runner = HeaderRunner(
                getattr(workflow_worker, name),
                session.naming.separate_child_streams,
                session.handle_run_end,
            )
            setattr(workflow_worker, name, runner)


def _check_client(client: temporalio.client.Client) -> None:
    behavior = client.config(active_config=True)["header_codec_behavior"]
    if behavior != HeaderCodecBehavior.NO_CODEC:
        raise ValueError(
            f"header_codec_behavior is {behavior.name}, which hides the epochstream headers "
            "from the resolver; use NO_CODEC"
        )
    storage = client.data_converter.external_storage
    if storage and storage.payload_size_threshold < _MIN_EXTERNAL_STORAGE_THRESHOLD_BYTES:
        raise ValueError(
            f"payload_size_threshold is {storage.payload_size_threshold}, which hides the "
            f"epochstream headers from the resolver; raise it to "
            f"{_MIN_EXTERNAL_STORAGE_THRESHOLD_BYTES}"
        )
