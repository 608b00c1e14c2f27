"""Subclasses of LangGraph's loops, which report their steps and saves to a `GraphRun`."""

import asyncio
import functools
import threading
from typing import Any

from langchain_core.tracers.log_stream import LogStreamCallbackHandler
from langgraph.checkpoint.base import CheckpointTuple
from langgraph.pregel._loop import AsyncPregelLoop, PregelLoop, SyncPregelLoop
from langgraph.pregel._messages import StreamMessagesHandler
from langgraph.types import Command

from ._cache import FilteredCache
from ._graph_run import CONTROL_CHANNELS, GraphRun
from ._journal import MARKER_CHANNEL, SaverCalls, arun_saver_calls, run_saver_calls
from ._scopes import enter_savepoint

LOOP_METHODS = ("_first", "_emit", "_put_checkpoint", "tick", "put_writes", "output_writes")


class _WatchedLoop(PregelLoop):
    def __init__(self, run: GraphRun, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._run = run
        self._first_options: dict[str, Any] = {}
        self._is_starting = self._is_superseded = False
        # LangGraph requests a save before it emits the items that the save depends on.
        self._save_lock = threading.RLock()
        if self.cache is not None:
            self.cache = run.cache = FilteredCache(self.cache, run)
        if run.queue is not None:
            run.queue.modes = options["stream"].modes
        self._install_handler()
        thread_id = self.checkpoint_config["configurable"].get("thread_id")
        run.start_graph(self.checkpointer, thread_id, self.checkpoint_ns)

    def _install_handler(self) -> None:
        """The handler must see each call and token before the handlers that stream it."""
        assert self.manager is not None
        handler, handlers = self._run.graphs.calls, self.manager.inheritable_handlers
        self.manager.inheritable_handlers = [
            handler,
            *(item for item in handlers if item is not handler),
        ]
        if (queue := self._run.queue) is not None and "messages" in queue.modes:
            # The earlier ones belong to the graphs around this one.
            *_, own_handler = (item for item in handlers if isinstance(item, StreamMessagesHandler))
            queue.message_ids.update(own_handler.seen)
            own_handler.seen = queue.message_ids  # type: ignore[assignment]
        if any(isinstance(item, LogStreamCallbackHandler) for item in handlers):
            refuse_writes(self._run.graphs.output, 'with version="v1" or astream_log')

    def _first(self, **options: Any) -> Any:
        """It applies the input, which `_start_graph` does once the journal is loaded."""
        self._first_options = options

    def _load_journal(self) -> SaverCalls:
        if self._run.journal is not None and self._has_persisted_parent:
            fields = (
                self.checkpoint,
                self.checkpoint_metadata,
                None,
                self.checkpoint_pending_writes,
            )
            has_input = self.input is not None and not isinstance(self.input, Command)
            yield from self._run.load_checkpoint(
                CheckpointTuple(self.checkpoint_config, *fields), has_input
            )

    def _start_graph(self) -> None:
        self._is_starting = True
        self._is_superseded = self._run.graphs.owner.supersedes(
            self.checkpoint_metadata, includes_later=True
        )
        self.updated_channels = super()._first(**self._first_options)
        self._is_starting = False

    def _emit(self, mode: Any, values: Any, *arguments: Any, **options: Any) -> None:
        """At its start, LangGraph emits values if and only if it resumes."""
        if not self._is_starting or mode != "values":
            return super()._emit(mode, values, *arguments, **options)
        if self._is_superseded:
            self._run.graphs.fail_reset(self._run.address[0])
        scope = self._run.resume_graph(
            is_at_input=self.checkpoint_metadata.get("source") == "input",
            has_update=isinstance(self.input, Command) and self.input.update is not None,
        )
        with enter_savepoint(scope):
            return super()._emit(mode, values, *arguments, **options)

    def _put_checkpoint(self, metadata: Any) -> None:
        """With the durability `exit`, LangGraph passes the last metadata again for the only save."""
        if metadata is self.checkpoint_metadata:
            return super()._put_checkpoint(metadata)
        if metadata["source"] == "input":
            self._run.accept_input()
        # LangGraph reports no skipped error handler.
        for task in self.tasks.values() if metadata["source"] == "loop" else ():
            self._run.replay_task(task.id, task.writes, self._run.scope)
        with self._save_lock:
            super()._put_checkpoint(metadata)
            return self._run.end_step(self.checkpoint["id"], metadata["source"])

    def tick(self) -> bool:
        try:
            return super().tick()
        finally:
            self._run.withdraw_discarded_output()

    def output_writes(self, task_id: str, writes: Any, *, cached: bool = False) -> None:
        """LangGraph passes `cached` for each task of a step that it skips."""
        if not cached or not self._run.replay_task(task_id, writes, self._run.scope):
            super().output_writes(task_id, writes, cached=cached)

    def put_writes(self, task_id: str, writes: Any, **options: Any) -> None:
        # A canceled try may lack its last items, so a resume must run it again.
        if any(isinstance(value, asyncio.CancelledError) for _, value in writes):
            writes = [write for write in writes if write[0] in CONTROL_CHANNELS]
        with (
            self._save_lock,
            self._run.record_result(task_id, writes) as scope,
            enter_savepoint(scope),
        ):
            super().put_writes(task_id, writes, **options)

    def _replay_call(self, task: Any) -> Any:
        if task is not None and task.writes:
            self._run.replay_task(task.id, task.writes, self._run.graphs.output.find_savepoint())
        return task

    def _add_owner(self, arguments: tuple[Any, ...]) -> tuple[Any, ...]:
        *leading, metadata, versions = arguments
        has_output = self._run.journal is not None and self._run.journal.is_required
        return (
            (*leading, {**metadata, **self._run.graphs.owner.metadata}, versions)
            if has_output
            else arguments
        )

    def _add_marker(self, task_id: str, writes: Any) -> Any:
        marker = self._run.markers.get(task_id)
        return writes if marker is None else [*writes, (MARKER_CHANNEL, marker)]


class WatchedSyncLoop(_WatchedLoop, SyncPregelLoop):
    def __enter__(self) -> Any:
        if self._run.journal is not None:
            self.checkpointer_put_writes = functools.partial(
                self._save_writes, self.checkpointer_put_writes
            )
            self._checkpointer_put_after_previous = functools.partial(
                self._save_checkpoint, self._checkpointer_put_after_previous
            )
        super().__enter__()
        run_saver_calls(self.checkpointer, self._load_journal())
        self._start_graph()
        return self

    def accept_push(self, *arguments: Any, **options: Any) -> Any:
        return self._replay_call(super().accept_push(*arguments, **options))

    def _save_writes(
        self, save: Any, config: Any, writes: Any, task_id: str, *arguments: Any
    ) -> None:
        self._save_journal()
        save(config, self._add_marker(task_id, writes), task_id, *arguments)

    def _save_checkpoint(self, save: Any, *arguments: Any) -> None:
        self._save_journal()
        save(*self._add_owner(arguments))

    def _save_journal(self) -> None:
        with self._save_lock:
            assert self._run.journal is not None
        self._run.journal.save_rows()


class WatchedAsyncLoop(_WatchedLoop, AsyncPregelLoop):
    async def __aenter__(self) -> Any:
        if self._run.journal is not None:
            self.checkpointer_put_writes = functools.partial(
                self._save_writes, self.checkpointer_put_writes
            )
            self._checkpointer_put_after_previous = functools.partial(
                self._save_checkpoint, self._checkpointer_put_after_previous
            )
        await super().__aenter__()
        await arun_saver_calls(self.checkpointer, self._load_journal())
        self._start_graph()
        return self

    async def aaccept_push(self, *arguments: Any, **options: Any) -> Any:
        return self._replay_call(await super().aaccept_push(*arguments, **options))

    async def _save_writes(
        self, save: Any, config: Any, writes: Any, task_id: str, *arguments: Any
    ) -> None:
        await self._save_journal()
        await save(config, self._add_marker(task_id, writes), task_id, *arguments)

    async def _save_checkpoint(self, save: Any, *arguments: Any) -> None:
        await self._save_journal()
        await save(*self._add_owner(arguments))

    async def _save_journal(self) -> None:
        # From Python 3.12, the task of a save starts within the call that requests it.
        await asyncio.sleep(0)
        assert self._run.journal is not None
        await self._run.journal.asave_rows()


def refuse_writes(output: Any, form: str) -> None:
    output.refusal = (
        f"cannot write after a graph has streamed events {form}, because the output of its "
        'retried nodes would stay; use astream, or version="v2"'
    )
