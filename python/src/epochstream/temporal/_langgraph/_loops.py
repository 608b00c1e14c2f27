"""Generators that tell an observer when a loop asks for an item, and when it is left.

Python tells a generator about a `break` only at its finalization, which comes later. A loop,
however, is the only holder of the iterator that it has asked for, and releases it as it ends.
"""

import threading
from collections.abc import AsyncGenerator, Generator
from typing import Any, Protocol

from ._scopes import count_cancellations, find_asyncio_task


class _CollectorState(threading.local):
    is_collecting = False


_collector_state = _CollectorState()


def track_collection(phase: str, _statistics: object) -> None:
    """A member of `gc.callbacks`."""
    _collector_state.is_collecting = phase == "start"


class LoopObserver(Protocol):
    def request_item(self) -> None: ...

    def leave_loop(self) -> None: ...

    def cancel_loop(self) -> None:
        """Precedes `leave_loop` if a cancellation, such as a timeout, has left the loop."""


class _LoopIterator:
    def __init__(self, items: Any, observer: LoopObserver) -> None:
        self._items = items
        self._observer = observer
        self._runner = find_asyncio_task()
        self._cancellation_count = count_cancellations(self._runner)

    def __del__(self) -> None:
        if count_cancellations(self._runner) > self._cancellation_count:
            self._observer.cancel_loop()
        self._observer.leave_loop()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._items, name)


class _SyncLoopIterator(_LoopIterator):
    def __iter__(self) -> "_SyncLoopIterator":
        return self

    def __next__(self) -> Any:
        return next(self._items)


class _AsyncLoopIterator(_LoopIterator):
    def __aiter__(self) -> "_AsyncLoopIterator":
        return self

    def __anext__(self) -> Any:
        return anext(self._items)


class WatchedGenerator(Generator[Any, Any, Any]):
    def __init__(self, items: Generator[Any, Any, Any], observer: LoopObserver) -> None:
        self._items = items
        self._observer = observer

    def __del__(self) -> None:
        # Closing waits for the graph's threads, and the collector runs within any code and lock.
        if not _collector_state.is_collecting:
            self._items.close()

    def __iter__(self) -> Any:
        return _SyncLoopIterator(self, self._observer)

    def send(self, value: Any) -> Any:
        self._observer.request_item()
        return self._items.send(value)

    def throw(self, *arguments: Any) -> Any:
        return self._items.throw(*arguments)


class WatchedAsyncGenerator(AsyncGenerator[Any, Any]):
    def __init__(self, items: AsyncGenerator[Any, Any], observer: LoopObserver) -> None:
        self._items = items
        self._observer = observer

    def __aiter__(self) -> Any:
        return _AsyncLoopIterator(self, self._observer)

    def __anext__(self) -> Any:
        return self.asend(None)

    def asend(self, value: Any) -> Any:
        self._observer.request_item()
        return self._items.asend(value)

    def athrow(self, *arguments: Any) -> Any:
        return self._items.athrow(*arguments)

    def aclose(self) -> Any:
        return self._items.aclose()
