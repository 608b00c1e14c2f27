"""Gives each try of a graph's task a savepoint, and restores the tasks that a resume skips."""

import asyncio
import functools
import operator
from contextvars import ContextVar
from typing import Any
from uuid import UUID, uuid4

from langchain_core.runnables import RunnableConfig, ensure_config
from langgraph.checkpoint.base import BaseCheckpointSaver, CheckpointTuple
from langgraph.errors import GraphBubbleUp, GraphInterrupt

from .._activity_output import ActivityOutput, current_savepoint
from ._task_log import Change, Key, TaskLog, TaskOutput
from ._tasks import ItemQueue, Task, current_task, get_graphs

# The pending writes of a task without a result. Any other one makes a resume skip the task.
_CONTROL_CHANNELS = ("__error__", "__error_source_node__", "__interrupt__", "__resume__")
_UNKNOWN_STEP = -2

current_graph: ContextVar["GraphRun | None"] = ContextVar("epochstream_graph", default=None)
current_event_queue: ContextVar[ItemQueue | None] = ContextVar("epochstream_events", default=None)


def is_functional_task(metadata: dict[str, Any]) -> bool:
    return metadata.get("langgraph_path", [None])[-1] is True


class GraphRun:
    """One call of a graph. Methods that return changes leave their saving to the caller."""

    def __init__(
        self, output: ActivityOutput[Any], graph: Any, graph_input: object, config: Any
    ) -> None:
        output.retain_records()
        self._output = output
        self.shared = get_graphs(output)
        self._savepoint = output.create_lenient_savepoint(output.find_savepoint())
        self.shared.delivered_items.graph_savepoints.append(self._savepoint)
        self._call = (graph, graph_input)
        self._parent = current_task.get()
        fields = {**(graph.config or {}).get("configurable", {})}
        fields |= ensure_config(config)["configurable"]
        self._checkpoint_id = None if self._parent else fields.get("checkpoint_id")
        # LangGraph then runs the checkpoint's tasks again, even those that had finished.
        self._repeats_step = self._checkpoint_id is not None and graph_input is None
        self.log, self._key = self._select_log(graph.checkpointer, fields)
        self.queue = ItemQueue(output)
        self._queues = [self.queue, *(self._parent.queues if self._parent else ())]
        if (event_queue := current_event_queue.get()) and event_queue not in self._queues:
            self._queues.append(event_queue)
        self._unfinished_tasks: dict[UUID, Task] = {}
        self._update_tasks: list[Task] = []
        self._step = -1
        self._has_started = False
        self._has_ended = False

    def _select_log(self, saver: object, fields: dict[str, Any]) -> tuple[TaskLog, Key]:
        parent, thread_id = self._parent, fields.get("thread_id")
        if parent and parent.log.saver is not None and parent.log.thread_id == thread_id:
            parent.graph_count += 1
            return parent.log, (*parent.key, str(parent.graph_count))
        if saver is None and parent is not None:
            saver = parent.log.saver
        key = ("" if parent else fields.get("checkpoint_ns", ""),)
        if isinstance(saver, BaseCheckpointSaver) and thread_id is not None:
            log = TaskLog(saver, thread_id, self._output.checkpoint_tags)
            return self.shared.logs.setdefault((id(saver), thread_id), log), key
        return TaskLog(None, thread_id, {}), key

    def enter_context(self) -> None:
        self._output.set_unsettled(self._savepoint, True)
        current_graph.set(self)
        current_task.set(self._parent)
        current_savepoint.set(self._savepoint)

    def create_resume_config(self, namespace: tuple[str, ...]) -> RunnableConfig:
        fields = {"thread_id": self.log.thread_id, "checkpoint_ns": "|".join(namespace)}
        if self._checkpoint_id is not None:
            fields["checkpoint_id"] = self._checkpoint_id
        return {"configurable": fields}

    def restore_tasks(self, checkpoint: CheckpointTuple | None) -> list[Change]:
        """Writes the output that led to `checkpoint` again, unless this attempt shows it."""
        with self.shared.lock:
            self._has_started = True
            self._step = checkpoint.metadata["step"] + 1 if checkpoint else -1
            writes = checkpoint.pending_writes if checkpoint and not self._repeats_step else None
            skipped_task_ids = {
                task_id for task_id, channel, _ in writes or () if channel not in _CONTROL_CHANNELS
            }
            changes: list[Change] = []
            # The resume emits the checkpoint's values again.
            value_keys = [
                key
                for key in self._list_hidden_keys(self._key)
                if key[-1].startswith("values ") and self.log.outputs[key].step < self._step
            ]
            changes += self.log.drop_outputs(value_keys[-1:])
            restored_keys = []
            for key in self._list_hidden_keys(self._key):
                output = self.log.outputs[key]
                is_skipped = output.task_id in skipped_task_ids
                if is_skipped or (output.step < self._step and not output.has_failed):
                    restored_keys.append(key)
                    # A task's restore depends on which later outputs have written its items.
                    changes += self.log.store_output(
                        key, output, output.records, output.unread_items, False
                    )
                elif output.step == self._step:
                    # The task runs again, but the graphs that it calls may resume.
                    changes += self.log.drop_outputs([key])
                else:
                    changes += self._drop_trees([key])
            for key in restored_keys:
                changes += self._create_task(key, None).restore(self._output)
            return changes

    def _list_hidden_keys(self, parent_key: Key) -> list[Key]:
        """Returns the direct children of `parent_key` whose output this attempt does not show."""
        keys = self.log.list_keys(parent_key)
        return [
            key for key in keys if key[:-1] == parent_key and not self.log.outputs[key].is_visible
        ]

    def _drop_trees(self, keys: list[Key]) -> list[Change]:
        return self.log.drop_outputs(
            [item for key in keys for item in (key, *self.log.list_keys(key))]
        )

    def start_task(self, run_id: UUID, metadata: dict[str, Any]) -> list[Change]:
        """Makes the calling context's writes belong to the task."""
        with self.shared.lock:
            # A graph that did not resume does not build on an earlier attempt's tasks.
            changes: list[Change] = []
            if not self._has_started:
                self._withdraw_failed_run()
                changes += self._drop_trees(self._list_hidden_keys(self._key))
            self._has_started = True
            if metadata["langgraph_step"] > self._step and self._parent is not None:
                changes += self._store_unread_updates()
            self._step, path = metadata["langgraph_step"], metadata["langgraph_path"]
            caller = current_task.get() if is_functional_task(metadata) else None
            # A retry in the same context finds the failed try there.
            if caller is not None and caller.key[-1] == f"{self._step} {path}":
                caller = caller.parent
            key = (*(caller.key if caller else self._key), f"{self._step} {path}")
            if (replaced := self.log.outputs.get(key)) is not None:
                if replaced.savepoint is not None:
                    self._output.close_savepoint(replaced.savepoint, roll_back=True)
                changes += self.log.drop_outputs([key])
            task_id = metadata["langgraph_checkpoint_ns"].rpartition(":")[2]
            self.log.outputs[key] = TaskOutput(self._step, task_id)
            task = self._create_task(key, caller)
            self._unfinished_tasks[run_id] = self.shared.tasks_by_run_id[str(run_id)] = task
        current_task.set(task)
        current_savepoint.set(task.savepoint)
        return changes

    def _withdraw_failed_run(self) -> None:
        """A new run with the input of a failed one is its retry, as by `with_retry`."""
        for call, thread_id, savepoint in self.shared.failed_runs:
            if all(map(operator.is_, call, self._call)) and thread_id == self.log.thread_id:
                self._output.close_savepoint(savepoint, roll_back=True)

    def restore_call(self, task_id: str) -> None:
        """Restores a skipped functional task, behind what its caller has emitted so far."""
        with self.shared.lock:
            if (caller := current_task.get()) is None:
                return
            for key in self._list_hidden_keys(caller.key):
                if self.log.outputs[key].task_id == task_id:
                    task = self._create_task(key, caller)
                    if task.output.has_items:
                        self.queue.call_after_puts(
                            functools.partial(self._queue_restore, task, caller)
                        )
                    else:
                        task.restore(self._output)

    def _queue_restore(self, task: Task, caller: Task) -> None:
        restore = functools.partial(task.restore, self._output)
        with self.shared.lock:
            if not any(queue.try_defer(caller, restore) for queue in self._queues):
                restore()

    def _create_task(self, key: Key, caller: Task | None) -> Task:
        output = self.log.outputs[key]
        parent_savepoint = caller.savepoint if caller else self._savepoint
        output.savepoint = self._output.create_lenient_savepoint(parent_savepoint)
        return Task(self.log, key, output, output.savepoint, caller or self._parent, self._queues)

    def find_task(self, task_id: str) -> Task | None:
        """Returns the last try of a task that has run."""
        with self.shared.lock:
            tasks = reversed(self.shared.tasks_by_run_id.values())
            return next((task for task in tasks if task.output.task_id == task_id), None)

    def has_task(self, run_id: UUID) -> bool:
        return run_id in self._unfinished_tasks

    def end_task(self, run_id: UUID, error: BaseException | None) -> list[Change]:
        """Runs before LangGraph saves the task's result, or tries the task again."""
        with self.shared.lock:
            if self._has_ended:
                return []
            task = self._unfinished_tasks[run_id]
            # The cause of a cancellation shows only in the next try, or at the graph's end.
            if not _is_cancellation(error):
                del self._unfinished_tasks[run_id]
            if isinstance(error, GraphInterrupt):
                return []
            task.has_result = error is None or isinstance(error, GraphBubbleUp)
            # A resume also skips a task that failed after its node returned, as in an edge.
            changes = task.store(self._output)
            if not task.has_result and not _is_cancellation(error):
                self._output.close_savepoint(task.savepoint, roll_back=True)
            return changes

    def create_step_task(self, item: Any) -> Task:
        """Returns the owner of an item that the graph itself emits, such as an update."""
        with self.shared.lock:
            # A resume emits the values of its checkpoint, before it learns its step.
            step = self._step if self._has_started else _UNKNOWN_STEP
            key = (*self._key, f"{item[1]} {uuid4()}")
            output = TaskOutput(step, "", self._output.create_lenient_savepoint(self._savepoint))
            assert output.savepoint is not None
            task = Task(self.log, key, output, output.savepoint, self._parent, self._queues, True)
            if item[1] == "updates" and "__interrupt__" not in item[2]:
                self._update_tasks.append(task)
            return task

    def _store_unread_updates(self) -> list[Change]:
        """The graph may save a step before its caller has handled that step's updates."""
        tasks, self._update_tasks = self._update_tasks, []
        return [change for task in tasks for change in task.store(self._output)]

    def end_graph(self, error: BaseException | None) -> list[Change]:
        """A caller that stops the graph keeps the partial output. A failure withdraws it."""
        with self.shared.lock:
            self._has_ended = True
            self._output.set_unsettled(self._savepoint, False)
            if isinstance(error, Exception) and not isinstance(error, GraphBubbleUp):
                self.shared.failed_runs.append((self._call, self.log.thread_id, self._savepoint))
            tasks = self._unfinished_tasks.values()
            # LangGraph keeps the result of a task that it cancels after its node has returned.
            changes = [change for task in tasks for change in task.store(self._output)]
            changes += self._store_unread_updates()
            for task in () if _is_cancellation(error) else tasks:
                self._output.close_savepoint(task.savepoint, roll_back=True)
            return changes


def _is_cancellation(error: BaseException | None) -> bool:
    return isinstance(error, asyncio.CancelledError | GeneratorExit)
