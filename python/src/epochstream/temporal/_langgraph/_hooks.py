"""Connects LangGraph to `GraphRun`. See journal/langgraph.md for why it wraps LangGraph's names."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncGenerator, Callable, Generator
from contextvars import ContextVar
from typing import Any
from uuid import UUID

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.runnables import Runnable
from langgraph._internal._queue import AsyncQueue, SyncQueue  # type: ignore[attr-defined]
from langgraph.callbacks import GraphCallbackHandler, GraphResumeEvent
from langgraph.pregel import Pregel, main
from langgraph.pregel._loop import PregelLoop

from ..._savepoint_tree import skip_expired
from .._activity_output import ActivityOutput, current_savepoint, find_output
from ._cache import FilteredCache
from ._delivered_items import copy_payload
from ._graph_run import GraphRun, current_event_queue, current_graph, is_functional_task
from ._loops import WatchedAsyncGenerator, WatchedGenerator
from ._task_log import Change
from ._tasks import ItemQueue, Task, current_task, get_graphs

# A running task emits the items of these stream modes. The graph emits the others between tasks.
_TASK_STREAM_MODES = ("custom", "messages", "tools")
# An item needs one iteration of the event loop to reach its queue, and an event needs two.
_DELIVERY_ITERATION_COUNT = 3
_END = object()


def install_hooks() -> None:
    """`invoke` and `ainvoke` call `stream` and `astream`."""
    for owner, name, replacement in [
        (Pregel, "stream", _wrap_method(Pregel.stream, _watch_stream)),
        (Pregel, "astream", _wrap_method(Pregel.astream, _watch_astream)),
        (Runnable, "astream_events", _wrap_method(Runnable.astream_events, _watch_events)),
        (Pregel, "astream_events", _refuse_version_3(Pregel.astream_events)),
        (Pregel, "stream_events", _refuse_version_3(Pregel.stream_events)),
        (PregelLoop, "accept_push", _watch_calls(PregelLoop.accept_push)),
        (PregelLoop, "put_writes", _watch_results(PregelLoop.put_writes)),
        (main, "SyncQueue", _TrackedSyncQueue),
        (main, "AsyncQueue", _TrackedAsyncQueue),
    ]:
        setattr(owner, name, replacement)


def _wrap_method(method: Callable[..., Any], wrapper: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(self: Any, input: Any, config: Any = None, **options: Any) -> Any:
        if (output := find_output()) is None:
            return method(self, input, config, **options)
        return wrapper(functools.partial(method, **options), output, self, input, config)

    return call_method


def _watch_calls(accept_push: Callable[..., Any]) -> Callable[..., Any]:
    """No callback announces a functional task that LangGraph skips because it has a result."""

    @functools.wraps(accept_push)
    def accept_call(*arguments: Any, **options: Any) -> Any:
        task = accept_push(*arguments, **options)
        if task is not None and task.writes and (run := current_graph.get()) is not None:
            run.restore_call(task.id)
        return task

    return accept_call


def _watch_results(put_writes: Callable[..., Any]) -> Callable[..., Any]:
    """A cache entry does not name its task."""

    @functools.wraps(put_writes)
    def put_result(loop: Any, task_id: str, *arguments: Any, **options: Any) -> Any:
        if isinstance(loop.cache, FilteredCache):
            task = getattr(loop, "tasks", {}).get(task_id)
            if task is not None and task.cache_key is not None:
                loop.cache.add_task(task_id, (task.cache_key.ns, task.cache_key.key))
        return put_writes(loop, task_id, *arguments, **options)

    return put_result


def _refuse_version_3(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(*arguments: Any, **options: Any) -> Any:
        if options.get("version") == "v3" and (output := find_output()) is not None:
            output.refusal = (
                'cannot write after a graph has streamed events with version="v3", because the '
                'output of its retried nodes would stay; use astream, or version="v2"'
            )
        return method(*arguments, **options)

    return call_method


def _watch_stream(stream: Any, output: Any, graph: Any, graph_input: Any, config: Any) -> Any:
    run = GraphRun(output, graph, graph_input, config)
    graph = _copy_graph(graph, run, [_SyncHandler(run), _ModelHandler(output)])
    items = _stream_graph(run, graph.cache, stream(graph, graph_input, config))
    return WatchedGenerator(items, run.queue.leave_loop)


def _watch_astream(astream: Any, output: Any, graph: Any, graph_input: Any, config: Any) -> Any:
    run = GraphRun(output, graph, graph_input, config)
    handler = _AsyncHandler(run)
    graph = _copy_graph(graph, run, [handler, _ModelHandler(output)])
    items = _astream_graph(run, handler, graph.cache, astream(graph, graph_input, config))
    return WatchedAsyncGenerator(items, run.queue.leave_loop)


def _copy_graph(graph: Any, run: GraphRun, callbacks: list[BaseCallbackHandler]) -> Any:
    graph = graph.with_config(callbacks=callbacks)
    if graph.cache is not None:
        graph.cache = FilteredCache(graph.cache, run)
    return graph


class _ContextRestorer:
    """A generator runs in its caller's context, and so does a step with a single task."""

    def __enter__(self) -> None:
        variables: list[ContextVar[Any]] = [current_graph, current_task, current_savepoint]
        self._values = {variable: variable.get() for variable in variables}

    def __exit__(self, error_type: type[BaseException] | None, *exception_info: object) -> None:
        # The garbage collector closes a generator at any time, even in another activity's context.
        if error_type is not GeneratorExit:
            for variable, value in self._values.items():
                variable.set(value)


def _stream_graph(
    run: GraphRun, cache: FilteredCache | None, items: Any
) -> Generator[Any, None, None]:
    run.log.load()
    error: BaseException | None = None
    try:
        while True:
            with _ContextRestorer():
                run.enter_context()
                item = next(items, _END)
            if item is _END:
                if cache is not None:
                    cache.set({})
                return
            with _ContextRestorer():
                run.queue.start_item()
                yield item
            for log, changes in run.queue.end_item():
                log.save(changes)
    except BaseException as caught:
        error = caught
        run.queue.abandon_item()
        raise
    finally:
        # Running threads cannot be canceled, and LangGraph saves their results.
        items.close()
        run.log.save(run.end_graph(error))


async def _astream_graph(
    run: GraphRun, handler: "_AsyncHandler", cache: FilteredCache | None, items: Any
) -> AsyncGenerator[Any, None]:
    await run.log.aload()
    error: BaseException | None = None
    try:
        while True:
            with _ContextRestorer():
                run.enter_context()
                item = await anext(items, _END)
            if item is _END:
                if cache is not None:
                    await cache.aset({})
                return
            with _ContextRestorer():
                run.queue.start_item()
                yield item
            for log, changes in run.queue.end_item():
                await log.asave(changes)
    except BaseException as caught:
        error = caught
        run.queue.abandon_item()
        raise
    finally:
        try:
            await items.aclose()
        finally:
            await asyncio.shield(handler.end_graph(asyncio.current_task(), error))


def _watch_events(astream_events: Callable[..., Any], output: Any, *arguments: Any) -> Any:
    events = astream_events(*arguments)
    if not isinstance(events, AsyncGenerator):
        return events
    queue = ItemQueue(output)
    return WatchedAsyncGenerator(_attribute_events(events, queue, output), queue.leave_loop)


async def _attribute_events(
    events: Any, queue: ItemQueue, output: Any
) -> AsyncGenerator[Any, None]:
    """Takes the events as they occur, so that a finished task knows which ones are unread."""
    has_changed = asyncio.Event()
    tasks, own_task = get_graphs(output).tasks_by_run_id, current_task.get()

    def add_event(event: Any, task: Task | None) -> None:
        source = get_graphs(output).model_savepoints.get(event["run_id"])
        payload = None
        if event["event"] == "on_custom_event":
            payload = event["data"] = copy_payload(event["data"])
        elif event["event"] == "on_chat_model_stream":
            payload = event["data"]["chunk"]
        queue.add_item(event, None if task is own_task else task, source, payload)
        has_changed.set()

    async def collect_events() -> None:
        current_event_queue.set(queue)
        async with contextlib.aclosing(events):
            async for event in events:
                run_ids = [event["run_id"], *reversed(event["parent_ids"])]
                add_event(event, next((tasks[id] for id in run_ids if id in tasks), None))

    loop = asyncio.get_running_loop()
    queue.put_item = lambda event, task: loop.call_soon_threadsafe(add_event, event, task)
    collector = asyncio.create_task(collect_events())
    collector.add_done_callback(lambda _task: has_changed.set())
    try:
        while queue.items or not collector.done():
            if not queue.items:
                await has_changed.wait()
                has_changed.clear()
                continue
            with _ContextRestorer():
                yield queue.start_item()
            for log, changes in queue.end_item():
                await log.asave(changes)
        await collector
    finally:
        queue.abandon_item()
        collector.cancel()
        await asyncio.gather(collector, return_exceptions=True)


class _QueueTracker:
    """Mirrors LangGraph's queue, whose items do not say which try of which task emitted them."""

    def __init__(self, run: GraphRun, put: Callable[[Any], object]) -> None:
        self.queue = run.queue
        self.queue.put_item = self._put_restored_item
        self._graphs = run.shared
        self._put = put

    def add_item(self, item: Any) -> Any:
        """Runs in the context that emitted `item`, and returns the item for LangGraph's queue."""
        graphs, emitter = self._graphs, current_graph.get()
        if item[1] not in _TASK_STREAM_MODES:
            self.queue.add_item(
                item, emitter.create_step_task(item) if emitter else current_task.get()
            )
            return item
        # This call is deferred, so a savepoint that has expired in the normal way still counts.
        source = current_savepoint.get()
        if source in graphs.abandoned_savepoints:
            source = skip_expired(source)
        payload = None
        if item[1] == "custom":
            payload = copy_payload(item[2])
            item = (*item[:2], payload)
        elif item[1] == "messages":
            payload = item[2][0]
            _, source = graphs.token_savepoints.pop(id(payload), (None, source))
        self.queue.add_item(item, current_task.get(), source, payload)
        return item

    def _put_restored_item(self, item: Any, task: Task) -> None:
        # The checkpointer returns lists for tuples.
        namespace, mode, payload = item
        with _ContextRestorer():
            current_task.set(task)
            current_savepoint.set(task.savepoint)
            current_graph.set(None)
            self._put((tuple(namespace), mode, tuple(payload) if mode == "messages" else payload))


class _TrackedSyncQueue(SyncQueue):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        run = current_graph.get()
        self._tracker = run and _QueueTracker(run, self.put)

    def put(self, item: Any, *args: Any, **kwargs: Any) -> None:
        with self._tracker.queue.lock if self._tracker else contextlib.nullcontext():
            if self._tracker:
                item = self._tracker.add_item(item)
            super().put(item, *args, **kwargs)

    def get(self, *args: Any, **kwargs: Any) -> Any:
        item = super().get(*args, **kwargs)
        if self._tracker:
            self._tracker.queue.skip_to_item(item)
        return item


class _TrackedAsyncQueue(AsyncQueue):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        run, loop = current_graph.get(), asyncio.get_running_loop()
        self._tracker = run and _QueueTracker(
            run, lambda item: loop.call_soon_threadsafe(self.put_nowait, item)
        )
        if run is not None:
            run.queue.call_after_puts = loop.call_soon_threadsafe

    def put_nowait(self, item: Any) -> None:
        if self._tracker:
            item = self._tracker.add_item(item)
        super().put_nowait(item)

    def get_nowait(self) -> Any:
        item = super().get_nowait()
        if self._tracker:
            self._tracker.queue.skip_to_item(item)
        return item


class _ModelHandler(BaseCallbackHandler):
    """Withdraws the tokens of a failed model call, which a middleware or a fallback may replace."""

    run_inline = True
    raise_error = True
    ignore_chain = ignore_agent = ignore_retriever = ignore_retry = ignore_custom_event = True

    def __init__(self, output: ActivityOutput[Any]) -> None:
        self._output = output
        self._graphs = get_graphs(output)

    def on_chat_model_start(self, *_args: Any, run_id: UUID, **_fields: Any) -> None:
        if str(run_id) not in self._graphs.model_savepoints:
            savepoint = self._output.create_lenient_savepoint(self._output.find_savepoint())
            self._graphs.model_savepoints[str(run_id)] = savepoint

    def on_llm_new_token(self, *_args: Any, run_id: UUID, **fields: Any) -> None:
        message = getattr(fields.get("chunk"), "message", None)
        if savepoint := self._graphs.model_savepoints.get(str(run_id)):
            self._graphs.token_savepoints[id(message)] = (message, savepoint)

    def on_llm_error(self, error: BaseException, *, run_id: UUID, **_fields: Any) -> None:
        savepoint = self._graphs.model_savepoints.get(str(run_id))
        if savepoint is not None and isinstance(error, Exception):
            self._output.close_savepoint(savepoint, roll_back=True)


class _Handler(GraphCallbackHandler):
    """Sees the runs of one graph, and also those of the graphs that it calls."""

    # Inline, so that a task inherits the context variables that its start sets.
    run_inline = True
    raise_error = True
    ignore_llm = ignore_chat_model = ignore_agent = ignore_retriever = True
    ignore_retry = ignore_custom_event = True

    def __init__(self, run: GraphRun) -> None:
        self._run = run

    def _is_task(self, fields: dict[str, Any]) -> bool:
        metadata = fields.get("metadata") or {}
        is_node = any(tag.startswith("graph:step:") for tag in fields.get("tags") or ())
        is_call = is_functional_task(metadata) and fields.get("name") == metadata["langgraph_node"]
        return (is_node or is_call) and current_graph.get() is self._run


class _SyncHandler(_Handler):
    def on_resume(self, event: GraphResumeEvent) -> None:
        run = self._run
        if current_graph.get() is run and run.log.saver is not None:
            checkpoint = run.log.saver.get_tuple(run.create_resume_config(event.checkpoint_ns))
            run.log.save(run.restore_tasks(checkpoint))

    def on_chain_start(self, *_args: Any, run_id: UUID, **fields: Any) -> None:
        if self._is_task(fields):
            self._run.log.save(self._run.start_task(run_id, fields["metadata"]))

    def on_chain_end(self, *_args: Any, run_id: UUID, **_fields: Any) -> None:
        self.on_chain_error(None, run_id=run_id)

    def on_chain_error(self, error: BaseException | None, *, run_id: UUID, **_fields: Any) -> None:
        if self._run.has_task(run_id):
            self._run.log.save(self._run.end_task(run_id, error))


class _AsyncHandler(_Handler):
    def __init__(self, run: GraphRun) -> None:
        super().__init__(run)
        self._saves: set[asyncio.Task[None]] = set()
        self._runners: dict[UUID, asyncio.Task[Any] | None] = {}

    async def on_resume(self, event: GraphResumeEvent) -> None:
        run = self._run
        if current_graph.get() is run and run.log.saver is not None:
            config = run.create_resume_config(event.checkpoint_ns)
            await run.log.asave(run.restore_tasks(await run.log.saver.aget_tuple(config)))
            await _wait_for_delivery()

    async def on_chain_start(self, *_args: Any, run_id: UUID, **fields: Any) -> None:
        if self._is_task(fields):
            self._runners[run_id] = asyncio.current_task()
            # Lets the previous step's updates reach the queue of an enclosing graph.
            await asyncio.sleep(0)
            await self._run.log.asave(self._run.start_task(run_id, fields["metadata"]))

    async def on_chain_end(self, *_args: Any, run_id: UUID, **_fields: Any) -> None:
        await self.on_chain_error(None, run_id=run_id)

    async def on_chain_error(
        self, error: BaseException | None, *, run_id: UUID, **_fields: Any
    ) -> None:
        if self._run.has_task(run_id):
            if self._run.log.saver is not None:
                await _wait_for_delivery()
            if changes := self._run.end_task(run_id, error):
                await self._start_save(changes)

    async def end_graph(
        self, caller: asyncio.Task[Any] | None, error: BaseException | None
    ) -> None:
        """A canceled graph may leave tasks running, and LangGraph would keep their results."""
        runners = [
            runner
            for run_id, runner in self._runners.items()
            if runner is not None and runner is not caller and self._run.has_task(run_id)
        ]
        for runner in runners:
            runner.cancel()
        await asyncio.gather(*runners, return_exceptions=True)
        await asyncio.gather(self._run.log.asave(self._run.end_graph(error)), *self._saves)

    def _start_save(self, changes: list[Change]) -> asyncio.Task[None]:
        task = asyncio.create_task(self._run.log.asave(changes))
        self._saves.add(task)
        task.add_done_callback(self._saves.discard)
        return task


async def _wait_for_delivery() -> None:
    for _ in range(_DELIVERY_ITERATION_COUNT):
        await asyncio.sleep(0)
