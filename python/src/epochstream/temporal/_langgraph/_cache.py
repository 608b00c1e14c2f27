"""Keeps the results of tasks that have records out of a graph's cache, whose hits write nothing."""

from collections.abc import Mapping, Sequence
from typing import Any

from langgraph.cache.base import BaseCache, FullKey, Namespace

from ._graph_run import GraphRun

Entries = Mapping[FullKey, tuple[Any, int | None]]


class FilteredCache(BaseCache[Any]):
    """An entry waits until the graph's caller has handled its task's items, which may be records."""

    def __init__(self, cache: BaseCache[Any], run: GraphRun) -> None:
        super().__init__(serde=cache.serde)
        self._cache = cache
        self._run = run
        self._held_entries: dict[FullKey, tuple[Any, int | None]] = {}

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
        with self._run.graphs.output.lock:
            tries = {
                (scope.task.cache_key.ns, scope.task.cache_key.key): scope
                for scope in list(self._run.tries.values())
                if scope.task.cache_key is not None
            }
            entries = {
                key: entry
                for key, entry in {**self._held_entries, **new_entries}.items()
                if key in tries and not tries[key].has_writes
            }
            self._held_entries = {
                key: entry
                for key, entry in entries.items()
                if not all(
                    emission.is_handled or tries[key].contains_loop(emission)
                    for emission in tries[key].emissions
                )
            }
            return {key: entry for key, entry in entries.items() if key not in self._held_entries}
