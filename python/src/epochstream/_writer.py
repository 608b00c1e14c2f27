import asyncio
import dataclasses
import enum
import secrets
from collections import deque
from collections.abc import Iterable, Mapping
from typing import Any

from ._encoding import (
    check_encoded_record,
    create_fields,
    decode_dataclass,
    encode_json,
    encode_record,
    get_record_type,
)
from ._errors import EpochStreamError, create_unavailable_error
from ._operation_sender import OperationSender
from ._savepoint_tree import SavepointNode, encode_ranges
from ._types import CommitResult, Epoch, WriterId

# A request stays below nginx's default limit of 1 MiB, unless a single record exceeds that.
_MAX_BATCH_BYTES = 1 << 19
# Ends a cycle of streams that name each other as `next`.
_MAX_REDIRECT_COUNT = 64
# A delete erases the evidence of an outcome that an unanswered copy delivered.
_AMBIGUOUS_OUTCOME_CODES = ("STREAM_NOT_FOUND", "NOT_OPEN")


class _State(enum.Enum):
    OPEN = enum.auto()
    SEALED = enum.auto()
    ABORTED = enum.auto()


def encode_writer_id(writer_id: WriterId) -> dict[str, Any]:
    return {field.name: getattr(writer_id, field.name) for field in dataclasses.fields(WriterId)}


def _encode_operation(operation: str, writer_id: WriterId, fields: Mapping[str, Any]) -> bytes:
    return encode_json({"op": operation, **encode_writer_id(writer_id), **fields})


async def _send_until_resolved(sender: OperationSender, operation: str, body: bytes) -> None:
    await sender.pool.repeat_until_resolved(lambda: sender.send_operation(operation, body))


class AttemptWriter:
    """Writes one attempt. `Client.open_attempt` creates it.

    One append is in flight at a time, with the records that accumulated during the previous one.
    After an append has failed, `append`, `flush` and `prepare` raise its error.
    """

    def __init__(
        self,
        sender: OperationSender,
        writer_id: WriterId,
        open_fields: Mapping[str, Any],
    ) -> None:
        self.id = writer_id
        """Store `id.writer` atomically with the engine's completion."""
        self._sender = sender
        append_fields = {"contentType": open_fields["contentType"]}
        self._append_prefix = _encode_operation("append", writer_id, append_fields)[:-1]
        self._open_fields = open_fields
        self._record_type = get_record_type(open_fields["contentType"])
        self._state = _State.OPEN
        # Each element is a record, or the sequences of a rollback.
        self._unsent_records: deque[bytes | list[int]] = deque()
        self._next_sequence = 0
        self._unacknowledged_bytes = 0
        self._acknowledged_count = 0
        # The sequences below this one skip the interval: the first, and those that `flush` awaits.
        self._urgent_end_sequence = 1
        self._send_task: asyncio.Task[None] | None = None
        self._is_send_scheduled = False
        self._error: Exception | None = None

    async def append(self, record: object) -> None:
        """Queues a copy of `record`, and waits only if the queue is full."""
        await self._append_valid_json(encode_record(record, self._record_type))

    async def append_encoded(self, encoded_record: bytes) -> None:
        """Like `append`, for a record that is already the text of one JSON value in UTF-8."""
        check_encoded_record(encoded_record)
        await self._append_valid_json(bytes(encoded_record))

    async def _append_valid_json(self, encoded_record: bytes) -> None:
        self._queue_write("append to", encoded_record)
        self._unacknowledged_bytes += len(encoded_record)
        if self._unacknowledged_bytes > 2 * _MAX_BATCH_BYTES:
            await self.flush()

    def _try_append_encoded(self, encoded_record: bytes) -> bool:
        """Returns False and queues nothing if `append_encoded` would wait, or has an error."""
        size_bytes = self._unacknowledged_bytes + len(encoded_record)
        if self._error is not None or size_bytes > 2 * _MAX_BATCH_BYTES:
            return False
        self._queue_write("append to", encoded_record)
        self._unacknowledged_bytes = size_bytes
        return True

    def create_savepoint(self) -> "Savepoint":
        """Returns a savepoint, whose records can be withdrawn until `prepare`."""
        return Savepoint(self, SavepointNode())

    async def roll_back_ranges(self, ranges: Iterable[range]) -> None:
        """Queues a rollback of ascending sequences. It takes the next sequence itself."""
        self._queue_write("rollback in", encode_ranges(ranges))

    def _check_writable(self, operation: str) -> None:
        if self._error is not None:
            raise self._error
        if self._state is not _State.OPEN:
            raise RuntimeError(f"{operation} {self.id.stream!r} after prepare or abort")

    def _queue_write(self, operation: str, write: bytes | list[int]) -> None:
        self._check_writable(operation)
        self._unsent_records.append(write)
        self._next_sequence += 1
        self._schedule_send()

    def _schedule_send(self) -> None:
        """A task that waited for the interval would cost each record an event loop iteration."""
        if self._send_task is not None or self._is_send_scheduled or not self._unsent_records:
            return
        self._is_send_scheduled = True
        if self._acknowledged_count < self._urgent_end_sequence:
            self._start_send()
        else:
            self._sender.call_after_interval(self._start_send)

    def _start_send(self) -> None:
        if self._is_send_scheduled:
            self._is_send_scheduled = False
            self._send_task = asyncio.create_task(self._send_queue())

    async def flush(self) -> None:
        """Waits until the cluster has acknowledged all appended records."""
        end_sequence = self._next_sequence
        self._start_send()
        if self._send_task is not None:
            self._urgent_end_sequence = end_sequence
            self._sender.end_interval()
            await asyncio.wait([self._send_task])
        if self._error is None and self._acknowledged_count < end_sequence:
            self._error = self._create_unsent_error()
        if self._error is not None:
            raise self._error

    def _create_unsent_error(self) -> EpochStreamError:
        attempt = f"attempt {list(self.id.epoch)} of {self.id.stream!r}"
        if self._state is _State.ABORTED:
            detail = f"{attempt} was aborted by its writer"
            return EpochStreamError({"status": 409, "code": "FENCED", "detail": detail})
        return create_unavailable_error(
            f"the task that sends the records of {attempt} was canceled"
        )

    async def prepare(self, *, close: bool = False) -> None:
        """Seals the attempt. Report its completion to the engine only after this returns.

        It waits for the outcomes of earlier prepared attempts. With `close`, the commit also
        closes the stream.
        """
        if self._state is _State.ABORTED:
            raise RuntimeError(f"prepare of {self.id.stream!r} after abort")
        self._state = _State.SEALED
        await self.flush()
        fields = create_fields(record_count=self._next_sequence, close=close, ordered=True)
        body = _encode_operation("prepare", self.id, fields)
        await _send_until_resolved(self._sender, "prepare", body)

    async def commit(self) -> CommitResult:
        """Publishes the records. Call it only after the engine has accepted the completion."""
        return decode_dataclass(CommitResult, await self._send_outcome("commit", {}))

    async def abort(self) -> None:
        """Withdraws the records. Call it only if the attempt certainly did not complete."""
        self._state = _State.ABORTED
        self._unsent_records.clear()
        fields = {name: self._open_fields[name] for name in ("startedAtMs", "contentType")}
        await self._send_outcome("abort", fields)

    async def _send_outcome(self, operation: str, fields: dict[str, Any]) -> Any:
        body = _encode_operation(operation, self.id, fields)
        return await self._sender.send_operation(operation, body, _AMBIGUOUS_OUTCOME_CODES)

    async def _send_queue(self) -> None:
        """Sends one operation, and the further ones that skip the interval.

        A canceled task stays in `_send_task`, so that no later record takes the sequences of its own.
        """
        try:
            while self._unsent_records:
                write = self._unsent_records.popleft()
                if isinstance(write, bytes):
                    await self._send_records(self._take_records(write))
                else:
                    await self._send_rollback(write)
                if self._acknowledged_count >= self._urgent_end_sequence:
                    break
        except Exception as error:  # noqa: BLE001 - The next call raises it.
            self._error = error
            self._unsent_records.clear()
        self._send_task = None
        self._schedule_send()

    def _take_records(self, first_record: bytes) -> list[bytes]:
        records = [first_record]
        size_bytes = len(first_record)
        while self._unsent_records and isinstance(record := self._unsent_records[0], bytes):
            size_bytes += len(record) + len(b",")
            if size_bytes > _MAX_BATCH_BYTES:
                break
            records.append(record)
            self._unsent_records.popleft()
        return records

    async def _send_rollback(self, sequences: list[int]) -> None:
        fields = create_fields(sequence=self._acknowledged_count, sequences=sequences)
        await self._sender.send_operation(
            "rollback", _encode_operation("rollback", self.id, fields)
        )
        self._acknowledged_count += 1

    async def _send_records(self, records: list[bytes]) -> None:
        """Splits a request that exceeds the limit of a node or a proxy."""
        parts = (self._append_prefix, self._acknowledged_count, b",".join(records))
        try:
            await self._sender.send_operation("append", b'%b,"sequence":%d,"records":[%b]}' % parts)
        except EpochStreamError as error:
            if error.status != 413 or len(records) == 1:
                raise
            await self._send_records(records[: len(records) // 2])
            await self._send_records(records[len(records) // 2 :])
        else:
            self._acknowledged_count += len(records)
            self._unacknowledged_bytes -= sum(map(len, records))


class Savepoint:
    """A part of an attempt's records that can be withdrawn by itself.

    The records of several savepoints may interleave. One that is kept needs no cleanup.
    """

    def __init__(self, writer: AttemptWriter, node: SavepointNode) -> None:
        self._writer = writer
        self._node = node

    async def append(self, record: object) -> None:
        """Like `AttemptWriter.append`. After a rollback it raises an error."""
        writer = self._writer
        encoded_record = encode_record(record, writer._record_type)
        writer._check_writable("append to")
        self._node.check_writable()
        self._node.add_sequence(writer._next_sequence)
        await writer._append_valid_json(encoded_record)

    def create_savepoint(self) -> "Savepoint":
        """Returns a nested savepoint, whose records a rollback of this one also withdraws."""
        return Savepoint(self._writer, SavepointNode(self._node))

    async def roll_back(self) -> None:
        """Withdraws the records. It is queued like an append, and a repeated call does nothing."""
        if ranges := self._node.list_ranges():
            await self._writer.roll_back_ranges(ranges)
        self._node.mark_rolled_back()


async def open_attempt(
    sender: OperationSender,
    stream: str,
    producer: str,
    epoch: Epoch,
    fields: dict[str, Any],
) -> AttemptWriter:
    """Follows the redirects of superseded generations."""
    writer_id = WriterId(stream, producer, epoch, secrets.token_hex(16))
    redirect_count = 0
    while True:
        try:
            await _send_until_resolved(sender, "open", _encode_operation("open", writer_id, fields))
            return AttemptWriter(sender, writer_id, fields)
        except EpochStreamError as error:
            is_redirect = error.code == "SUPERSEDED" and error.problem.get("next")
            if not is_redirect or redirect_count == _MAX_REDIRECT_COUNT:
                raise
            writer_id = WriterId(
                error.problem["next"],
                error.problem.get("producer", writer_id.producer),
                (error.problem.get("run", writer_id.epoch[0]), epoch[1], epoch[2]),
                writer_id.writer,
            )
        fields = {name: value for name, value in fields.items() if name != "seed"}
        redirect_count += 1
