"""The immutable rows of a journal, and the serialization of stream items."""

from collections.abc import Iterable
from dataclasses import dataclass, field, fields, is_dataclass
from typing import TYPE_CHECKING, Any

from langchain_core.messages import BaseMessage
from pydantic import BaseModel

if TYPE_CHECKING:
    from ._scopes import Emission

RECORDS = "records"
ITEMS = "items"
EVENTS = "events"
INTERRUPT_MODE = "interrupt"
"""No loop gets such an item again, because the activity has answered the interrupt."""
_TUPLE_KEY = "__epochstream_tuple__"


@dataclass(eq=False)
class Entry:
    """A record that a task has written, or a stream item or event for one loop."""

    id: str
    kind: str
    depth: int
    """The number of graphs around the loop that reads it. It is 0 for a record."""
    mode: str
    type_name: str | None
    """The serializer's name for the format of `data`. If None, `data` is its error message."""
    data: bytes
    is_exact: bool
    """Whether deserialization returns an equal value."""
    emissions: list["Emission"] = field(default_factory=list)
    """Its occurrences in the current attempt."""

    def encode_row(self) -> list[object]:
        return [self.id, self.kind, self.depth, self.mode, self.type_name, self.data, self.is_exact]

    def is_for_outermost_loop(self) -> bool:
        return self.kind != RECORDS and self.depth == 0

    def list_visible_emissions(self) -> list["Emission"]:
        return [emission for emission in self.emissions if emission.is_visible()]


@dataclass(frozen=True)
class Manifest:
    """The entries that one checkpoint adds to its parent's, or those of one task's result."""

    id: str
    parent_id: str | None
    entry_ids: list[str]
    covers_values: bool
    """Whether the ancestry accounts for the `values` item that a resume emits again."""

    def encode_row(self) -> list[object]:
        return [self.id, self.parent_id, self.entry_ids, self.covers_values]


class EntryIndex:
    """The entries and manifests that one attempt has created or loaded, by id."""

    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self.manifests: dict[str, Manifest] = {}
        self.loop_records: dict[str, list[bytes]] = {}
        """By entry id, what the activity's own loop wrote for each item that it has handled."""

    def add_entry(self, entry: Entry) -> Entry:
        """Returns the indexed entry, which is an earlier one if the id is known."""
        return self.entries.setdefault(entry.id, entry)

    def list_ancestry(self, manifest_id: str | None) -> list[Manifest]:
        """Returns the manifest and its ancestors, oldest first."""
        manifests = []
        while (manifest := self.manifests.get(manifest_id or "")) is not None:
            manifests.append(manifest)
            manifest_id = manifest.parent_id
        return manifests[::-1]

    def list_entries(self, manifests: Iterable[Manifest]) -> list[Entry]:
        """Raises a `KeyError` with the id of an entry that is missing."""
        entry_ids = dict.fromkeys(id for manifest in manifests for id in manifest.entry_ids)
        return [self.entries[entry_id] for entry_id in entry_ids]


def encode_item(serde: Any, item: object) -> tuple[str | None, bytes, bool]:
    """Returns the fields `type_name`, `data` and `is_exact` of the item's entry."""
    try:
        objects: list[object] = []
        type_name, data = serde.dumps_typed(_mark_tuples(item, objects))
    except Exception as error:  # noqa: BLE001 - It matters only to a resume that needs the item.
        return None, str(error).encode(errors="replace"), False
    try:
        is_exact = not objects or _is_equivalent(
            objects, serde.loads_typed(serde.dumps_typed(objects))
        )
    except Exception:  # noqa: BLE001 - The serializer and `__eq__` are the application's.
        is_exact = False
    return type_name, data, is_exact


def _is_equivalent(original: Any, decoded: Any) -> bool:
    """Within an object, a tuple may return as a list, as it does in the graph's own state."""
    if isinstance(original, list | tuple) and isinstance(decoded, list | tuple):
        return len(original) == len(decoded) and all(map(_is_equivalent, original, decoded))
    if isinstance(original, dict) and isinstance(decoded, dict):
        return _is_equivalent(list(original.items()), list(decoded.items()))
    if type(original) is type(decoded) and (
        is_dataclass(original) or isinstance(original, BaseModel)
    ):
        names = (
            [item.name for item in fields(original)] if is_dataclass(original) else vars(original)
        )
        return all(
            _is_equivalent(getattr(original, name), getattr(decoded, name)) for name in names
        )
    return bool(original == decoded)


def decode_item(serde: Any, entry: Entry) -> Any:
    return _restore_tuples(serde.loads_typed((entry.type_name, entry.data)))


def _mark_tuples(value: Any, objects: list[object]) -> Any:
    """The serializer returns lists for tuples. Adds what it may also alter to `objects`."""
    value_type = type(value)
    if value_type is dict:
        return {key: _mark_tuples(member, objects) for key, member in value.items()}
    if value_type is list:
        return [_mark_tuples(element, objects) for element in value]
    if value_type is tuple:
        return {_TUPLE_KEY: [_mark_tuples(element, objects) for element in value]}
    if isinstance(value, str) and value_type.__module__.startswith("epochstream."):
        return str(value)
    is_message = isinstance(value, BaseMessage) and getattr(value, "artifact", None) is None
    if not is_message and value is not None and value_type not in (str, int, float, bool, bytes):
        objects.append(value)
    return value


def _restore_tuples(value: Any) -> Any:
    if type(value) is list:
        return [_restore_tuples(element) for element in value]
    if type(value) is not dict:
        return value
    if _TUPLE_KEY in value:
        return tuple(_restore_tuples(value[_TUPLE_KEY]))
    return {key: _restore_tuples(member) for key, member in value.items()}
