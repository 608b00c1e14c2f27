"""The default of `chain_started_at_ms`."""

from collections import OrderedDict

from ._types import Epoch

_MAX_ENTRY_COUNT = 16_384


class ChainStartCache:
    """Supplies the start of an earlier task of the same run that this client has opened.

    A restore may have lost that task's commit with its stream.
    """

    def __init__(self) -> None:
        # In the order of their last use.
        self._first_tasks: OrderedDict[tuple[str, str], tuple[Epoch, int]] = OrderedDict()

    def find_default(
        self, stream: str, producer: str, epoch: Epoch, started_at_ms: int
    ) -> int | None:
        """Returns the default for an attempt, or else records it as its run's first task."""
        first = self._first_tasks.pop((stream, producer), None)
        if first and (first[0][0] != epoch[0] or first[0][1] >= epoch[1]):
            first = None
        self._first_tasks[stream, producer] = first or (epoch, started_at_ms)
        if len(self._first_tasks) > _MAX_ENTRY_COUNT:
            self._first_tasks.popitem(last=False)
        return first[1] if first else None

    def remove_entry(self, stream: str, producer: str) -> None:
        """`stream` shows its loss, which a later stream of that name does not have."""
        self._first_tasks.pop((stream, producer), None)
