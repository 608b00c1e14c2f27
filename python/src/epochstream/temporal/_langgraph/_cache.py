"""Keeps the results of tasks that have records out of a graph's cache, whose hits write nothing."""

from collections.abc import Mapping, Sequence
from typing import Any

from langgraph.cache.base import BaseCache, FullKey, Namespace

from ._graph_run import GraphRun
from ._tasks import Task

Entries = Mapping[FullKey, tuple[Any, int | None]]


class FilteredCache(BaseCache[Any]):
    """An entry waits until the graph's caller has handled its task's items, which may be records."""

    def __init__(self, cache: BaseCache[Any], run: GraphRun) -> None:
        super().__init__(serde=cache.serde)
        self._cache = cache
        self._run = run
        self._tasks: dict[FullKey, Task] = {}
        self._held_entries: dict[FullKey, tuple[Any, int | None]] = {}

    def add_task(self, task_id: str, key: FullKey) -> None:
        """Names the task whose result the next `set` of `key` stores."""
        if (task := self._run.find_task(task_id)) is not None:
            self._tasks[key] = task

    def get(self, keys: Sequence[FullKey]) -> dict[FullKey, Any]:
        self.set({})
        return self._cache.get(keys)

    async def aget(self, keys: Sequence[FullKey]) -> dict[FullKey, Any]:
        await self.aset({})
        return await self._cache.aget(keys)

    def set(self, pairs: Entries) -> None:
        if entries := self._take_cacheable_entries(pairs):
            self._cache.set(entries)

    async def aset(self, pairs: Entries) -> None:
        if entries := self._take_cacheable_entries(pairs):
            await self._cache.aset(entries)

    def clear(self, namespaces: Sequence[Namespace] | None = None) -> None:
        self._cache.clear(namespaces)

    async def aclear(self, namespaces: Sequence[Namespace] | None = None) -> None:
        await self._cache.aclear(namespaces)

    def _take_cacheable_entries(self, new_entries: Entries) -> Entries:
        with self._run.shared.lock:
            entries = {
                key: entry
                for key, entry in {**self._held_entries, **new_entries}.items()
                if key in self._tasks and not self._tasks[key].savepoint.has_writes
            }
            self._held_entries = {
                key: entry for key, entry in entries.items() if self._tasks[key].has_unread_items()
            }
            return {key: entry for key, entry in entries.items() if key not in self._held_entries}
