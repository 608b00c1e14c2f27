import asyncio
import threading
from concurrent.futures import Future

_MAX_QUEUED_BYTES = 1 << 20

# A record, or the sequences of a rollback.
Write = bytes | list[range]


class RecordQueue:
    """Passes records from any thread to one task, without waiting for that task's event loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._waiting_thread_id: int | None = None
        self._lock = threading.Lock()
        self._has_changed = asyncio.Event()
        self._records: list[Write] = []
        self._size_bytes = 0
        self._capacity: Future[None] | None = None
        self._is_closed = False

    def add_record(self, record: Write) -> "Future[None] | None":
        """If the queue is full, returns a future that completes once it is not."""
        with self._lock:
            if self._is_closed:
                return None
            if not self._records:
                self._loop.call_soon_threadsafe(self._has_changed.set)
            self._records.append(record)
            self._size_bytes += len(record)
            if self._size_bytes > _MAX_QUEUED_BYTES and self._capacity is None:
                self._capacity = Future()
            return self._capacity

    def can_be_bypassed(self) -> bool:
        """Whether the caller is on the event loop, and the task has handled all records."""
        return self._waiting_thread_id == threading.get_ident() and not self._records

    async def take_records(self) -> list[Write]:
        """Returns no records once the queue is closed and empty."""
        while not (records := self._remove_records()) and not self._is_closed:
            self._waiting_thread_id = threading.get_ident()
            await self._has_changed.wait()
            self._waiting_thread_id = None
            self._has_changed.clear()
        return records

    def close(self, *, discard: bool) -> None:
        """Call it on the event loop. Later records are ignored."""
        with self._lock:
            self._is_closed = True
        self._waiting_thread_id = None
        if discard:
            self._remove_records()
        self._has_changed.set()

    def _remove_records(self) -> list[Write]:
        with self._lock:
            records, capacity = self._records, self._capacity
            self._records, self._capacity, self._size_bytes = [], None, 0
        if capacity is not None:
            capacity.set_result(None)
        return records
