"""Connects LangGraph to `GraphRun`. See journal/langgraph.md for why it wraps LangGraph's names."""

import asyncio
import contextlib
import dataclasses
import functools
import gc
import queue as thread_queue
from collections.abc import AsyncGenerator, Callable, Generator, Iterator
from contextvars import ContextVar
from typing import Any

from langchain_core.language_models import BaseChatModel, BaseLLM
from langchain_core.runnables import (
    Runnable,
    RunnableLambda,
    RunnableSequence,
    RunnableWithFallbacks,
)
from langchain_core.runnables.base import RunnableBindingBase
from langchain_core.tracers import event_stream
from langgraph._internal._queue import AsyncQueue, SyncQueue  # type: ignore[attr-defined]
from langgraph.pregel import Pregel, _runner, main
from langgraph.pregel._loop import AsyncPregelLoop, PregelLoop, SyncPregelLoop

from .._activity_output import find_output
from ._attempt_graphs import AttemptGraphs, get_graphs
from ._call_handler import CallLoop
from ._entries import EVENTS
from ._graph_run import GraphRun
from ._item_queue import ItemQueue
from ._loops import WatchedAsyncGenerator, WatchedGenerator, track_collection
from ._pregel_loop import LOOP_METHODS, WatchedAsyncLoop, WatchedSyncLoop, refuse_writes
from ._scopes import Scope, current_event_queue, enter_savepoint, find_scope
from ._stored_state import STATE_WRAPPERS

_END = object()
_STREAMING_CLASSES = (
    BaseChatModel,
    BaseLLM,
    RunnableBindingBase,
    RunnableLambda,
    RunnableSequence,
    RunnableWithFallbacks,
)

_invoked_graph: ContextVar[object] = ContextVar("epochstream_invoked_graph", default=None)
"""The graph whose `invoke` is about to call `stream`, only for the final state."""
_unwatched_event_queue: ContextVar[ItemQueue | None] = ContextVar(
    "epochstream_unwatched_events", default=None
)


def install_hooks() -> None:
    """Raises an `AttributeError`, before any change, if LangGraph lacks one of the names."""
    tracer_class = event_stream._AstreamEventsCallbackHandler
    wrappers: list[tuple[object, str, Callable[[Any], object]]] = [
        (Pregel, "invoke", _watch_invoke),
        (Pregel, "ainvoke", _watch_ainvoke),
        (Pregel, "stream", functools.partial(_wrap_method, _watch_stream)),
        (Pregel, "astream", functools.partial(_wrap_method, _watch_astream)),
        (Runnable, "astream_events", functools.partial(_wrap_method, _watch_events)),
        *((owner, "astream", _watch_call_loop) for owner in _STREAMING_CLASSES),
        (Pregel, "astream_events", _refuse_version_3),
        (Pregel, "stream_events", _refuse_version_3),
        *STATE_WRAPPERS,
        (tracer_class, "__init__", _watch_tracer),
        (_runner, "run_with_retry", _watch_tries),
        (_runner, "arun_with_retry", _watch_tries),
        (main, "SyncPregelLoop", functools.partial(_select_loop, WatchedSyncLoop)),
        (main, "AsyncPregelLoop", functools.partial(_select_loop, WatchedAsyncLoop)),
        (main, "SyncQueue", functools.partial(_select_queue, _SyncQueueAdapter)),
        (main, "AsyncQueue", functools.partial(_select_queue, _AsyncQueueAdapter)),
        (main, "asyncio", lambda _module: _AsyncioProxy()),
    ]
    overridden = [(SyncPregelLoop, "accept_push"), (AsyncPregelLoop, "aaccept_push")]
    for owner, name in [*overridden, *((PregelLoop, name) for name in LOOP_METHODS)]:
        getattr(owner, name)
    for name in (
        "checkpointer_put_writes",
        "_checkpointer_put_after_previous",
        "_has_persisted_parent",
    ):
        if name not in PregelLoop.__annotations__:
            raise AttributeError(f"PregelLoop has no attribute {name!r}")
    replacements = [(owner, name, wrap(getattr(owner, name))) for owner, name, wrap in wrappers]
    for replacement in replacements:
        setattr(*replacement)
    gc.callbacks.append(track_collection)


def _wrap_method(wrapper: Callable[..., Any], method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(self: Any, input: Any, config: Any = None, **options: Any) -> Any:
        items = method(self, input, config, **options)
        if (output := find_output()) is None:
            return items
        return wrapper(items, get_graphs(output), self, input)

    return call_method


@contextlib.contextmanager
def _mark_invoke(graph: object, options: dict[str, Any]) -> Iterator[None]:
    if find_output() is not None and options.get("stream_mode", "values") == "values":
        _invoked_graph.set(graph)
    try:
        yield
    finally:
        _invoked_graph.set(None)


def _watch_invoke(invoke: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(invoke)
    def invoke_graph(self: Any, input: Any, config: Any = None, **options: Any) -> Any:
        with _mark_invoke(self, options):
            return invoke(self, input, config, **options)

    return invoke_graph


def _watch_ainvoke(ainvoke: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(ainvoke)
    async def invoke_graph(self: Any, input: Any, config: Any = None, **options: Any) -> Any:
        with _mark_invoke(self, options):
            return await ainvoke(self, input, config, **options)

    return invoke_graph


def _watch_call_loop(astream: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(astream)
    def stream_chunks(*arguments: Any, **options: Any) -> Any:
        chunks = astream(*arguments, **options)
        if (scope := _find_scope()) is None:
            return chunks
        return WatchedAsyncGenerator(chunks, CallLoop(scope.run.graphs.output))

    return stream_chunks


def _refuse_version_3(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(*arguments: Any, **options: Any) -> Any:
        if options.get("version") == "v3" and (output := find_output()) is not None:
            refuse_writes(output, 'with version="v3"')
        return method(*arguments, **options)

    return call_method


def _create_run(graphs: AttemptGraphs, graph: Any, graph_input: Any) -> GraphRun:
    has_loop = _invoked_graph.get() is not graph
    _invoked_graph.set(None)
    return GraphRun(graphs, graph, graph_input, has_loop=has_loop)


def _watch_stream(items: Any, graphs: AttemptGraphs, graph: Any, graph_input: Any) -> Any:
    run = _create_run(graphs, graph, graph_input)
    items = _stream_graph(run, items)
    if run.queue is None:
        return items
    graphs.open_generators.add(items)
    return WatchedGenerator(items, run.queue)


def _watch_astream(items: Any, graphs: AttemptGraphs, graph: Any, graph_input: Any) -> Any:
    run = _create_run(graphs, graph, graph_input)
    items = _astream_graph(run, items)
    return items if run.queue is None else WatchedAsyncGenerator(items, run.queue)


def _stream_graph(run: GraphRun, items: Any) -> Generator[Any, None, None]:
    error: BaseException | None = None
    try:
        while True:
            with enter_savepoint(run.scope):
                item = next(items, _END)
            if item is _END:
                break
            if run.queue is not None:
                run.queue.start_item()
            yield item
        if run.cache is not None:
            run.cache.set({})
    except BaseException as caught:
        error = caught
        if run.queue is not None:
            run.queue.close_queue()
        raise
    finally:
        try:
            # Running threads cannot be canceled, and LangGraph saves their results.
            items.close()
        finally:
            run.end_graph(error)
        if run.journal is not None and run.caller is None and isinstance(error, Exception | None):
            with contextlib.suppress(Exception):
                run.journal.save_rows()


async def _astream_graph(run: GraphRun, items: Any) -> AsyncGenerator[Any, None]:
    error: BaseException | None = None
    try:
        while True:
            with enter_savepoint(run.scope):
                item = await anext(items, _END)
            if item is _END:
                break
            if run.queue is not None:
                run.queue.start_item()
            yield item
        if run.cache is not None:
            await run.cache.aset({})
    except BaseException as caught:
        error = caught
        if run.queue is not None:
            run.queue.close_queue()
        raise
    finally:
        try:
            await items.aclose()
        finally:
            run.end_graph(error)
        if run.caller is None and isinstance(error, Exception | None):
            await _save_loop_records([run])


async def _save_loop_records(runs: list[GraphRun]) -> None:
    """A retry needs them only if it cannot deliver their items, and raises an error without them."""
    for run in runs:
        if run.journal is not None:
            with contextlib.suppress(Exception):
                await run.journal.asave_rows()


def _watch_events(events: Any, graphs: AttemptGraphs, _runnable: Any, _input: Any) -> Any:
    if not isinstance(events, AsyncGenerator):
        return events
    queue = ItemQueue(graphs, EVENTS)
    return WatchedAsyncGenerator(_stream_events(graphs, queue, events), queue)


async def _stream_events(
    graphs: AttemptGraphs, queue: ItemQueue, events: Any
) -> AsyncGenerator[Any, None]:
    try:
        # LangChain creates its tracer, and the task that runs the graph, for the first event.
        outer_queue = current_event_queue.get()
        current_event_queue.set(queue)
        _unwatched_event_queue.set(queue)
        try:
            with enter_savepoint(graphs.output.find_savepoint()):
                event = await anext(events, _END)
        finally:
            current_event_queue.set(outer_queue)
            _unwatched_event_queue.set(None)
        while event is not _END:
            if queue.take_item() is not None:
                queue.start_item()
            yield event
            event = await anext(events, _END)
        queue.take_item()
        queue.is_exhausted = True
    except GeneratorExit:
        for operation in queue.list_running_operations():
            operation.is_left = True
        raise
    except Exception:
        queue.take_item()
        raise
    finally:
        queue.close_queue()
        await events.aclose()
        if queue.scope is None and queue.current_item is None:
            await _save_loop_records(
                [run for run in graphs.runs if queue in run.queues and not run.caller]
            )


def _watch_tracer(initialize: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(initialize)
    def initialize_tracer(tracer: Any, *arguments: Any, **options: Any) -> None:
        initialize(tracer, *arguments, **options)
        if (queue := _unwatched_event_queue.get()) is not None:
            _unwatched_event_queue.set(None)
            send_event = tracer.send_stream.send_nowait
            queue.notify_reader = lambda event: event is None or send_event(event)
            tracer.send_stream.send_nowait = queue.capture_item

    return initialize_tracer


def _find_scope() -> Scope | None:
    return None if (output := find_output()) is None else find_scope(output.find_savepoint())


def _find_starting_run() -> GraphRun | None:
    scope = _find_scope()
    return scope.run if scope is not None and scope is scope.run.scope else None


def _select_loop(watched_class: Any, original_class: Any) -> Callable[..., Any]:
    def create_loop(*arguments: Any, **options: Any) -> Any:
        if (run := _find_starting_run()) is None:
            return original_class(*arguments, **options)
        return watched_class(run, *arguments, **options)

    return create_loop


def _select_queue(adapter_class: Any, original_class: Any) -> Callable[..., Any]:
    def create_queue() -> Any:
        run = _find_starting_run()
        return adapter_class(run.queue) if run and run.queue else original_class()

    return create_queue


class _SyncQueueAdapter(SyncQueue):  # type: ignore[misc]
    """The items are in an `ItemQueue`. The base class holds only tokens, which wake the reader."""

    def __init__(self, queue: ItemQueue) -> None:
        super().__init__()
        self._item_queue = queue
        queue.notify_reader = lambda _value: SyncQueue.put(self, None)

    def put(self, item: Any, *_arguments: Any, **_options: Any) -> None:
        self._item_queue.capture_item(item)

    def get(self, *_arguments: Any, **_options: Any) -> Any:
        while not self.empty():
            super().get(block=True)
        if (item := self._item_queue.take_item()) is None:
            raise thread_queue.Empty
        return item.value


class _AsyncQueueAdapter(AsyncQueue):  # type: ignore[misc]
    """Like `_SyncQueueAdapter`. Any thread may call `put_nowait`."""

    def __init__(self, queue: ItemQueue) -> None:
        super().__init__()
        self._item_queue, loop = queue, asyncio.get_running_loop()
        queue.notify_reader = lambda _value: loop.call_soon_threadsafe(
            AsyncQueue.put_nowait, self, None
        )

    def put_nowait(self, item: Any) -> None:
        self._item_queue.capture_item(item)

    def get_nowait(self) -> Any:
        while not self.empty():
            super().get_nowait()
        if (item := self._item_queue.take_item()) is None:
            raise asyncio.QueueEmpty
        return item.value


class _AsyncioProxy:
    """`astream` defers its puts with `call_soon_threadsafe`, and a save could overtake them."""

    def __getattr__(self, name: str) -> Any:
        return getattr(asyncio, name)

    def get_running_loop(self) -> Any:
        loop = asyncio.get_running_loop()
        return loop if _find_starting_run() is None else _EventLoopProxy(loop)


class _EventLoopProxy:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loop, name)

    def call_soon_threadsafe(self, callback: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(getattr(callback, "__self__", None), _AsyncQueueAdapter):
            return callback(*arguments)
        return self._loop.call_soon_threadsafe(callback, *arguments, **options)


def _watch_tries(run_with_retry: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(run_with_retry)
    def run_task(task: Any, *arguments: Any, **options: Any) -> Any:
        if (scope := _find_scope()) is not None:
            task = dataclasses.replace(task, proc=_TryRunner(scope.run, task))
        return run_with_retry(task, *arguments, **options)

    return run_task


class _TryRunner:
    """Replaces a task's runnable, and runs each try in a scope of its own."""

    def __init__(self, run: GraphRun, task: Any) -> None:
        self._runnable = task.proc
        self._run_try = functools.partial(run.run_try, task, run.graphs.output.find_savepoint())

    def invoke(self, *arguments: Any) -> Any:
        with self._run_try() as scope, enter_savepoint(scope):
            return self._runnable.invoke(*arguments)

    async def ainvoke(self, *arguments: Any) -> Any:
        with self._run_try() as scope, enter_savepoint(scope):
            return await self._runnable.ainvoke(*arguments)

    async def astream(self, *arguments: Any) -> AsyncGenerator[Any, None]:
        with self._run_try() as scope, enter_savepoint(scope):
            async for chunk in self._runnable.astream(*arguments):
                yield chunk
