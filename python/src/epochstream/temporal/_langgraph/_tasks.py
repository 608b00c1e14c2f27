"""A graph's tasks, and the stream items for which the graph's caller may write."""

import threading
import weakref
from collections import deque
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from langgraph.checkpoint.base import BaseCheckpointSaver

from ..._savepoint_tree import SavepointNode
from .._activity_output import ActivityOutput, current_savepoint
from ._task_log import Change, Key, TaskLog, TaskOutput

current_task: ContextVar["Task | None"] = ContextVar("epochstream_task", default=None)


@dataclass
class AttemptGraphs:
    """What the graphs of one activity attempt share."""

    lock: threading.RLock = field(default_factory=threading.RLock)
    logs: dict[tuple[int, object], TaskLog] = field(default_factory=dict)
    tasks_by_run_id: dict[str, "Task"] = field(default_factory=dict)
    failed_runs: list[tuple[tuple[object, object], SavepointNode]] = field(default_factory=list)
    """Each with its graph and input."""
    model_savepoints: dict[str, SavepointNode] = field(default_factory=dict)
    """By the run id of each model call."""
    token_savepoints: dict[int, tuple[object, SavepointNode]] = field(default_factory=dict)
    """By the `id` of each message chunk, which the value keeps alive."""
    abandoned_savepoints: set[SavepointNode] = field(default_factory=set)
    """Of the items at which a loop was left."""


_graphs_by_output = weakref.WeakKeyDictionary[ActivityOutput[Any], AttemptGraphs]()


def get_graphs(output: ActivityOutput[Any]) -> AttemptGraphs:
    return _graphs_by_output.setdefault(output, AttemptGraphs())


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
    call_round: int = 0
    """The number of earlier tries that called a functional task."""
    graph_count: int = 0

    def store(self, activity_output: ActivityOutput[Any]) -> list[Change]:
        """Stores the records, and the items that have yet to become records."""
        saver = self.log.saver
        if saver is None or self.savepoint.is_rolled_back:
            return []
        unread_items, partial_savepoints = [], []
        for index, queue in enumerate(self.queues):
            for item in queue.items:
                source = item.source
                if source and source.is_within(self.savepoint) and not source.is_rolled_back:
                    partial_savepoints += [item.savepoint] if item.savepoint else []
                    unread_items.append([index, *_serialize_item(saver, item.value)])
        records = activity_output.list_records(self.savepoint, partial_savepoints)
        return self.log.store_output(
            self.key, self.output, records, unread_items, not self.has_result
        )

    def restore(self, activity_output: ActivityOutput[Any]) -> list[Change]:
        self.has_result = True
        for record in self.output.records:
            activity_output.append_record(record, self.savepoint)
        for index, type_name, data in self.output.unread_items:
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
    savepoint: SavepointNode | None = None
    """Holds what the caller writes for it."""


class ItemQueue:
    """The items that a graph's caller has yet to handle, including the one in progress."""

    def __init__(self, output: ActivityOutput[Any]) -> None:
        self.items: deque[StreamItem] = deque()
        self.put_item: Callable[[Any, Task], object] = self.add_item
        """Hands a restored item to the caller."""
        self.lock = get_graphs(output).lock
        self._output = output

    def add_item(self, value: Any, task: Task | None, source: SavepointNode | None = None) -> None:
        if task is None or source is None or not source.is_within(task.savepoint):
            source = task.savepoint if task else None
        with self.lock:
            self.items.append(StreamItem(value, task, source))

    def skip_to_item(self, value: Any) -> None:
        """LangGraph does not yield every item that it takes from its queue."""
        with self.lock:
            while self.items[0].value is not value:
                self.items.popleft()

    def start_item(self) -> Any:
        """Makes the calling context's writes belong to the first item, and returns its value."""
        item = self.items[0]
        caller_savepoint = self._output.find_savepoint()
        item.savepoint = self._output.create_lenient_savepoint(item.source or caller_savepoint)
        item.savepoint.successor = caller_savepoint
        current_savepoint.set(item.savepoint)
        return item.value

    def abandon_item(self) -> None:
        """The caller has left its loop, so its later writes have nothing to do with the item."""
        if self.items and (savepoint := self.items[0].savepoint) is not None:
            savepoint.has_expired = True
            get_graphs(self._output).abandoned_savepoints.add(savepoint)

    def end_item(self) -> list[tuple[TaskLog, list[Change]]]:
        """Once the caller has handled all items of a finished task, its records replace them."""
        with self.lock:
            item = self.items.popleft()
            if item.savepoint is not None:
                item.savepoint.has_expired = True
            task = item.task
            if task is None or not task.has_result or any(it.task is task for it in self.items):
                return []
            saves = []
            while task is not None and task.has_result:
                saves.append((task.log, task.store(self._output)))
                task = task.parent
            return saves


def _serialize_item(saver: BaseCheckpointSaver[Any], value: Any) -> tuple[str | None, object]:
    """A failure matters only to a resume that needs the item, so it is raised then."""
    try:
        return saver.serde.dumps_typed(value)
    except Exception as error:  # noqa: BLE001 - The serializer is the application's.
        return None, f"the checkpointer could not serialize an unread stream item: {error}"
