"""The savepoints of a graph's parts. A savepoint's ancestors say which try it belongs to."""

import asyncio
import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

from langgraph.errors import GraphBubbleUp

from ..._savepoint_tree import SavepointNode
from .._activity_output import current_savepoint
from ._entries import Entry

if TYPE_CHECKING:
    from ._graph_run import GraphRun
    from ._item_queue import ItemQueue

current_event_queue: ContextVar["ItemQueue | None"] = ContextVar("epochstream_events", default=None)


class Emission(SavepointNode):
    """One occurrence of a record or stream item in this attempt. It holds the resulting records."""

    def __init__(
        self, parent: SavepointNode | None, entry: Entry | None, queue: "ItemQueue | None" = None
    ) -> None:
        super().__init__(parent, is_lenient=True)
        self.entry = entry
        self.queue = queue
        """The queue that delivers it. Without one, it needs no loop."""
        self.value: Any = None
        self.payload: object = None
        """The custom item or the model's message within `value`, if it has one."""
        self.task_id = ""
        self.stored_records: list[bytes] | None = None
        """Replace an item that cannot be delivered again."""
        self.discard_depth: int | None = None
        """The depth of a resumed graph that has discarded it. Its running tasks still keep it."""
        self.is_delivered = self.is_handled = False
        if entry is not None:
            entry.emissions.append(self)

    def is_visible(self) -> bool:
        """Whether the attempt has its records, or will get them."""
        is_lost = not self.is_delivered and self.queue is not None and self.queue.is_closed
        return not self.is_rolled_back and not is_lost


class Operation(SavepointNode):
    """Work that a try can cancel: a model call, a tool, a runnable, a graph or a functional task."""

    def __init__(self, parent: SavepointNode | None) -> None:
        super().__init__(parent, is_lenient=True)
        self.has_ended = False
        self.error: BaseException | None = None
        self.stray_savepoints: set[SavepointNode] = set()
        """Where its try has written while another task's loop may have been reading it."""
        self.is_left: bool = False
        """Whether a `break` has left the loop over it, so that LangChain cancels what remains."""
        self.is_loop_canceled = False
        """Whether a cancellation has left the loop over it, which looks like a `break` to it."""
        self.event_queue = current_event_queue.get()
        self._runner = find_asyncio_task()

    def end_operation(self, error: BaseException | None) -> None:
        self.is_left |= isinstance(error, GeneratorExit)
        self.error, self.has_ended, self._runner = error, True, None

    def has_outlived_runner(self) -> bool:
        return self._runner is not None and self._runner.done()

    def is_canceled(self) -> bool:
        if self.is_loop_canceled:
            return True
        node: SavepointNode | None = self
        while node is not None and (node is self or not isinstance(node, Scope)):
            if isinstance(node, Operation) and node.is_left:
                return False
            node = node.parent
        if (runner := self._runner) is None:
            return isinstance(self.error, asyncio.CancelledError)
        # The loser of a race may not have received its cancellation yet.
        return runner.cancelled() or count_cancellations(runner) > 0


class Scope(Operation):
    """A graph's run, one try of a task, or what LangGraph emits for a task's result."""

    def __init__(self, run: "GraphRun", parent: SavepointNode | None, task: Any = None) -> None:
        super().__init__(parent)
        self.run = run
        self.task = task
        """LangGraph's task, if the scope is a try."""
        self.outer_scope = find_scope(parent)
        self.emissions: list[Emission] = []
        """In order, and with those of nested scopes. An item for a loop within it counts like a
        record, so that a later resume of the item's graph knows whether a kept try has read it."""
        self.operations: list[Operation] = []
        self.has_root_call = False
        """Whether LangChain has announced the try's own runnable."""
        self.muted_queues: list[ItemQueue] = []
        """The queues that do not get its items, because a replay has delivered them."""

    def add_emission(self, emission: Emission, min_depth: int = 1) -> None:
        scope: Scope | None = self
        while scope is not None and scope.run.depth >= min_depth:
            scope.emissions.append(emission)
            scope = scope.outer_scope

    def list_entries(self, start_index: int = 0) -> list[Entry]:
        """Returns what survives if this scope does, even if it or its caller has failed."""
        emissions = (
            emission
            for emission in self.emissions[start_index:]
            if emission.is_delivered or not self.contains_loop(emission)
        )
        entries = (emission.entry for emission in emissions if self._contains_kept(emission))
        return [entry for entry in dict.fromkeys(entries) if entry is not None]

    def contains_loop(self, emission: Emission) -> bool:
        """Whether the loop that reads `emission` is within this scope."""
        return emission.queue is not None and emission.queue.depth >= self.run.depth

    def _contains_kept(self, emission: Emission) -> bool:
        node: SavepointNode | None = emission
        while node is not None and node is not self:
            discard_depth = node.discard_depth if isinstance(node, Emission) else None
            if node.has_own_rollback and (discard_depth is None or discard_depth > self.run.depth):
                return False
            node = node.parent
        return True


def find_scope(node: SavepointNode | None) -> Scope | None:
    """The body of a loop belongs to the scope of that loop, and not to that of its item."""
    while node is not None and not isinstance(node, Scope):
        if isinstance(node, Emission) and node.queue is not None:
            return node.queue.scope
        node = node.parent
    return node


def is_in_loop_body(node: SavepointNode | None) -> bool:
    while node is not None and not isinstance(node, Scope | Emission):
        node = node.parent
    return isinstance(node, Emission)


@contextlib.contextmanager
def enter_savepoint(node: SavepointNode | None) -> Iterator[None]:
    previous = current_savepoint.get()
    current_savepoint.set(node)
    try:
        yield
    except GeneratorExit:
        # The garbage collector closes a coroutine at any time, even in another activity's context.
        raise
    except BaseException:
        current_savepoint.set(previous)
        raise
    current_savepoint.set(previous)


def is_failure(error: object) -> bool:
    """Interrupts and commands for a parent graph are raised, but are no failures."""
    return isinstance(error, Exception) and not isinstance(error, GraphBubbleUp)


def find_asyncio_task() -> "asyncio.Task[Any] | None":
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


def count_cancellations(task: "asyncio.Task[Any] | None") -> int:
    """Returns the number of pending requests, which Python 3.10 does not count."""
    return int(getattr(task, "cancelling", int)())
