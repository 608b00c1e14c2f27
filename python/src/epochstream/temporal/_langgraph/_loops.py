"""Generators that learn at once when a `break` or an exception leaves the loop over them.

Python tells a generator only at its finalization, which comes later. A loop, however, is the only
holder of the iterator that it has asked for, and releases it as it ends.
"""

from collections.abc import AsyncGenerator, Callable, Generator
from typing import Any


class _LoopIterator:
    def __init__(self, items: Any, on_exit: Callable[[], None]) -> None:
        self._items = items
        self._on_exit = on_exit

    def __del__(self) -> None:
        self._on_exit()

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
    def __init__(self, items: Generator[Any, Any, Any], on_exit: Callable[[], None]) -> None:
        self._items = items
        self._on_exit = on_exit

    def __iter__(self) -> Any:
        return _SyncLoopIterator(self._items, self._on_exit)

    def send(self, value: Any) -> Any:
        return self._items.send(value)

    def throw(self, *arguments: Any) -> Any:
        return self._items.throw(*arguments)


class WatchedAsyncGenerator(AsyncGenerator[Any, Any]):
    def __init__(self, items: AsyncGenerator[Any, Any], on_exit: Callable[[], None]) -> None:
        self._items = items
        self._on_exit = on_exit

    def __aiter__(self) -> Any:
        return _AsyncLoopIterator(self._items, self._on_exit)

    def asend(self, value: Any) -> Any:
        return self._items.asend(value)

    def athrow(self, *arguments: Any) -> Any:
        return self._items.athrow(*arguments)

    def aclose(self) -> Any:
        return self._items.aclose()
