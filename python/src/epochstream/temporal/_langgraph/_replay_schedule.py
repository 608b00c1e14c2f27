"""Keeps replayed items, events and records in order, although they take different paths."""

from collections import deque
from collections.abc import Callable

from ._entries import EVENTS
from ._scopes import Emission

Actions = deque[tuple[list[Emission], Callable[[], object]]]
"""Each with the replayed items that their loops must handle first."""


class ReplaySchedule:
    """Its caller holds the output's lock."""

    def __init__(self) -> None:
        self._event_actions: Actions = deque()
        self._record_actions: Actions = deque()
        self._last_items: dict[object, Emission] = {}
        """The last replayed item of each queue."""

    def add_item(self, item: Emission, deliver: Callable[[], object]) -> None:
        """A graph's own events derive from its items, so other events wait for those."""
        assert item.queue is not None
        if item.queue.kind == EVENTS:
            items = [
                last
                for last in self._last_items.values()
                if last.queue and last.queue.kind != EVENTS and last.queue.depth >= item.queue.depth
            ]
            self._event_actions.append((items, deliver))
        else:
            deliver()
        self._last_items[item.queue] = item

    def add_record(self, append: Callable[[], object]) -> None:
        self._record_actions.append((list(self._last_items.values()), append))

    def is_pending(self) -> bool:
        return bool(self._record_actions) or any(map(_is_unhandled, self._last_items.values()))

    def run_actions(self, *, forces_events: bool = False, forces_records: bool = False) -> None:
        for actions, is_forced in (
            (self._event_actions, forces_events),
            (self._record_actions, forces_records),
        ):
            while actions and (is_forced or not any(map(_is_unhandled, actions[0][0]))):
                actions.popleft()[1]()


def _is_unhandled(item: Emission) -> bool:
    return not item.is_handled and item.queue is not None and item.queue.is_read()
