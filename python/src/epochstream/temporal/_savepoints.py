"""Retries and resumes within an activity."""

import base64
import json
import zlib
from typing import Any

from temporalio import activity
from typing_extensions import Self

from .._encoding import encode_record
from .._savepoint_tree import SavepointNode
from ._activity_output import current_savepoint, get_output
from ._headers import POSITION_HEADER
from ._interruptions import CHECKPOINT_VERSION_FIELD
from ._position import decode_position

_MAX_CHECKPOINT_BYTES = 1 << 20
# Temporal terminates a workflow whose state exceeds 8 MiB. The n-th oldest of its pending activities
# had at least n - 1 concurrent ones, so 2,000 shares of this size add up to under 6 MiB in base64.
_COMPRESSED_BUDGET_BYTES = 1 << 19


class SavepointBlock:
    """The result of `savepoint()`."""

    def __init__(self) -> None:
        self._output = get_output("savepoint")
        self._node: SavepointNode | None = None

    def __enter__(self) -> Self:
        if self._node is not None:
            raise RuntimeError("a savepoint can be entered only once; call savepoint() again")
        self._node = self._output.open_savepoint(self._output.find_savepoint())
        self._previous = current_savepoint.get()
        current_savepoint.set(self._node)
        return self

    def __exit__(self, error_type: type[BaseException] | None, *exception_info: object) -> None:
        assert self._node is not None
        # The garbage collector closes a generator at any time, even in another activity's context.
        if error_type is not GeneratorExit:
            current_savepoint.set(self._previous)
        # A loop that leaves a generator is no failure, and its later writes are in the block too.
        self._output.close_savepoint(self._node, roll_back=error_type not in (None, GeneratorExit))

    async def __aenter__(self) -> Self:
        return self.__enter__()

    async def __aexit__(
        self, error_type: type[BaseException] | None, *exception_info: object
    ) -> None:
        self.__exit__(error_type)


def savepoint() -> SavepointBlock:
    """Returns a context manager for `with` or `async with`, whose exception withdraws its records.

    Those include the records of nested savepoints, and of the tasks that the block starts. Records
    that other tasks write meanwhile stay. A block that is still running when the activity returns
    is rolled back.
    """
    return SavepointBlock()


def restore_checkpoint() -> Any:
    """Writes the records of an earlier attempt's last checkpoint again, and returns its progress.

    It returns None and writes nothing if there is no checkpoint, or if its progress is None. Call
    it before the first write.
    """
    output = get_output("restore_checkpoint")
    if output.has_checkpoints or output.next_sequence > 0 or output.find_savepoint() is not None:
        raise RuntimeError(
            "restore_checkpoint must be called once, before any write and outside any savepoint"
        )
    output.has_checkpoints = True
    output.retain_records()
    details = next(iter(activity.info().heartbeat_details), None)
    if not isinstance(details, dict) or details.get(CHECKPOINT_VERSION_FIELD) != 1:
        return None
    if details["progress"] is None:
        # The caller cannot tell it from an absent checkpoint, and so writes all records again.
        return None
    for record in zlib.decompress(base64.b64decode(details["records"])).splitlines():
        output.append_record(record, None)
    output.checkpoint_tags |= {tag: SavepointNode() for tag in details.get("tags", ())}
    return details["progress"]


def save_checkpoint(progress: object) -> None:
    """Sends a heartbeat with `progress`, which is a JSON value, and the attempt's records so far.

    It omits the records of savepoints that are still running in other tasks.
    """
    output = get_output("save_checkpoint")
    if not output.has_checkpoints:
        raise RuntimeError(
            "save_checkpoint needs an earlier restore_checkpoint, or a retry would lose the records"
        )
    if output.is_in_open_savepoint(output.find_savepoint()):
        raise RuntimeError(
            "save_checkpoint cannot run in a savepoint, which may yet be rolled back"
        )
    # The SDK encodes the details later, when the caller may have changed `progress`.
    progress = json.loads(encode_record(progress))
    records, tags = output.list_settled_records()
    lines = b"\n".join(records)
    if len(lines) > _MAX_CHECKPOINT_BYTES:
        raise ValueError(
            f"the attempt's records have {len(lines)} bytes, but a checkpoint holds at most "
            f"{_MAX_CHECKPOINT_BYTES}; split the work into several activities"
        )
    compressed = zlib.compress(lines, zlib.Z_BEST_SPEED)
    header = output.headers.get(POSITION_HEADER)
    concurrent_count = len(decode_position(header).concurrent_tasks) if header else 0
    if len(compressed) > (max_bytes := _COMPRESSED_BUDGET_BYTES // (concurrent_count + 1)):
        raise ValueError(
            f"the attempt's records have {len(compressed)} bytes compressed, but beside "
            f"{concurrent_count} concurrent activities a checkpoint holds at most {max_bytes}; "
            "split the work into several activities, or run fewer at a time"
        )
    activity.heartbeat(
        {
            CHECKPOINT_VERSION_FIELD: 1,
            "progress": progress,
            "records": base64.b64encode(compressed).decode(),
            "tags": tags,
        }
    )
