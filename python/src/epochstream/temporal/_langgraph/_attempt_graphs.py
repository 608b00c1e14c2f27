"""What the graphs of one activity attempt share."""

import contextlib
import functools
import itertools
import re
from collections.abc import Generator, Iterable
from typing import TYPE_CHECKING, Any, NoReturn
from uuid import uuid4

from temporalio import activity

from ..._savepoint_tree import SavepointNode
from .._activity_output import ActivityOutput, create_usage_error
from .._stream_address import hash_text
from ._call_handler import CallHandler
from ._checkpoint_owner import CheckpointOwner
from ._delivered_items import DeliveredItems
from ._entries import EVENTS, RECORDS, Entry, EntryIndex
from ._item_queue import ItemQueue
from ._journal import Journal
from ._replay_schedule import ReplaySchedule
from ._scopes import Emission, find_scope, is_in_loop_body

if TYPE_CHECKING:
    from ._graph_run import GraphRun

_ID_PATTERN = re.compile(r"(.+)\.(\d+)")
_TAG_PATTERN = re.compile(r"(.+)\.(\d+)-(\d+)")


def get_graphs(output: ActivityOutput[Any]) -> "AttemptGraphs":
    with output.lock:
        if not isinstance(graphs := output.framework, AttemptGraphs):
            graphs = output.framework = AttemptGraphs(output)
        return graphs


class AttemptGraphs:
    def __init__(self, output: ActivityOutput[Any]) -> None:
        self.output = output
        self.index = EntryIndex()
        self.calls = CallHandler(output)
        self.delivered_items = DeliveredItems()
        self.runs: list[GraphRun] = []
        self.queues: list[ItemQueue] = []
        self.journals: dict[tuple[int, str], Journal] = {}
        self.open_generators: set[Generator[Any, None, None]] = set()
        """The garbage collector must not close them, because that waits for other threads."""
        self.inspected_threads: dict[str, list[Entry]] = {}
        """The entries in each state that the activity has read with `get_state`."""
        self.replay = ReplaySchedule()
        self._restore_error: Exception | None = None
        self._id_prefix, self._id_numbers = uuid4().hex[:12], itertools.count()
        self.owner = CheckpointOwner(output.headers)
        self.superseded_thread_ids: set[str] = set()
        """The inspected threads whose state is from a run that a reset or retry has discarded."""
        info = activity.info()
        self.is_retry = info.attempt > 1
        name = f"{info.workflow_run_id}/{info.activity_id}"
        self.legacy_namespace = f"epochstream-{hash_text(name)}"
        # A workflow may reuse the id of an activity that has ended.
        self.namespace = f"epochstream-{hash_text(f'{name}/{self.owner.task_number}')}"

    def create_id(self) -> str:
        return f"{self._id_prefix}.{next(self._id_numbers)}"

    def get_journal(self, saver: Any, thread_id: str) -> Journal:
        return self.journals.setdefault((id(saver), thread_id), Journal(self, saver, thread_id))

    def format_marker(self, manifest_id: str) -> str:
        return f"{self.namespace}/{manifest_id}"

    def parse_marker(self, marker: object) -> str | None:
        """Returns the id of a result's manifest, unless another activity saved the result."""
        namespace, _, manifest_id = str(marker).partition("/")
        return manifest_id if namespace == self.namespace else None

    def list_manifest_entries(self, manifest_id: str) -> list[Entry]:
        """Returns the entries of the manifest and of its ancestors."""
        try:
            self.index.manifests[manifest_id]
            return self.index.list_entries(self.index.list_ancestry(manifest_id))
        except KeyError as error:
            self.fail_restore(f"the checkpointer's namespace {self.namespace} lacks row {error}")

    def fail_restore(self, reason: str) -> NoReturn:
        """The activity's return raises the error too, because a node or a loop may catch it."""
        self._restore_error = create_usage_error(f"cannot restore the graph's output: {reason}")
        raise self._restore_error

    def fail_reset(self, thread_id: object) -> NoReturn:
        self.fail_restore(
            "a workflow reset or retry has discarded the output that led to the state of thread "
            f"{thread_id}; pass new input, or put the workflow's run id into thread_id"
        )

    def add_loaded_entry(self, entry: Entry) -> Entry:
        if entry.id not in self.index.entries and (id_match := _ID_PATTERN.fullmatch(entry.id)):
            for tag in filter(None, map(_TAG_PATTERN.fullmatch, self.output.checkpoint_tags)):
                if tag[1] == id_match[1] and int(tag[2]) <= int(id_match[2]) < int(tag[3]):
                    self.mark_restored(entry)
        return self.index.add_entry(entry)

    def mark_restored(self, entry: Entry) -> None:
        """A heartbeat checkpoint has restored the entry's records."""
        if not entry.emissions:
            Emission(None, entry).is_delivered = True

    def append_stored_records(self, emission: Emission) -> None:
        emission.is_delivered = emission.is_handled = True
        for record in emission.stored_records or ():
            self.output.append_record(record, emission)

    def collect_loop_records(self, entries: Iterable[Entry]) -> list[tuple[str, list[bytes]]]:
        """Returns the records of those entries that a loop has handled."""
        event_queues = [queue for queue in self.queues if queue.kind == EVENTS]
        # A graph's items reach the loop over its events as further events.
        unread_events = (
            item for queue in event_queues for item in (queue.current_item, *queue.items)
        )
        unfinished_items = {event.parent for event in unread_events if event is not None}
        records = []
        for entry in entries:
            for emission in entry.list_visible_emissions():
                if emission.is_handled and emission not in unfinished_items:
                    records.append((entry.id, self.output.list_records(emission, ())))
        self.index.loop_records.update(records)
        return records

    def has_merged_queues(self, queue: ItemQueue) -> bool:
        return any(
            other is not queue
            and not other.is_closed
            and (other.scope, other.kind) == (queue.scope, queue.kind)
            for other in self.queues
        )

    def select_savepoint(
        self, record: object, encoded_record: bytes, savepoint: SavepointNode | None
    ) -> SavepointNode | None:
        with self.output.lock:
            scope = find_scope(savepoint)
            self.replay.run_actions()
            if scope is None:
                self.delivered_items.end_batch(record)
            else:
                self.calls.note_output(savepoint)
            savepoint = self.delivered_items.select_savepoint(record, savepoint)
            if scope is None or scope.run.find_journal() is None:
                return savepoint
            entry = Entry(self.create_id(), RECORDS, 0, "", "", encoded_record, is_exact=True)
            emission = Emission(savepoint, entry)
            emission.is_delivered = emission.is_handled = True
            scope.add_emission(emission)
            if not self.replay.is_pending() or is_in_loop_body(savepoint):
                return emission
            # The record follows the replayed output, so its caller's own append is discarded.
            emission.stored_records = [encoded_record]
            self.replay.add_record(functools.partial(self.append_stored_records, emission))
            discarded = SavepointNode(emission)
            discarded.mark_rolled_back()
            return discarded

    def list_unsettled_savepoints(self) -> list[SavepointNode]:
        return [run.scope for run in self.runs if not run.is_settled()]

    def list_checkpoint_tags(self, excluded: list[SavepointNode]) -> list[str]:
        """Each tag is a range of entry ids."""
        entry_ids = set()
        for run in self.runs:
            for emission in run.scope.emissions if run.caller is None else ():
                is_kept = emission.is_delivered and not emission.is_rolled_back
                if (
                    is_kept
                    and emission.entry
                    and emission.parent
                    and not any(map(emission.is_within, excluded))
                ):
                    prefix, _, number = emission.entry.id.rpartition(".")
                    entry_ids.add((prefix, int(number)))
        ranges: list[tuple[str, int, int]] = []
        for prefix, index in sorted(entry_ids):
            is_adjacent = bool(ranges) and (ranges[-1][0], ranges[-1][2]) == (prefix, index)
            ranges.append((prefix, ranges.pop()[1] if is_adjacent else index, index + 1))
        return [f"{prefix}.{start}-{end}" for prefix, start, end in ranges]

    def close_graphs(self) -> None:
        for generator in list(self.open_generators):
            # It may be running in another thread, and its graph's error has no reader.
            with contextlib.suppress(Exception):
                generator.close()
        with self.output.lock:
            self.replay.run_actions(forces_records=True)

    def check_records(self) -> None:
        if self._restore_error is not None:
            raise self._restore_error
        for queue in self.queues:
            if queue.scope is None:
                queue.check_last_item()
        self.delivered_items.check_records(self.output, [run.scope for run in self.runs])
        for run in {run.address: run for run in self.runs if run.caller is None}.values():
            if all(queue.is_exhausted for queue in run.queues):
                run.check_entries()
        self._check_inspected_threads()

    def _check_inspected_threads(self) -> None:
        """Only a graph's run can replay its entries."""
        resumed_thread_ids = {run.address[0] for run in self.runs}
        for thread_id in self.superseded_thread_ids - resumed_thread_ids:
            self.fail_reset(thread_id)
        for thread_id, entries in self.inspected_threads.items():
            for entry in entries if thread_id not in resumed_thread_ids else ():
                if self.index.loop_records.get(entry.id) != [] and not entry.emissions:
                    self.fail_restore(
                        f"an earlier attempt ran the graph on thread {thread_id}, and this one "
                        "has only read its state; call the graph with the input None, which "
                        "restores the output of its finished nodes without running them"
                    )
