"""Follows the items that leave the loop over a graph, and are written later or by another task.

A record that is such an item belongs to the try that emitted it. A record that combines items
cannot be split, so one that repeats the text of a failed try fails the activity's attempt.
"""

import copy
import json
import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from langchain_core.messages import BaseMessage

from ..._savepoint_tree import SavepointNode
from .._activity_output import ActivityOutput

FieldPath = tuple[object, ...]
Delivery = tuple[object, str, SavepointNode]
"""An item's payload, the id of its task, and its savepoint."""


class _ItemText(str):
    """Equal strings can be one object, whereas each instance of a subclass has its own identity."""

    __slots__ = ()


def copy_payload(payload: object) -> object:
    """Gives a custom item its own identity, because several tries may emit the same object."""
    if type(payload) in (str, _ItemText):
        return _ItemText(payload)
    return copy.copy(payload) if type(payload) in (dict, list) else payload


class DeliveredItems:
    """The custom items and model tokens that one activity attempt's own loops have received."""

    def __init__(self) -> None:
        self._deliveries: list[Delivery] = []
        """Keeps each payload alive, and with that its `id`."""
        self._savepoints_by_id: dict[int, SavepointNode] = {}
        self._batches: list[tuple[dict[FieldPath, str], list[Delivery]]] = []
        """The texts of each record that followed several items, which it may combine."""
        self._batch_start_index = 0

    def add_item(self, payload: object, task_id: str, savepoint: SavepointNode) -> None:
        self._deliveries.append((payload, task_id, savepoint))
        if type(payload) in (_ItemText, dict, list):
            self._savepoints_by_id[id(payload)] = savepoint

    def end_batch(self, record: object) -> None:
        """Called for each record that the activity's own code writes, outside the graphs' tasks."""
        items = self._deliveries[self._batch_start_index :]
        self._batch_start_index += len(items)
        if len(items) > 1:
            self._batches.append((_join_fields([record]), items))

    def select_savepoint(
        self, record: object, caller_savepoint: SavepointNode | None
    ) -> SavepointNode | None:
        """Returns the savepoint of the item `record`, unless that would leave the caller's."""
        savepoint = self._savepoints_by_id.get(id(record))
        if savepoint and (savepoint.is_rolled_back or savepoint.is_within(caller_savepoint)):
            return savepoint
        return caller_savepoint

    def check_records(
        self, output: ActivityOutput[Any], graph_savepoints: Iterable[SavepointNode]
    ) -> None:
        """Raises an error if records that combine items have failed and kept items' text."""
        if not any(savepoint.is_rolled_back for _, _, savepoint in self._deliveries):
            return
        for batch_texts, items in self._batches:
            _check_texts(batch_texts, items)
        records = map(json.loads, output.list_records(None, graph_savepoints))
        written_texts = _join_fields(records)
        deliveries_by_task = defaultdict[str, list[Delivery]](list)
        for delivery in self._deliveries:
            deliveries_by_task[delivery[1]].append(delivery)
        for items in (self._deliveries, *deliveries_by_task.values()):
            _check_texts(written_texts, items)


def _check_texts(written_texts: dict[FieldPath, str], items: list[Delivery]) -> None:
    """Raises an error if `written_texts` repeat the text of `items` with that of failed tries."""
    texts = _join_fields(payload for payload, _, _ in items)
    kept_texts = _join_fields(payload for payload, _, node in items if not node.is_rolled_back)
    for path, kept_text in kept_texts.items():
        text = texts[path]
        is_mixed = kept_text and _normalize_text(text) != _normalize_text(kept_text)
        if is_mixed and any(_contains_text(written, text) for written in written_texts.values()):
            raise RuntimeError(
                "a record that combines a graph's items has the text of a failed try, in "
                f"{text[:80]!r}; write each item by itself, or write the graph's result"
            )


def _contains_text(written_text: str, text: str) -> bool:
    return _normalize_text(text) in _normalize_text(written_text)


def _normalize_text(text: str) -> str:
    """Ignores case, and the separators of a join."""
    return re.sub(r"[\s,;|]+", "", text).casefold()


def _join_fields(values: Iterable[object]) -> dict[FieldPath, str]:
    """Concatenates the strings that `values` have in each field."""
    texts = defaultdict[FieldPath, list[str]](list)

    def add_value(value: object, path: FieldPath) -> None:
        if isinstance(value, BaseMessage):
            texts[path].append(value.text)
        elif isinstance(value, str):
            texts[path].append(value)
        elif isinstance(value, dict):
            for name, member in value.items():
                add_value(member, (*path, name))
        elif isinstance(value, list | tuple):
            for element in value:
                add_value(element, path)

    for value in values:
        add_value(value, ())
    return {path: "".join(parts) for path, parts in texts.items()}
