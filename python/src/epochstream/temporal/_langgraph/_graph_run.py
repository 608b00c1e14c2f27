"""Follows one call of a graph. It journals what each save depends on, and replays it at a resume."""

import asyncio
import contextlib
import functools
import operator
from collections.abc import Iterable, Iterator
from typing import Any

from langgraph.errors import GraphBubbleUp

from ..._savepoint_tree import SavepointNode
from ._attempt_graphs import AttemptGraphs
from ._entries import INTERRUPT_MODE, ITEMS, RECORDS, Entry, decode_item
from ._item_queue import ItemQueue
from ._journal import MARKER_CHANNEL, Journal, SaverCalls
from ._scopes import Emission, Scope, current_event_queue, find_scope, is_failure

# The pending writes of a task without a result. Any other one makes a resume skip the task.
CONTROL_CHANNELS = ("__error__", "__error_source_node__", "__interrupt__", "__resume__")


class GraphRun:
    def __init__(
        self, graphs: AttemptGraphs, graph: object, graph_input: object, *, has_loop: bool
    ) -> None:
        graphs.output.retain_records()
        self.graphs, self._output, self._index = graphs, graphs.output, graphs.index
        self._call = (graph, graph_input)
        savepoint = self._output.find_savepoint()
        self.caller = find_scope(savepoint)
        self.depth: int = self.caller.run.depth + 1 if self.caller else 1
        self.scope = self._create_scope(savepoint)
        self.queue = ItemQueue(graphs, ITEMS) if has_loop else None
        outer_queues = self.caller.run.queues if self.caller else ()
        queues = dict.fromkeys([self.queue, *outer_queues, current_event_queue.get()])
        self.queues: list[ItemQueue] = [queue for queue in queues if queue is not None]
        """Those that its items and events can reach."""
        self.address: tuple[str | None, tuple[str, ...] | None] = (None, None)
        """The thread and the namespace of its checkpoints."""
        self.journal: Journal | None = None
        self.cache: Any = None
        self.tries: dict[str, Scope] = {}
        """The last try of each task."""
        self.markers: dict[str, str] = {}
        """By task id, the value to save with the task's result."""
        self._replayed_task_ids: set[str] = set()
        self._manifest_id: str | None = None
        self._step_start_index = 0
        self._previous_run: GraphRun | None = None
        """The run that this one continues, until it is known what this one keeps of its output."""

    def _create_scope(self, parent: SavepointNode | None, task: Any = None) -> Scope:
        with self._output.lock:
            scope = Scope(self, parent, task)
            if scope.outer_scope is not None:
                scope.outer_scope.operations.append(scope)
            return scope

    def _roll_back(self, savepoint: SavepointNode) -> None:
        self._output.close_savepoint(savepoint, roll_back=True)

    def find_journal(self, loop_depth: int = 0) -> Journal | None:
        """Searches the graphs whose resume can replay an item to a loop at `loop_depth`."""
        if self.journal is None and self.caller and self.caller.run.depth > loop_depth:
            return self.caller.run.find_journal(loop_depth)
        return self.journal

    def is_settled(self) -> bool:
        own_queues = (queue for queue in self.queues if queue.scope is self.caller)
        return self.scope.has_ended and all(queue.is_closed for queue in own_queues)

    def start_graph(self, saver: Any, thread_id: str | None, namespace: tuple[str, ...]) -> None:
        self.address = (thread_id, namespace)
        # A resume emits the events of the graph's own start again.
        self.scope.emissions.clear()
        with self._output.lock:
            for run in self.graphs.runs if saver else ():
                if run.address == self.address and run.caller is self.caller:
                    self._previous_run = run
            self.graphs.runs.append(self)
        if self._previous_run and self.caller and self._previous_run.scope.is_canceled():
            self._roll_back(self._previous_run.scope)
        if saver:
            self.journal = self.graphs.get_journal(saver, str(thread_id))
            self.journal.is_required |= any("values" in queue.modes for queue in self.queues)

    def load_checkpoint(self, saved: Any, has_input: bool) -> SaverCalls:
        """Loads what led to the checkpoint `saved`, which LangGraph has just read."""
        assert self.journal is not None
        self._manifest_id = checkpoint_id = saved.checkpoint["id"]
        may_resume = self.graphs.is_retry or not has_input
        yield from self.journal.load_rows(checkpoint_id, saved.pending_writes, may_resume)
        is_update = saved.metadata.get("source") in ("update", "fork")
        if is_update and self._index.manifests and checkpoint_id not in self._index.manifests:
            yield from self.journal.link_updates(saved.config)
        if self.journal.legacy_log and checkpoint_id not in self._index.manifests:
            entries = self.journal.legacy_log.list_step_entries(self, saved.metadata["step"] + 1)
            self.journal.add_manifest(checkpoint_id, None, entries)

    def _list_checkpoint_entries(self) -> list[Entry]:
        if self._manifest_id not in self._index.manifests:
            return []
        return self.graphs.list_manifest_entries(self._manifest_id)

    def accept_input(self) -> None:
        """New input restores nothing, so the graph keeps only what this attempt shows."""
        with self._output.lock:
            # A new run with the input of a failed one is its retry, as by `with_retry`.
            for run in self.graphs.runs:
                is_same_call = all(map(operator.is_, run._call, self._call))
                if (
                    is_same_call
                    and run.address[0] == self.address[0]
                    and is_failure(run.scope.error)
                ):
                    self._roll_back(run.scope)
            entries = self._list_checkpoint_entries() if self.caller is None else []
            if self._previous_run is not None:
                entries += self._previous_run.scope.list_entries()
            for entry in dict.fromkeys(entries):
                self.scope.emissions += entry.list_visible_emissions()
            self._manifest_id = self._previous_run = None

    def resume_graph(self, *, is_at_input: bool, has_update: bool) -> Scope:
        """Replays the checkpoint's output. Returns the scope for the values that LangGraph emits."""
        with self._output.lock:
            replayed = self._replay_entries(self._list_checkpoint_entries(), self.scope)
            self._step_start_index = len(self.scope.emissions)
            scope = self._create_scope(self.scope)
            manifest = self._index.manifests.get(self._manifest_id or "")
            if manifest is not None and manifest.covers_values and not has_update:
                # A loop without a replayed item may need the state, but its records would repeat.
                self._roll_back(scope)
                scope.muted_queues = (
                    self.queues
                    if is_at_input
                    else [
                        item.queue
                        for item in replayed
                        if item.queue
                        and item.entry
                        and item.entry.mode == "values"
                        and item.stored_records is None
                    ]
                )
            return scope

    def withdraw_discarded_output(self) -> None:
        """Runs once a resumed graph has skipped the finished tasks of its first step."""
        previous_run, self._previous_run = self._previous_run, None
        if previous_run is not None:
            with self._output.lock:
                kept_emissions = set(self.scope.emissions)
                for emission in previous_run.scope.emissions:
                    if emission.entry is None or emission in kept_emissions:
                        continue
                    if emission.entry.mode == INTERRUPT_MODE and emission.entry.depth < self.depth:
                        self.scope.add_emission(emission)
                    else:
                        emission.discard_depth = self.depth
                        self._roll_back(emission)

    def end_step(self, checkpoint_id: str, source: str) -> None:
        """Runs before LangGraph saves the checkpoint."""
        if self.journal is None:
            return
        with self._output.lock:
            parent = self._index.manifests.get(self._manifest_id or "")
            covers_values = source != "fork" or (parent is not None and parent.covers_values)
            entries = self.scope.list_entries(self._step_start_index)
            self.journal.add_manifest(
                checkpoint_id, self._manifest_id, entries, covers_values=covers_values
            )
            self._manifest_id, self._step_start_index = checkpoint_id, len(self.scope.emissions)

    def replay_task(
        self, task_id: str, writes: Iterable[Any], parent: SavepointNode | None
    ) -> bool:
        """Restores a task that LangGraph skips. Returns whether its result's items are included."""
        if self.journal is None or task_id in self.tries or task_id in self._replayed_task_ids:
            return False
        self._replayed_task_ids.add(task_id)
        # The checkpointer keeps the writes of the first attempt that saves the result.
        marker = next(
            (value for channel, value in writes if channel == MARKER_CHANNEL and value), None
        )
        with self._output.lock:
            if (manifest_id := self.graphs.parse_marker(marker)) is not None:
                entries = self.graphs.list_manifest_entries(manifest_id)
            elif marker is None and self.journal.legacy_log is not None:
                entries = self.journal.legacy_log.list_task_entries(self, task_id)
            else:
                return False
            self._replay_entries(entries, self._create_scope(parent), task_id)
        return manifest_id is not None

    def _replay_entries(
        self, entries: list[Entry], scope: Scope, task_id: str = "replay"
    ) -> list[Emission]:
        """Delivers the entries that this attempt does not show, and returns their emissions."""
        replay, replayed = self.graphs.replay, []
        queues = {(queue.kind, queue.depth): queue for queue in self.queues}
        replayed_channels = set()
        for entry in entries:
            channel = (entry.kind, entry.depth)
            queue = queues.get(channel)
            if visible := next(iter(entry.list_visible_emissions()), None):
                # To keep the order, it follows a replayed entry, unless a heartbeat has restored it.
                if channel not in replayed_channels or visible.parent is None:
                    # The try that has emitted it lists it, and may not be this graph's caller.
                    scope.add_emission(visible, 1 if visible.parent is None else self.depth)
                    if queue is not None and entry.mode == "messages":
                        queue.message_ids.add_emission(visible)
                    continue
                self._roll_back(visible)
            replayed_channels.add(channel)
            queue = queue if queue is not None and entry.mode in queue.modes else None
            emission = Emission(scope, entry, queue)
            emission.task_id = task_id
            emission.stored_records = self._select_stored_records(entry, queue)
            scope.add_emission(emission)
            replayed.append(emission)
            if queue is None:
                replay.add_record(functools.partial(self.graphs.append_stored_records, emission))
                continue
            assert self.journal is not None
            is_delivered = emission.stored_records is None
            value = decode_item(self.journal.saver.serde, entry) if is_delivered else None
            replay.add_item(emission, functools.partial(queue.add_item, emission, value))
        replay.run_actions()
        return replayed

    def _select_stored_records(self, entry: Entry, queue: ItemQueue | None) -> list[bytes] | None:
        """Returns the records that replace the entry, or None if `queue` can deliver it."""
        if entry.kind == RECORDS:
            return [entry.data]
        records = self._index.loop_records.get(entry.id)
        # A loop may have collected an item for which it wrote nothing.
        if queue is not None and (entry.is_exact or (not records and entry.type_name)):
            return None
        if records is None and queue is not None:
            self.graphs.fail_restore(
                f"the checkpointer could not serialize an unread stream item: {entry.data.decode()}"
            )
        if records is None and entry.depth == 0 and any(self._index.loop_records.values()):
            self.graphs.fail_restore(
                f"an earlier attempt had not handled all its {entry.mode or entry.kind} items, "
                "which this attempt does not read; resume the graph with the same loop"
            )
        return records or []

    @contextlib.contextmanager
    def run_try(self, task: Any, parent: SavepointNode | None) -> Iterator[Scope]:
        if self.journal is not None and self.journal.legacy_log is not None:
            self.journal.legacy_log.check_task(task.id)
        # A try that has timed out may still run.
        if (previous_try := self.tries.get(task.id)) is not None:
            self._roll_back(previous_try)
        scope = self.tries[task.id] = self._create_scope(parent, task)
        try:
            yield scope
        except BaseException as error:
            self._end_try(scope, error)
            raise
        self._end_try(scope, None)

    def _end_try(self, scope: Scope, error: BaseException | None) -> None:
        scope.end_operation(error)
        if is_failure(error):
            self._roll_back(scope)
        elif error is None or isinstance(error, GraphBubbleUp):
            # The try has outlived these cancellations, so none of them stopped the activity.
            for operation in list(scope.operations):
                if operation.is_canceled():
                    self._roll_back(operation)
            try:
                self._check_try(scope)
            except RuntimeError:
                self._roll_back(scope)
                scope.task.writes.clear()
                raise

    def _check_try(self, scope: Scope) -> None:
        """Raises an error if the try's records may be wrong, before its result is saved."""
        for queue in [queue for queue in self.graphs.queues if queue.scope is scope]:
            queue.check_last_item()
        for operation in scope.operations:
            if operation.is_rolled_back and not all(
                item.is_rolled_back for item in operation.stray_savepoints
            ):
                raise RuntimeError(
                    f"the node {scope.task.name} has written while it read a failed model call in "
                    "separate tasks, as with wait_for(anext(...)), so the call's tokens cannot be "
                    "withdrawn; put that loop in a savepoint, or use asyncio.timeout"
                )

    @contextlib.contextmanager
    def record_result(self, task_id: str, writes: Any) -> Iterator[Scope]:
        """Yields the scope for the items that LangGraph emits for a task's `writes`."""
        last_try = self.tries.get(task_id)
        scope = self._create_scope(last_try.parent if last_try else self.scope)
        has_result = any(channel not in CONTROL_CHANNELS for channel, _ in writes)
        if last_try and any(
            channel == "__error__" and is_failure(value) for channel, value in writes
        ):
            self._roll_back(last_try)
        yield scope
        scope.end_operation(None)
        if self.journal is not None and has_result:
            with self._output.lock:
                entries = (last_try.list_entries() if last_try else []) + scope.list_entries()
                if entries or (last_try and self.journal.legacy_log):
                    self.journal.is_required = True
                    self.journal.add_manifest(manifest_id := self.graphs.create_id(), None, entries)
                    self.markers[task_id] = self.graphs.format_marker(manifest_id)

    def check_entries(self) -> None:
        """Raises an error unless the attempt shows each entry of the last checkpoint once."""
        if self.scope.is_rolled_back or not self.scope.has_ended or self.scope.error is not None:
            return
        with self._output.lock:
            for entry in self._list_checkpoint_entries():
                count = len(entry.list_visible_emissions())
                if count > 1 or (count == 0 and not self._is_unread(entry)):
                    self.graphs.fail_restore(f"entry {entry.id} occurs {count} times, expected 1")

    def _is_unread(self, entry: Entry) -> bool:
        """Whether the entry's loop has been left while the graph kept running."""
        queues = (
            queue for queue in self.queues if (queue.kind, queue.depth) == (entry.kind, entry.depth)
        )
        return any(queue.is_closed and not queue.is_exhausted for queue in queues)

    def end_graph(self, error: BaseException | None) -> None:
        """A caller that stops the graph keeps the partial output, unless that caller is a try."""
        self.scope.end_operation(error)
        if self.queue is not None:
            self.queue.is_exhausted = error is None
            self.queue.close_queue()
        # A finalizer may be the caller, and must take no lock.
        if isinstance(error, asyncio.CancelledError | GeneratorExit):
            return
        with self._output.lock:
            self.graphs.replay.run_actions()
            for last_try in list(self.tries.values()):
                if not last_try.has_ended or last_try.is_canceled():
                    self._roll_back(last_try)
            if self.caller is not None and is_failure(error):
                self._roll_back(self.scope)
        if self.caller is not None:
            self.check_entries()
