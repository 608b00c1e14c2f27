"""Stores the output of one activity's graph tasks in the graph's checkpointer."""

import itertools
from dataclasses import dataclass, field
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import BaseCheckpointSaver, CheckpointTuple, empty_checkpoint
from temporalio import activity

from ..._savepoint_tree import SavepointNode
from .._scope import convert_to_unix_ms
from .._stream_address import hash_text

# A graph's key, then a task's step and path, then the index of a graph that it calls, and so on.
Key = tuple[str, ...]
# One change of the log. It is stored as a pending write.
Change = dict[str, Any]

_CHECKPOINT_ID = "00000000-0000-6000-8000-000000000000"
_CHANNEL = "epochstream1"
_change_numbers = itertools.count()


@dataclass
class TaskOutput:
    step: int
    task_id: str
    savepoint: SavepointNode | None = None
    """Holds the records in the current attempt, unless it is None or rolled back."""
    start_id: str = field(default_factory=lambda: _create_id())
    """Orders the outputs, because parallel tasks finish in any order."""
    is_stored: bool = False
    has_failed: bool = False
    has_items: bool = False
    """Whether the task has emitted stream items."""
    records: list[bytes] = field(default_factory=list)
    unread_items: list[list[Any]] = field(default_factory=list)
    """The stream items that the graph's caller had yet to handle, which may become records."""
    written_item_ids: list[str] = field(default_factory=list)
    """The other tasks' items that a loop may have buffered, and then written in `records`."""
    batched_task_ids: list[str] = field(default_factory=list)
    """The other tasks whose text `records` repeat. They must not run again after its restore."""
    refusal: str | None = None
    """The error message for a resume that restores this output."""

    @property
    def is_visible(self) -> bool:
        return self.savepoint is not None and not self.savepoint.is_rolled_back


class TaskLog:
    """The tasks of one activity on one thread, in the order of their starts.

    Its changes are the pending writes of one empty checkpoint, in a namespace of its own. So the
    graph's state is unchanged, and deleting the thread deletes the log. Methods that change the
    log return their changes, which the caller saves.
    """

    def __init__(
        self,
        saver: BaseCheckpointSaver[Any] | None,
        thread_id: object,
        checkpoint_tags: dict[str, SavepointNode],
    ) -> None:
        self.saver = saver
        self.thread_id = thread_id
        self._checkpoint_tags = checkpoint_tags
        self.outputs: dict[Key, TaskOutput] = {}
        self._is_loaded = saver is None
        self._has_checkpoint = False

    def drop_outputs(self, keys: list[Key]) -> list[Change]:
        return [_create_change(key) for key in keys if self.outputs.pop(key).is_stored]

    def list_keys(self, prefix: Key) -> list[Key]:
        """Returns the keys that are longer than `prefix` and start with it."""
        return [key for key in self.outputs if key[: len(prefix)] == prefix and key != prefix]

    def collect_written_item_ids(self) -> set[str]:
        outputs = (output for output in self.outputs.values() if not output.has_failed)
        return {item_id for output in outputs for item_id in output.written_item_ids}

    def store_output(
        self,
        key: Key,
        output: TaskOutput,
        records: list[bytes],
        unread_items: list[list[Any]],
        has_failed: bool,
        refusal: str | None = None,
    ) -> list[Change]:
        if records and output.savepoint is not None:
            self._checkpoint_tags[self._format_tag(key)] = output.savepoint
        is_unchanged = (records, unread_items) == (output.records, output.unread_items)
        if refusal is not None and output.refusal is None:
            output.refusal, is_unchanged = refusal, False
        if is_unchanged and (not output.is_stored or has_failed == output.has_failed):
            return []
        self.outputs.setdefault(key, output)
        output.has_failed = has_failed
        kept_count = len(output.records) if records[: len(output.records)] == output.records else 0
        output.records, output.unread_items, output.is_stored = records, unread_items, True
        fields = {
            "step": output.step,
            "task_id": output.task_id,
            "start_id": output.start_id,
            "has_failed": has_failed,
            "has_items": output.has_items,
            "written_item_ids": output.written_item_ids,
            "batched_task_ids": output.batched_task_ids,
            "refusal": output.refusal,
        }
        content = {"kept_count": kept_count, "records": records[kept_count:], "items": unread_items}
        return [_create_change(key, **fields, **content)]

    def load(self) -> None:
        if self.saver is not None and not self._is_loaded:
            self._apply_changes(self.saver.get_tuple(self._create_config()))

    async def aload(self) -> None:
        if self.saver is not None and not self._is_loaded:
            self._apply_changes(await self.saver.aget_tuple(self._create_config()))

    def save(self, changes: list[Change]) -> None:
        if self.saver is not None and changes:
            arguments = self._create_write(changes)
            if not self._has_checkpoint:
                self.saver.put(*self._create_checkpoint())
                self._has_checkpoint = True
            self.saver.put_writes(*arguments)

    async def asave(self, changes: list[Change]) -> None:
        if self.saver is not None and changes:
            arguments = self._create_write(changes)
            if not self._has_checkpoint:
                await self.saver.aput(*self._create_checkpoint())
                self._has_checkpoint = True
            await self.saver.aput_writes(*arguments)

    def _apply_changes(self, stored: CheckpointTuple | None) -> None:
        if self._is_loaded:
            return
        self._is_loaded = True
        self._has_checkpoint = stored is not None
        writes = stored.pending_writes or [] if stored else []
        changes = [change for _write_id, _channel, changes in writes for change in changes]
        for change in sorted(changes, key=lambda change: change["id"]):
            key = tuple(change["key"])
            if "records" not in change:
                self.outputs.pop(key, None)
                continue
            new_output = TaskOutput(
                change["step"], change["task_id"], start_id=change["start_id"], is_stored=True
            )
            output = self.outputs.setdefault(key, new_output)
            output.records[change["kept_count"] :] = change["records"]
            output.has_items = change["has_items"]
            output.written_item_ids, output.refusal = change["written_item_ids"], change["refusal"]
            output.batched_task_ids = change["batched_task_ids"]
            output.unread_items, output.has_failed = change["items"], change["has_failed"]
            # This attempt may have written it through another instance of the checkpointer.
            is_own = change["id"].startswith(_format_attempt()) and not output.has_failed
            output.savepoint = (
                SavepointNode() if is_own else self._checkpoint_tags.get(self._format_tag(key))
            )
        self.outputs = dict(sorted(self.outputs.items(), key=lambda item: item[1].start_id))

    def _format_tag(self, key: Key) -> str:
        """Lets a heartbeat checkpoint say that it holds the task's records."""
        return hash_text(repr((self.thread_id, key)))

    def _create_config(self, *, has_checkpoint_id: bool = True) -> RunnableConfig:
        info = activity.info()
        namespace = "epochstream-" + hash_text(f"{info.workflow_run_id}/{info.activity_id}")
        fields = {"thread_id": self.thread_id, "checkpoint_ns": namespace}
        if has_checkpoint_id:
            fields["checkpoint_id"] = _CHECKPOINT_ID
        return {"configurable": fields}

    def _create_checkpoint(self) -> tuple[Any, Any, Any, Any]:
        checkpoint = empty_checkpoint()
        checkpoint["id"] = _CHECKPOINT_ID
        metadata = {"source": "update", "step": -1, "parents": {}}
        return self._create_config(has_checkpoint_id=False), checkpoint, metadata, {}

    def _create_write(self, changes: list[Change]) -> tuple[Any, Any, str]:
        return self._create_config(), [(_CHANNEL, changes)], changes[0]["id"]


def _create_change(key: Key, **fields: object) -> Change:
    """Its id orders it, because concurrent saves may finish in any order."""
    return {"id": _create_id(), "key": key, **fields}


def _create_id() -> str:
    return f"{_format_attempt()}{next(_change_numbers):012}"


def _format_attempt() -> str:
    """An activity reset restarts the attempt counter, so the counter only breaks ties."""
    info = activity.info()
    return f"{convert_to_unix_ms(info.current_attempt_scheduled_time):015}-{info.attempt:09}-"
