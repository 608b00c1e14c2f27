"""Reads the task log of 0.4.0 and earlier, for an activity that began on such a worker."""

from typing import TYPE_CHECKING, Any

from .._stream_address import hash_text
from ._entries import ITEMS, RECORDS, Entry, encode_item
from ._scopes import Scope

if TYPE_CHECKING:
    from ._attempt_graphs import AttemptGraphs
    from ._graph_run import GraphRun

# A graph's key, then a task's step and path, then the number of a graph that it calls, and so on.
Key = tuple[str, ...]

LEGACY_CHANNEL = "epochstream1"
INCOMPATIBLE_CHANGES = [{"error": "this activity's graph output needs epochstream 0.5.0 or later"}]
"""Lacks the field `id`, so an earlier worker fails its attempt instead of losing the output."""


class LegacyLog:
    def __init__(self, graphs: "AttemptGraphs", thread_id: str, outputs: dict[Key, Any]) -> None:
        self._graphs, self._thread_id = graphs, thread_id
        self._outputs = dict(sorted(outputs.items(), key=lambda item: item[1]["start_id"]))
        self._batched_task_ids: set[str] = set()
        kept_outputs = (output for output in outputs.values() if not output["has_failed"])
        self._written_item_ids = {
            id for output in kept_outputs for id in output["written_item_ids"]
        }

    @staticmethod
    def load_changes(graphs: "AttemptGraphs", thread_id: str, stored: Any) -> "LegacyLog | None":
        writes = (stored.pending_writes or ()) if stored else ()
        changes = [change for _, _, changes in writes for change in changes if "id" in change]
        outputs: dict[Key, Any] = {}
        for change in sorted(changes, key=lambda change: change["id"]):
            previous = outputs.pop(key := tuple(change["key"]), None)
            if "records" in change:
                kept_records = previous["records"][: change["kept_count"]] if previous else []
                outputs[key] = change | {"records": kept_records + change["records"]}
        return LegacyLog(graphs, thread_id, outputs) if outputs else None

    def list_step_entries(self, run: "GraphRun", step: int) -> list[Entry]:
        """Returns the output of the graph's steps before `step`."""
        graph_key = self._compute_key(run.scope)
        keys = [
            key
            for key, output in self._outputs.items()
            if key[:-1] == graph_key and output["step"] < step and not output["has_failed"]
        ]
        # The resume emits the checkpoint's values again.
        repeated_keys = [key for key in keys if key[-1].startswith("values ")][-1:]
        return [
            entry
            for key in keys
            if key not in repeated_keys
            for entry in self._convert_output(run, key)
        ]

    def list_task_entries(self, run: "GraphRun", task_id: str) -> list[Entry]:
        keys = [key for key, output in self._outputs.items() if output["task_id"] == task_id]
        return [entry for key in keys for entry in self._convert_output(run, key)]

    def check_task(self, task_id: str) -> None:
        """Raises an error if a restored record has the text of this task, which runs again."""
        if task_id in self._batched_task_ids:
            self._graphs.fail_restore("a record that combines items has the text of a failed try")

    def _compute_key(self, scope: Scope | None) -> Key:
        if scope is None:
            return ()
        outer_key = self._compute_key(scope.outer_scope)
        if scope.task is not None:
            metadata = scope.task.config["metadata"]
            return (*outer_key, f"{metadata['langgraph_step']} {metadata['langgraph_path']}")
        caller = scope.outer_scope
        if (
            caller is None
            or caller.run.address[0] != self._thread_id
            or not caller.run.find_journal()
        ):
            return ("",)
        graphs = [
            item for item in caller.operations if isinstance(item, Scope) and item is item.run.scope
        ]
        return (*outer_key, str(graphs.index(scope) + 1))

    def _convert_output(self, run: "GraphRun", key: Key) -> list[Entry]:
        assert run.journal is not None
        output, serde = self._outputs[key], run.journal.saver.serde
        if output["refusal"] is not None:
            self._graphs.fail_restore(output["refusal"])
        self._batched_task_ids.update(output["batched_task_ids"])
        rows: list[tuple[Any, ...]] = [
            (RECORDS, 0, "", "", record, True) for record in output["records"]
        ]
        queues = _list_legacy_queues(run)
        for index, type_name, data, item_id in output["items"]:
            queue = queues[index] if index < len(queues) else None
            if queue is None or item_id in self._written_item_ids:
                continue
            if type_name is None:
                self._graphs.fail_restore(data)
            value, mode = serde.loads_typed((type_name, data)), ""
            if queue.kind == ITEMS:
                namespace, mode, payload = value
                value = (tuple(namespace), mode, tuple(payload) if mode == "messages" else payload)
            rows.append((queue.kind, queue.depth, mode, *encode_item(serde, value)))
        entries = [
            self._graphs.add_loaded_entry(Entry(f"{output['start_id']}.{index}", *row))
            for index, row in enumerate(rows)
        ]
        if hash_text(repr((self._thread_id, key))) in self._graphs.output.checkpoint_tags:
            for entry in entries:
                self._graphs.mark_restored(entry)
        return entries


def _list_legacy_queues(run: "GraphRun") -> list[Any]:
    """That log numbers the queues, and counts one for each graph, even if it has no loop."""
    queues = [run.queue, *(_list_legacy_queues(run.caller.run) if run.caller else ())]
    return queues + [queue for queue in run.queues if queue not in queues]
