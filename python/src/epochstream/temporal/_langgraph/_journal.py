"""A write-ahead log of one activity's graph output, in the graph's checkpointer."""

import asyncio
import threading
import zlib
from collections import defaultdict
from collections.abc import Generator, Iterable
from typing import TYPE_CHECKING, Any
from uuid import uuid4

import ormsgpack
from langgraph.checkpoint.base import empty_checkpoint

from ._entries import Entry, Manifest
from ._legacy_log import INCOMPATIBLE_CHANGES, LEGACY_CHANNEL, LegacyLog

if TYPE_CHECKING:
    from ._attempt_graphs import AttemptGraphs

SaverCalls = Generator[tuple[Any, ...], Any, None]
"""Yields the name and arguments of each call of a checkpointer, and receives its result."""

# LangGraph ignores the values of this channel, so one save holds a result and its manifest's id.
MARKER_CHANNEL = "__no_writes__"
_CHECKPOINT_ID = "00000000-0000-6000-8000-000000000000"
_CHANNEL = "epochstream2"


class Journal:
    """Its batches are the pending writes of one empty checkpoint, in a namespace of its own.

    So the graph's state is unchanged, and deleting the thread deletes the journal. No row is ever
    replaced, so concurrent saves and overlapping attempts need no order.
    """

    def __init__(self, graphs: "AttemptGraphs", saver: Any, thread_id: str) -> None:
        self.saver = saver
        self.legacy_log: LegacyLog | None = None
        self.is_required = False
        """Whether a resume depends on it. Until then, it saves nothing."""
        self._graphs, self._index, self._thread_id = graphs, graphs.index, thread_id
        self._row_ids: set[str] = set()
        self._unsaved_rows: dict[str, Entry | Manifest] = {}
        self._unhandled_entries: dict[str, Entry] = {}
        """The entries of the activity's own loops whose `records` are not stored."""
        self._is_loaded = self._exists = False
        # A thread that waited for a coroutine's save could be the one that runs the event loop.
        self._thread_lock = threading.Lock()
        self._async_locks = defaultdict[object, asyncio.Lock](asyncio.Lock)

    def add_manifest(
        self,
        manifest_id: str,
        parent_id: str | None,
        entries: Iterable[Entry],
        *,
        covers_values: bool = False,
    ) -> None:
        """The next save stores it, with those of its ancestors and entries that are not stored."""
        with self._graphs.output.lock:
            entry_ids = [self._index.add_entry(entry).id for entry in entries]
            manifest: Manifest | None = Manifest(manifest_id, parent_id, entry_ids, covers_values)
            while manifest is not None and manifest.id not in self._row_ids:
                self._index.manifests[manifest.id] = manifest
                for entry in self._index.list_entries([manifest]):
                    self.is_required = True
                    self._add_row(entry)
                self._add_row(manifest)
                manifest = self._index.manifests.get(manifest.parent_id or "")

    def _add_row(self, row: Entry | Manifest) -> None:
        if row.id not in self._row_ids:
            self._row_ids.add(row.id)
            self._unsaved_rows[row.id] = row
            if isinstance(row, Entry) and row.is_for_outermost_loop():
                self._unhandled_entries[row.id] = row

    def load_rows(self, checkpoint_id: str, writes: Iterable[Any], may_resume: bool) -> SaverCalls:
        """Must follow the read of the checkpoint, because an earlier attempt may still be saving."""
        marked_ids = [
            self._graphs.parse_marker(value)
            for _, channel, value in writes
            if channel == MARKER_CHANNEL
        ]
        if self._is_loaded and self._row_ids >= {checkpoint_id, *filter(None, marked_ids)}:
            return
        stored = yield "get_tuple", self._create_config(self._graphs.namespace)
        with self._graphs.output.lock:
            for _write_id, _channel, batch in (stored.pending_writes or ()) if stored else ():
                self._exists = self.is_required = True
                self._apply_batch(*ormsgpack.unpackb(zlib.decompress(batch)))
            for entry_id in self._index.loop_records:
                self._unhandled_entries.pop(entry_id, None)
        if may_resume and self.legacy_log is None:
            stored = yield "get_tuple", self._create_config(self._graphs.legacy_namespace)
            self.legacy_log = LegacyLog.load_changes(self._graphs, self._thread_id, stored)
        self._is_loaded = True

    def _apply_batch(self, entries: list[Any], manifests: list[Any], records: list[Any]) -> None:
        for row in entries:
            entry = self._graphs.add_loaded_entry(Entry(*row))
            if entry.id not in self._row_ids and entry.is_for_outermost_loop():
                self._unhandled_entries[entry.id] = entry
            self._row_ids.add(entry.id)
        for row in manifests:
            self._index.manifests.setdefault(row[0], Manifest(*row))
            self._row_ids.add(row[0])
        self._index.loop_records.update(records)

    def link_updates(self, config: Any) -> SaverCalls:
        """Gives manifests to the checkpoints that `update_state` has saved up to `config`."""
        updates = []
        saved = yield "get_tuple", config
        while saved and saved.checkpoint["id"] not in self._index.manifests:
            if saved.metadata.get("source") not in ("update", "fork") or not saved.parent_config:
                break
            parent = yield "get_tuple", saved.parent_config
            if parent is not None:
                updates.append((saved, parent))
            saved = parent
        for update, parent in reversed(updates):
            # A copy is the sibling of its source, which it does not name.
            is_copy = update.metadata["step"] > parent.metadata["step"] + 1
            if is_copy and parent.checkpoint["id"] in self._index.manifests:
                self._graphs.fail_restore('update_state has copied a checkpoint, with "__copy__"')
            entries = self._list_applied_entries(update, parent)
            if entries or parent.checkpoint["id"] in self._index.manifests:
                self.add_manifest(update.checkpoint["id"], parent.checkpoint["id"], entries)

    def _list_applied_entries(self, update: Any, parent: Any) -> list[Entry]:
        """An update applies the results of all pending tasks, which consumes triggers, or none."""
        if _list_seen_versions(update.checkpoint) == _list_seen_versions(parent.checkpoint):
            return []
        writes = parent.pending_writes or []
        # The result of a functional task counts only as part of its caller's.
        call_ids = {task_id for task_id, channel, _ in writes if channel == "__return__"}
        writes = [write for write in writes if write[0] not in call_ids]
        markers = {
            task: value for task, channel, value in writes[::-1] if channel == MARKER_CHANNEL
        }
        manifest_ids = filter(None, map(self._graphs.parse_marker, reversed(markers.values())))
        return [entry for id in manifest_ids for entry in self._graphs.list_manifest_entries(id)]

    def save_rows(self) -> None:
        with self._thread_lock:
            run_saver_calls(self.saver, self._write_batch())

    async def asave_rows(self) -> None:
        async with self._async_locks[asyncio.get_running_loop()]:
            await arun_saver_calls(self.saver, self._write_batch())

    def _write_batch(self) -> SaverCalls:
        with self._graphs.output.lock:
            rows = list(self._unsaved_rows.values())
            records = self._graphs.collect_loop_records(self._unhandled_entries.values())
        if not self.is_required or not (rows or records):
            return
        if not self._exists:
            yield from self._create_namespace(self._graphs.legacy_namespace)
            legacy_config = self._create_config(self._graphs.legacy_namespace)
            yield "put_writes", legacy_config, [(LEGACY_CHANNEL, INCOMPATIBLE_CHANGES)], _CHANNEL
            yield from self._create_namespace(self._graphs.namespace)
            self._exists = True
        entries = [row.encode_row() for row in rows if isinstance(row, Entry)]
        manifests = [row.encode_row() for row in rows if isinstance(row, Manifest)]
        batch = zlib.compress(ormsgpack.packb([entries, manifests, records]), zlib.Z_BEST_SPEED)
        config = self._create_config(self._graphs.namespace)
        yield "put_writes", config, [(_CHANNEL, batch)], str(uuid4())
        with self._graphs.output.lock:
            for row in rows:
                self._unsaved_rows.pop(row.id, None)
            for entry_id, _ in records:
                self._unhandled_entries.pop(entry_id, None)

    def _create_namespace(self, namespace: str) -> SaverCalls:
        config = {"configurable": {"thread_id": self._thread_id, "checkpoint_ns": namespace}}
        metadata = {"source": "update", "step": -1, "parents": {}}
        yield "put", config, {**empty_checkpoint(), "id": _CHECKPOINT_ID}, metadata, {}

    def _create_config(self, namespace: str) -> object:
        fields = {"checkpoint_ns": namespace, "checkpoint_id": _CHECKPOINT_ID}
        return {"configurable": {"thread_id": self._thread_id, **fields}}


def _list_seen_versions(checkpoint: Any) -> dict[str, object]:
    versions_seen = checkpoint["versions_seen"].items()
    return {node: seen for node, seen in versions_seen if seen and node != "__interrupt__"}


def run_saver_calls(saver: Any, calls: SaverCalls) -> None:
    result = None
    while (call := _advance_calls(calls, result)) is not None:
        result = getattr(saver, call[0])(*call[1:])


async def arun_saver_calls(saver: Any, calls: SaverCalls) -> None:
    result = None
    while (call := _advance_calls(calls, result)) is not None:
        result = await getattr(saver, "a" + call[0])(*call[1:])


def _advance_calls(calls: SaverCalls, result: object) -> tuple[Any, ...] | None:
    try:
        return calls.send(result)
    except StopIteration:
        return None
