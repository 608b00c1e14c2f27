"""Notes the states that an activity reads, because it may return one without the graph's output."""

import functools
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.pregel import Pregel

from .._activity_output import find_output
from ._attempt_graphs import get_graphs
from ._journal import SaverCalls, arun_saver_calls, run_saver_calls

Method = Callable[..., Any]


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


def _watch_get_state(get_state: Method) -> Method:
    @functools.wraps(get_state)
    def read_state(graph: Any, *arguments: Any, **options: Any) -> Any:
        state = get_state(graph, *arguments, **options)
        run_saver_calls(
            graph.checkpointer, _inspect_state(graph.checkpointer, state.config, state.metadata)
        )
        return state

    return read_state


def _watch_aget_state(aget_state: Method) -> Method:
    @functools.wraps(aget_state)
    async def read_state(graph: Any, *arguments: Any, **options: Any) -> Any:
        state = await aget_state(graph, *arguments, **options)
        await arun_saver_calls(
            graph.checkpointer, _inspect_state(graph.checkpointer, state.config, state.metadata)
        )
        return state

    return read_state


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


def _watch_get(get: Method) -> Method:
    @functools.wraps(get)
    def read_checkpoint(saver: Any, config: Any) -> Any:
        if find_output() is None or (saved := saver.get_tuple(config)) is None:
            return get(saver, config)
        run_saver_calls(saver, _inspect_state(saver, saved.config, saved.metadata))
        return saved.checkpoint

    return read_checkpoint


def _watch_aget(aget: Method) -> Method:
    @functools.wraps(aget)
    async def read_checkpoint(saver: Any, config: Any) -> Any:
        if find_output() is None or (saved := await saver.aget_tuple(config)) is None:
            return await aget(saver, config)
        await arun_saver_calls(saver, _inspect_state(saver, saved.config, saved.metadata))
        return saved.checkpoint

    return read_checkpoint


STATE_WRAPPERS: list[tuple[object, str, Callable[[Method], Method]]] = [
    (Pregel, "get_state", _watch_get_state),
    (Pregel, "aget_state", _watch_aget_state),
    (Pregel, "get_state_history", _watch_history),
    (Pregel, "aget_state_history", _watch_async_history),
    (BaseCheckpointSaver, "get", _watch_get),
    (BaseCheckpointSaver, "aget", _watch_aget),
]
