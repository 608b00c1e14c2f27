import functools
import weakref
from collections.abc import Awaitable, Callable, Sequence
from contextvars import ContextVar
from typing import Any, Final

import temporalio.client
from temporalio.common import HeaderCodecBehavior
from temporalio.plugin import SimplePlugin
from temporalio.worker import ActivityInboundInterceptor, Interceptor, Worker, WorkerConfig
from typing_extensions import Unpack

from .._client import Client
from .._node_pool import ClientOptions
from ._activity_output import OutputInterceptor
from ._cluster_attempt import ClusterAttempt
from ._headers import SCOPE_HEADER
from ._interruptions import InterruptionInterceptor
from ._langgraph import install_langgraph_hooks
from ._sandbox import add_passthrough_module
from ._scope import Run, RunStart, compute_run_scope
from ._stream_address import NamingOptions, compute_address
from ._temporal_calls import TemporalCalls
from ._worker_session import WorkerSession
from ._workflow_runner import HeaderHooks, add_header_hooks

# Exceeds the size of the plugin's largest header.
_MIN_EXTERNAL_STORAGE_THRESHOLD_BYTES = 16 * 1024

Execution = str | temporalio.client.WorkflowHandle[Any, Any]

_RUNNER_NAMES: Final = ("workflow_runner", "unsandboxed_workflow_runner")
_current_session: ContextVar[WorkerSession] = ContextVar("epochstream_session")


class _SessionInterceptor(temporalio.client.Interceptor, Interceptor):
    """It is also a client's interceptor, because the SDK puts those outside a worker's."""

    def intercept_activity(self, next: ActivityInboundInterceptor) -> ActivityInboundInterceptor:
        start_attempt = functools.partial(ClusterAttempt, _current_session.get())
        return OutputInterceptor(start_attempt).intercept_activity(
            InterruptionInterceptor(next, _current_session.get().writing_activity_types)
        )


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
            run_id = run_id or execution.first_execution_run_id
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

    def configure_client(
        self, config: temporalio.client.ClientConfig
    ) -> temporalio.client.ClientConfig:
        config["interceptors"] = [_SessionInterceptor(), *config.get("interceptors", ())]
        return super().configure_client(config)

    def configure_worker(self, config: WorkerConfig) -> WorkerConfig:
        _check_client(config["client"])
        plugins = [*config["client"].config()["plugins"], *config.get("plugins", ())]
        if sum(isinstance(plugin, EpochStreamPlugin) for plugin in plugins) > 1:
            raise ValueError("pass EpochStreamPlugin once, to the client or to the worker")
        config = super().configure_worker(config)
        if self not in config["client"].config()["plugins"]:
            config["interceptors"] = [_SessionInterceptor(), *config["interceptors"]]
        hooks = HeaderHooks(self._naming.separate_child_streams)
        for name in _RUNNER_NAMES:
            config[name] = add_header_hooks(config[name], hooks)
        return config

    async def run_worker(self, worker: Worker, next: Callable[[Worker], Awaitable[None]]) -> None:
        try:
            hooks = _check_final_config(worker.config(active_config=True))
            session = WorkerSession(worker, self._create_client(), self._naming)
        except BaseException:
            # `async with worker` awaits this event before it raises the error.
            worker._shutdown_complete_event.set()
            raise
        hooks.on_run_end = session.handle_run_end
        context_token = _current_session.set(session)
        try:
            await next(worker)
        finally:
            _current_session.reset(context_token)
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


def _check_final_config(config: WorkerConfig) -> HeaderHooks:
    """The interceptor must be outside all others, to complete with their final result."""
    interceptors = [
        *config["client"].config(active_config=True)["interceptors"],
        *config["interceptors"],
    ]
    outermost = next((item for item in interceptors if isinstance(item, Interceptor)), None)
    if type(outermost) is not _SessionInterceptor:
        raise ValueError(
            f"the interceptor {type(outermost).__name__} would run outside EpochStreamPlugin; "
            "pass the plugin to Client.connect, as the last of its plugins"
        )
    hooks, unsandboxed_hooks = [getattr(config[name], "hooks", object()) for name in _RUNNER_NAMES]
    if not isinstance(hooks, HeaderHooks) or hooks is not unsandboxed_hooks:
        raise ValueError(
            "a later plugin has replaced the workflow runner; pass EpochStreamPlugin after it"
        )
    return hooks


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
