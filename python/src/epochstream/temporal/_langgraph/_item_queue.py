"""Delivers stream items or events to one loop, and attributes that loop's writes to them."""

import threading
from collections import deque
from collections.abc import Callable, Collection
from typing import TYPE_CHECKING, Any

from langchain_core.messages import BaseMessage

from ..._savepoint_tree import SavepointNode, skip_expired
from .._activity_output import current_savepoint
from ._delivered_items import copy_payload
from ._entries import INTERRUPT_MODE, ITEMS, Entry, encode_item
from ._scopes import Emission, Operation, Scope, find_asyncio_task, find_scope

if TYPE_CHECKING:
    from ._attempt_graphs import AttemptGraphs


class MessageIds(set[object]):
    """The messages that LangGraph omits from a node's result, because the loop has seen them.

    They include those of a replay, and exclude those of failed tries.
    """

    def __init__(self) -> None:
        super().__init__()
        self._emissions: dict[object, list[Emission]] = {}

    def add_emission(self, emission: Emission) -> None:
        if isinstance(emission.payload, BaseMessage):
            self._emissions.setdefault(emission.payload.id, []).append(emission)

    def __contains__(self, message_id: object) -> bool:
        if (emissions := self._emissions.get(message_id)) is None:
            return super().__contains__(message_id)
        # A task that has outlived its failed caller is rolled back, but its result is saved.
        if (savepoint := skip_expired(current_savepoint.get())) and savepoint.is_rolled_back:
            return True
        return not all(emission.is_rolled_back for emission in reversed(emissions))


class ItemQueue:
    def __init__(self, graphs: "AttemptGraphs", kind: str) -> None:
        self.kind = kind
        self.scope: Scope | None = find_scope(graphs.output.find_savepoint())
        """The scope of the loop's body."""
        self.depth: int = self.scope.run.depth if self.scope else 0
        self.modes: Collection[str] = ("",)
        self.items: deque[Emission] = deque()
        self.current_item: Emission | None = None
        self.notify_reader: Callable[[Any], object] = lambda _value: None
        self.message_ids = MessageIds()
        self.is_closed = False
        self.is_exhausted = False
        """Whether the loop has read it to its end."""
        self.has_reader_tasks = False
        """Whether the loop awaits each item in another task, as `wait_for` does."""
        self._graphs, self._output = graphs, graphs.output
        self._alias: SavepointNode | None = None
        self._runner: object = None
        self._is_loop_left = False
        graphs.queues.append(self)

    def capture_item(self, value: Any) -> None:
        """Runs in the emitting context, because an item does not name its try."""
        source = self._graphs.calls.find_source(self.kind, value) or self._output.find_savepoint()
        scope, entry = find_scope(source), None
        if scope is not None and self in scope.muted_queues:
            return
        # A replay does not supply what the loop's own scope emits, because that scope runs again.
        scope = scope if scope is not None and scope.run.depth > self.depth else None
        if scope is not None and (journal := scope.run.find_journal(self.depth)):
            mode = value[1] if self.kind == ITEMS else ""
            if (
                mode in ("updates", "values")
                and isinstance(value[2], dict)
                and "__interrupt__" in value[2]
            ):
                mode = INTERRUPT_MODE
            fields = encode_item(journal.saver.serde, value)
            entry = Entry(self._graphs.create_id(), self.kind, self.depth, mode, *fields)
        if (value[1] if self.kind == ITEMS else value["event"]) in ("custom", "on_custom_event"):
            self._graphs.calls.note_output(source)
        with self._output.lock:
            emission = Emission(source, entry, self)
            if scope is not None:
                emission.task_id = scope.task.id if scope.task else ""
                scope.add_emission(emission)
                if self.kind != ITEMS:
                    self._graphs.replay.run_actions(forces_events=True)
            self.add_item(emission, value)

    def add_item(self, emission: Emission, value: Any) -> None:
        with self._output.lock:
            self.items.append(emission)
            if emission.stored_records is None:
                emission.value, emission.payload = self._extract_payload(value)
                if self.kind == ITEMS and value[1] == "messages":
                    self.message_ids.add_emission(emission)
            self.notify_reader(emission.value)

    def _extract_payload(self, value: Any) -> tuple[Any, object]:
        """Returns the value for the loop, and the part of it that the loop may pass on."""
        if self.kind == ITEMS:
            namespace, mode, data = value
            if mode == "custom":
                data = copy_payload(data)
                return (namespace, mode, data), data
            return value, data[0] if mode == "messages" else None
        if value["event"] == "on_custom_event":
            value["data"] = copy_payload(value["data"])
            return value, value["data"]
        return value, value["data"]["chunk"] if value["event"] == "on_chat_model_stream" else None

    def take_item(self) -> Emission | None:
        """Returns the next item, after the stored records that precede it."""
        with self._output.lock:
            # LangGraph does not yield the items that it takes only to print them.
            self._end_item()
            while self.items:
                item = self.items.popleft()
                if item.stored_records is None:
                    item.is_delivered, self.current_item = True, item
                    return item
                self._graphs.append_stored_records(item)
                self._graphs.replay.run_actions()
            return None

    def request_item(self) -> None:
        """Runs in the loop's context, which may differ from that of the generator."""
        with self._output.lock:
            self._end_item()
        self._alias = SavepointNode()
        self._alias.has_expired, self._alias.successor = True, self._output.find_savepoint()
        self._runner, self._is_loop_left = _get_runner(), False
        current_savepoint.set(self._alias)

    def start_item(self) -> None:
        """Makes the loop's writes belong to the current item."""
        item, alias = self.current_item, self._alias
        assert item is not None
        assert alias is not None
        item.successor = alias.successor
        self.has_reader_tasks |= self._runner is not _get_runner()
        # A loop that merges several graphs does not say which one's item it is handling.
        if self.has_reader_tasks and self._graphs.has_merged_queues(self):
            current_savepoint.set(item)
        else:
            alias.successor = item
        if self.scope is None and item.task_id and item.payload is not None:
            self._graphs.delivered_items.add_item(item.payload, item.task_id, item)

    def _end_item(self) -> None:
        if (item := self.current_item) is not None:
            item.has_expired = item.is_handled = True
            self.current_item = item.value = None
        self._graphs.replay.run_actions()

    def leave_loop(self) -> None:
        """The loop's later writes have nothing to do with its item. Finalizers call it."""
        # Another runner is the finalizer of a generator around the loop, which comes too late.
        self._is_loop_left |= self._runner is _get_runner()
        if (item := self.current_item) is not None:
            item.has_expired = True

    def is_read(self) -> bool:
        return not self.is_closed and not self._is_loop_left

    def list_running_operations(self) -> list[Operation]:
        """Returns the operations of the loop's own try that feed the queue."""
        return [
            operation
            for operation in list(self.scope.operations if self.scope else ())
            if not operation.has_ended
            and self
            in (
                operation.event_queue,
                operation.run.queue
                if isinstance(operation, Scope) and operation is operation.run.scope
                else None,
            )
        ]

    def cancel_loop(self) -> None:
        for operation in self.list_running_operations():
            operation.is_loop_canceled = True

    def close_queue(self) -> None:
        """Finalizers call it, so it takes no lock."""
        self.is_closed = True
        if (item := self.current_item) is not None:
            item.has_expired = True

    def check_last_item(self) -> None:
        item = self.current_item
        if item and not self._is_loop_left and item.has_writes and item.is_rolled_back:
            raise RuntimeError(
                "the activity stopped reading a graph at an item of a node that failed, and it is "
                "unknown which later writes belong to that item; read with a plain loop, and "
                "close any generator around it with contextlib.aclosing"
            )


def _get_runner() -> object:
    return find_asyncio_task() or threading.current_thread()
