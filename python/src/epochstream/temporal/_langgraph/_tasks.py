"""A graph's tasks, and the stream items for which the graph's caller may write."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any
from uuid import uuid4

from langgraph.checkpoint.base import BaseCheckpointSaver

from ..._savepoint_tree import SavepointNode
from .._activity_output import ActivityOutput, create_usage_error, current_savepoint
from ._delivered_items import DeliveredItems
from ._task_log import Change, Key, TaskLog, TaskOutput

current_task: ContextVar["Task | None"] = ContextVar("epochstream_task", default=None)


@dataclass
class AttemptGraphs:
    """What the graphs of one activity attempt share."""

    lock: threading.RLock = field(default_factory=threading.RLock)
    logs: dict[tuple[int, object], TaskLog] = field(default_factory=dict)
    tasks_by_run_id: dict[str, "Task"] = field(default_factory=dict)
    failed_runs: list[tuple[tuple[object, object], object, SavepointNode]] = field(
        default_factory=list
    )
    """Each with its graph and input, and its thread."""
    model_savepoints: dict[str, SavepointNode] = field(default_factory=dict)
    """By the run id of each model call."""
    token_savepoints: dict[int, tuple[object, SavepointNode]] = field(default_factory=dict)
    """By the `id` of each message chunk, which the value keeps alive."""
    abandoned_savepoints: set[SavepointNode] = field(default_factory=set)
    """Of the items at which a loop was left."""
    delivered_items: DeliveredItems = field(default_factory=DeliveredItems)
    restored_outputs: list[TaskOutput] = field(default_factory=list)

    def describe_restored_batch(self) -> str | None:
        """Returns the error message for a restored batch with the text of a failed try."""
        tasks = self.tasks_by_run_id.values()
        for output in self.restored_outputs:
            if output.refusal is not None:
                return output.refusal
            if any(task.output.task_id in output.batched_task_ids for task in tasks):
                return (
                    "a restored record that combines a graph's items has the text of a failed "
                    "try; write each item by itself, or write the graph's result"
                )
        return None

    def check_restored_outputs(self) -> None:
        """Runs at the activity's return, because a node could catch or retry an earlier error."""
        if (message := self.describe_restored_batch()) is not None:
            raise create_usage_error(message)

    def select_savepoint(
        self, record: object, caller_savepoint: SavepointNode | None
    ) -> SavepointNode | None:
        if current_task.get() is None:
            self.delivered_items.end_batch(record)
        return self.delivered_items.select_savepoint(record, caller_savepoint)


_creation_lock = threading.Lock()


def get_graphs(output: ActivityOutput[Any]) -> AttemptGraphs:
    with _creation_lock:
        if not isinstance(graphs := output.framework_state, AttemptGraphs):
            graphs = output.framework_state = AttemptGraphs()
            output.select_savepoint = graphs.select_savepoint
            output.return_checks.append(graphs.check_restored_outputs)
            output.return_checks.append(
                lambda: graphs.delivered_items.check_records(output, bool(graphs.logs))
            )
        return graphs


@dataclass(eq=False)
class Task:
    """One try of a node or of a functional task, or its restored output."""

    log: TaskLog
    key: Key
    output: TaskOutput
    savepoint: SavepointNode
    parent: "Task | None"
    queues: list["ItemQueue"]
    """The queues that its items can reach."""
    has_result: bool = False
    graph_count: int = 0

    def store(self, activity_output: ActivityOutput[Any]) -> list[Change]:
        """Stores the records, and the items that have yet to become records."""
        saver = self.log.saver
        if saver is None or self.savepoint.is_rolled_back:
            return []
        unread_items, partial_savepoints = [], []
        written_item_ids = dict.fromkeys(self.output.written_item_ids)
        for index, queue in enumerate(self.queues):
            for item in (*queue.buffered_items, *queue.unwritten_items, *queue.items):
                if self._contains_savepoint(item.batch_savepoint):
                    if not self._contains_savepoint(item.source):
                        written_item_ids[item.id] = None
                elif self._contains_savepoint(item.source):
                    type_name, data = _serialize_item(saver, item.value)
                    # A loop that never writes may well receive objects that have no serialization.
                    if type_name is not None or not item.is_handled:
                        partial_savepoints += [item.savepoint] if item.savepoint else []
                        unread_items.append([index, type_name, data, item.id])
        records = activity_output.list_records(self.savepoint, partial_savepoints)
        self.output.written_item_ids = list(written_item_ids)
        graphs = get_graphs(activity_output)
        batched_task_ids = graphs.delivered_items.collect_batched_task_ids(self.savepoint)
        self.output.batched_task_ids = sorted(batched_task_ids.union(self.output.batched_task_ids))
        refusal = graphs.describe_restored_batch() or graphs.delivered_items.describe_mixed_batch()
        return self.log.store_output(
            self.key, self.output, records, unread_items, not self.has_result, refusal
        )

    def _contains_savepoint(self, node: SavepointNode | None) -> bool:
        return node is not None and node.is_within(self.savepoint) and not node.is_rolled_back

    def has_unread_items(self) -> bool:
        sources = (item.source for queue in self.queues for item in queue.items)
        return any(source and source.is_within(self.savepoint) for source in sources)

    def restore(self, activity_output: ActivityOutput[Any]) -> list[Change]:
        self.has_result = True
        get_graphs(activity_output).restored_outputs.append(self.output)
        for record in self.output.records:
            activity_output.append_record(record, self.savepoint)
        written_item_ids = self.log.collect_written_item_ids() if self.output.unread_items else ()
        for index, type_name, data, item_id in self.output.unread_items:
            if item_id in written_item_ids:
                continue
            if type_name is None or self.log.saver is None:
                raise RuntimeError(f"cannot restore the graph's output: {data}")
            self.queues[index].put_item(self.log.saver.serde.loads_typed((type_name, data)), self)
        output = self.output
        return self.log.store_output(self.key, output, output.records, output.unread_items, False)


@dataclass(eq=False)
class StreamItem:
    value: Any
    task: Task | None
    source: SavepointNode | None
    """The savepoint that emitted it, within `task`."""
    payload: object
    """The custom item or the model's message within `value`, if it has one."""
    is_handled: bool = False
    savepoint: SavepointNode | None = None
    """Holds what the caller writes for it."""
    batch_savepoint: SavepointNode | None = None
    """If the loop wrote nothing for it, the savepoint of the next item for which it did."""
    id: str = field(default_factory=lambda: uuid4().hex)
    deferred_actions: list[Callable[[], object]] = field(default_factory=list)


class ItemQueue:
    """The items that a graph's caller has yet to handle, including the one in progress."""

    def __init__(self, output: ActivityOutput[Any]) -> None:
        self.items: deque[StreamItem] = deque()
        self.unwritten_items: list[StreamItem] = []
        """The items handled since the loop's body last wrote. It may have collected them."""
        self.buffered_items: list[StreamItem] = []
        """Earlier such items, whose `batch_savepoint` has another source and can fail alone."""
        self.put_item: Callable[[Any, Task], object] = self.add_item
        """Hands a restored item to the caller."""
        self.call_after_puts: Callable[[Callable[[], object]], object] = lambda action: action()
        self.lock = get_graphs(output).lock
        self._output = output
        self._is_outermost = current_task.get() is None
        self._unended_savepoint: SavepointNode | None = None
        self._runner: object = None
        output.return_checks.append(self._check_last_item)

    def add_item(
        self,
        value: Any,
        task: Task | None,
        source: SavepointNode | None = None,
        payload: object = None,
    ) -> None:
        if task is None or source is None or not source.is_within(task.savepoint):
            source = task.savepoint if task else None
        if task is not None:
            task.output.has_items = True
        with self.lock:
            self.items.append(StreamItem(value, task, source, payload))

    def skip_to_item(self, value: Any) -> None:
        """LangGraph does not yield every item that it takes from its queue."""
        with self.lock:
            while self.items[0].value is not value:
                self._remove_item()

    def try_defer(self, task: Task, action: Callable[[], object]) -> bool:
        """Runs `action` after the last unread item of `task`, or returns False if it has none."""
        item = next((item for item in reversed(self.items) if item.task is task), None)
        if item is not None:
            item.deferred_actions.append(action)
        return item is not None

    def _remove_item(self) -> StreamItem:
        item = self.items.popleft()
        for action in item.deferred_actions:
            action()
        return item

    def start_item(self) -> Any:
        """Makes the calling context's writes belong to the first item, and returns its value."""
        item = self.items[0]
        caller_savepoint = self._output.find_savepoint()
        item.savepoint = self._output.create_lenient_savepoint(item.source or caller_savepoint)
        item.savepoint.successor = caller_savepoint
        current_savepoint.set(item.savepoint)
        if self._is_outermost and item.task is not None and item.payload is not None:
            delivered_items = get_graphs(self._output).delivered_items
            delivered_items.add_item(item.payload, item.task.output.task_id, item.savepoint)
        self._unended_savepoint, self._runner = item.savepoint, _get_runner()
        return item.value

    def leave_loop(self) -> None:
        # Another runner is the finalizer of a generator around the loop, which comes too late.
        if self._runner is _get_runner():
            self._unended_savepoint = None
        self.abandon_item()

    def _check_last_item(self) -> None:
        savepoint = self._unended_savepoint
        if savepoint is not None and savepoint.has_writes and savepoint.is_rolled_back:
            raise RuntimeError(
                "the activity stopped reading a graph at an item of a node that failed, and it is "
                "unknown which later writes belong to that item; read with a plain loop, and "
                "close any generator around it with contextlib.aclosing"
            )

    def abandon_item(self) -> None:
        """The caller has left its loop, so its later writes have nothing to do with the item."""
        if self.items and (savepoint := self.items[0].savepoint) is not None:
            savepoint.has_expired = True
            get_graphs(self._output).abandoned_savepoints.add(savepoint)

    def end_item(self) -> list[tuple[TaskLog, list[Change]]]:
        """Once the caller has handled all items of a finished task, its records replace them."""
        with self.lock:
            item = self._remove_item()
            self._unended_savepoint = None
            assert item.savepoint is not None
            item.savepoint.has_expired = item.is_handled = True
            if item.savepoint.has_writes:
                # That record may hold earlier items too. A resume yields them only if it is lost.
                for unwritten in self.unwritten_items:
                    unwritten.batch_savepoint = item.savepoint
                    if unwritten.source is not item.source:
                        self.buffered_items.append(unwritten)
                self.unwritten_items.clear()
            elif self._is_outermost and item.payload is not None:
                self.unwritten_items.append(item)
            task, saves = item.task, []
            if task is None or not task.has_result or any(it.task is task for it in self.items):
                return []
            while task is not None and task.has_result:
                saves.append((task.log, task.store(self._output)))
                task = task.parent
            return saves


def _get_runner() -> object:
    try:
        return asyncio.current_task()
    except RuntimeError:
        return threading.current_thread()


def _serialize_item(saver: BaseCheckpointSaver[Any], value: Any) -> tuple[str | None, object]:
    """A failure matters only to a resume that needs the item, so it is raised then."""
    try:
        return saver.serde.dumps_typed(value)
    except Exception as error:  # noqa: BLE001 - The serializer is the application's.
        return None, f"the checkpointer could not serialize an unread stream item: {error}"
