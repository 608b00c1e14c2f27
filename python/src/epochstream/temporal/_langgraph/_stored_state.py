"""Notes the states that an activity reads, because it may return one without the graph's output."""

import contextlib
import functools
import inspect
from collections.abc import AsyncIterator, Callable, Iterator
from contextvars import ContextVar
from typing import Any

from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.pregel import Pregel

from .._activity_output import find_output
from ._attempt_graphs import get_graphs
from ._journal import SaverCalls, arun_saver_calls, run_saver_calls

Method = Callable[..., Any]

_is_reading: ContextVar[bool] = ContextVar("epochstream_is_reading", default=False)


def _inspect_state(saver: Any, config: Any, metadata: Any) -> SaverCalls:
    output, fields = find_output(), config.get("configurable", {})
    if (
        output is None
        or metadata is None
        or isinstance(saver, bool | None)
        or fields.get("checkpoint_ns")
    ):
        return
    graphs, thread_id = get_graphs(output), str(fields["thread_id"])
    if thread_id in graphs.inspected_threads or any(
        run.address[0] == thread_id for run in graphs.runs
    ):
        return
    graphs.inspected_threads[thread_id] = []
    # An activity that only ever reads the state has no output to lose.
    if graphs.owner.supersedes(metadata, includes_later=False):
        graphs.superseded_thread_ids.add(thread_id)
    if graphs.is_retry:
        journal = graphs.get_journal(saver, thread_id)
        yield from journal.load_rows(fields["checkpoint_id"], (), True)
        if fields["checkpoint_id"] in graphs.index.manifests:
            graphs.inspected_threads[thread_id] = graphs.list_manifest_entries(
                fields["checkpoint_id"]
            )


def _watch_history(get_history: Method) -> Method:
    @functools.wraps(get_history)
    def read_states(graph: Any, *arguments: Any, **options: Any) -> Iterator[Any]:
        for state in get_history(graph, *arguments, **options):
            run_saver_calls(
                graph.checkpointer, _inspect_state(graph.checkpointer, state.config, state.metadata)
            )
            yield state

    return read_states


def _watch_async_history(aget_history: Method) -> Method:
    @functools.wraps(aget_history)
    async def read_states(graph: Any, *arguments: Any, **options: Any) -> AsyncIterator[Any]:
        async for state in aget_history(graph, *arguments, **options):
            await arun_saver_calls(
                graph.checkpointer, _inspect_state(graph.checkpointer, state.config, state.metadata)
            )
            yield state

    return read_states


@contextlib.contextmanager
def _enter_read() -> Iterator[bool]:
    """Yields false within another read, because a checkpointer that delegates may hold a lock."""
    token = _is_reading.set(True)
    try:
        yield token.old_value is not True
    finally:
        _is_reading.reset(token)


def _watch_get_tuple(get_tuple: Method) -> Method:
    @functools.wraps(get_tuple)
    def read_checkpoint(saver: Any, *arguments: Any, **options: Any) -> Any:
        with _enter_read() as is_direct:
            saved = get_tuple(saver, *arguments, **options)
            if is_direct and saved is not None and find_output() is not None:
                run_saver_calls(saver, _inspect_state(saver, saved.config, saved.metadata))
            return saved

    return read_checkpoint


def _watch_aget_tuple(aget_tuple: Method) -> Method:
    @functools.wraps(aget_tuple)
    async def read_checkpoint(saver: Any, *arguments: Any, **options: Any) -> Any:
        with _enter_read() as is_direct:
            saved = await aget_tuple(saver, *arguments, **options)
            if is_direct and saved is not None and find_output() is not None:
                await arun_saver_calls(saver, _inspect_state(saver, saved.config, saved.metadata))
            return saved

    return read_checkpoint


def _watch_saver_class(saver_class: type[object]) -> None:
    for name, wrap in (("get_tuple", _watch_get_tuple), ("aget_tuple", _watch_aget_tuple)):
        if inspect.isfunction(method := vars(saver_class).get(name)):
            setattr(saver_class, name, wrap(method))
    for subclass in saver_class.__subclasses__():
        _watch_saver_class(subclass)


def watch_savers() -> None:
    """Each checkpointer implements `get_tuple` itself, and `get` and `get_state` call it."""

    def initialize_subclass(saver_class: Any, /, **options: Any) -> None:
        super(BaseCheckpointSaver, saver_class).__init_subclass__(**options)
        _watch_saver_class(saver_class)

    _watch_saver_class(BaseCheckpointSaver)
    BaseCheckpointSaver.__init_subclass__ = classmethod(initialize_subclass)  # type: ignore[assignment]


STATE_WRAPPERS: list[tuple[object, str, Callable[[Method], Method]]] = [
    (Pregel, "get_state_history", _watch_history),
    (Pregel, "aget_state_history", _watch_async_history),
]
