from collections.abc import Iterable


class SavepointNode:
    """Knows which sequences a savepoint and those in it have written. Not thread-safe."""

    def __init__(self, parent: "SavepointNode | None" = None, *, is_lenient: bool = False) -> None:
        self.parent = parent
        self.is_rolled_back: bool = parent is not None and parent.is_rolled_back
        self.is_lenient: bool = is_lenient or (parent is not None and parent.is_lenient)
        """Whether a write after the rollback is discarded, instead of being an error."""
        self.has_own_rollback = False
        """Whether its own rollback was requested, and not only that of an enclosing savepoint."""
        self.has_writes = False
        """Whether anything was written in it, even if that is withdrawn or discarded."""
        self.has_expired = False
        """Whether the contexts that still have this savepoint write to `successor` instead."""
        self.successor: SavepointNode | None = None
        self._ranges: list[range] = []
        self._children: list[SavepointNode] = []
        if parent is not None:
            self.check_writable()
            parent._children.append(self)

    def check_writable(self) -> None:
        if self.is_rolled_back and not self.is_lenient:
            raise RuntimeError("cannot write to a savepoint after its rollback")

    def mark_written(self) -> None:
        if not self.has_writes:
            self.has_writes = True
            if self.parent is not None:
                self.parent.mark_written()

    def add_sequence(self, sequence: int) -> None:
        is_adjacent = self._ranges and self._ranges[-1].stop == sequence
        start = self._ranges.pop().start if is_adjacent else sequence
        self._ranges.append(range(start, sequence + 1))

    def is_within(self, ancestor: "SavepointNode | None") -> bool:
        """Every savepoint is within itself and within None."""
        node: SavepointNode | None = self
        while node is not ancestor and node is not None:
            node = node.parent
        return node is ancestor

    def list_ranges(self) -> list[range]:
        """Returns the ascending sequences that a rollback would withdraw."""
        ranges = self._ranges + [item for child in self._children for item in child.list_ranges()]
        return sorted(ranges, key=lambda item: item.start)

    def mark_rolled_back(self) -> None:
        self.is_rolled_back = True
        for child in self._children:
            child.mark_rolled_back()
        self._ranges, self._children = [], []


def skip_expired(node: SavepointNode | None) -> SavepointNode | None:
    while node is not None and node.has_expired:
        node = node.successor
    return node


def encode_ranges(ranges: Iterable[range]) -> list[int]:
    """Returns the field `sequences` of a rollback, in which adjacent ranges are joined."""
    bounds: list[int] = []
    for item in ranges:
        if bounds and bounds[-1] == item.start:
            bounds[-1] = item.stop
        else:
            bounds += (item.start, item.stop)
    return bounds
