import asyncio
import json
import time
from dataclasses import dataclass, field

from ._encoding import JSON_LINES_CONTENT_TYPE
from ._errors import EpochStreamError
from ._node_pool import NodePool

# A request stays below nginx's default limit of 1 MiB, unless a single record exceeds that.
MAX_BATCH_BYTES = 1 << 19

_BATCH_INTERVAL_SECONDS = 0.005
_MAX_OPERATION_COUNT = 1000


@dataclass
class _Batch:
    operations: list[bytes] = field(default_factory=list)
    size_bytes: int = 0
    statuses: "list[asyncio.Future[int | None]]" = field(default_factory=list)

    def set_result(self, index: int, status: int | None) -> None:
        if not self.statuses[index].done():
            self.statuses[index].set_result(status)


class AppendBatcher:
    """Lets the appends of a client's attempts share requests, which cost far more than records.

    An idle client sends at once. A busy one sends a request per interval without waiting for
    earlier replies. Each result arrives by itself, so a stalled stream delays no other.
    """

    def __init__(self, pool: NodePool) -> None:
        self._pool = pool
        self._open_batch: _Batch | None = None
        self._next_send_time = 0.0
        self._tasks: set[asyncio.Task[None]] = set()

    async def send_append(self, members: bytes) -> None:
        """`members` is the operation's JSON object without its braces."""
        if len(members) < MAX_BATCH_BYTES // 2:
            batch = self._get_open_batch()
            status: asyncio.Future[int | None] = asyncio.get_running_loop().create_future()
            batch.statuses.append(status)
            batch.operations.append(b'{"op":"append",%b}' % members)
            batch.size_bytes += len(members)
            if await status == 200:
                return
        # An append that failed in its batch gets its own resends or error.
        await self._pool.send_request("POST", "/v1/attempts/append", b"{%b}" % members)

    def _get_open_batch(self) -> _Batch:
        batch = self._open_batch
        if (
            batch is None
            or batch.size_bytes >= MAX_BATCH_BYTES
            or len(batch.operations) >= _MAX_OPERATION_COUNT
        ):
            batch = self._open_batch = _Batch()
            task = asyncio.create_task(self._send_batch(batch))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        return batch

    async def _send_batch(self, batch: _Batch) -> None:
        def handle_line(line: bytes) -> None:
            result = json.loads(line)
            batch.set_result(result["index"], result["status"])

        await asyncio.sleep(self._next_send_time - time.monotonic())
        self._next_send_time = time.monotonic() + _BATCH_INTERVAL_SECONDS
        if self._open_batch is batch:
            self._open_batch = None
        body = b'{"operations":[%b]}' % b",".join(batch.operations)
        headers = {"Accept": JSON_LINES_CONTENT_TYPE}
        try:
            reply = await self._pool.send_request(
                "POST", "/v1/attempts/batch", body, headers, on_line=handle_line
            )
            for index, result in enumerate(json.loads(reply.body)["results"] if reply.body else ()):
                batch.set_result(index, result["status"])
        except Exception as error:  # noqa: BLE001 - Each append raises it.
            # A single operation may have caused a final refusal of the whole request.
            if not isinstance(error, EpochStreamError) or error.is_retryable:
                for future in batch.statuses:
                    if not future.done():
                        future.set_exception(error)
        finally:
            for index in range(len(batch.statuses)):
                batch.set_result(index, None)
