import asyncio
import dataclasses
import json
import time
from collections.abc import Awaitable, Callable, Collection
from typing import Any

from ._errors import EpochStreamError
from ._node_pool import NodePool, Target
from ._operation_socket import MAX_MESSAGE_BYTES, OperationSocket

# The delay before another WebSocket to a URL at which one did not open. Each failure doubles it.
_MIN_RECONNECT_DELAY_SECONDS = 0.25
_MAX_RECONNECT_DELAY_SECONDS = 30


@dataclasses.dataclass
class _Fallback:
    delay_seconds: float = _MIN_RECONNECT_DELAY_SECONDS
    reconnect_time: float = 0


class OperationSender:
    """Sends the operations of a client's attempts over one WebSocket.

    An operation takes a request of its own if it exceeds a message, or if a proxy or an older node
    has no WebSocket.
    """

    def __init__(self, pool: NodePool) -> None:
        self.pool = pool
        self._socket: OperationSocket | None = None
        # These URLs get requests until a WebSocket has opened, because a proxy may never answer.
        self._fallbacks: dict[str, _Fallback] = {}
        self._open_sockets: set[OperationSocket] = set()

    async def close(self) -> None:
        sockets = list(self._open_sockets)
        for socket in sockets:
            socket.fail("the client was closed")
        await asyncio.gather(*(socket.task for socket in sockets), return_exceptions=True)

    def send_operation(
        self, operation: str, body: bytes, ambiguous_codes: Collection[str] = ()
    ) -> Awaitable[Any]:
        """`body` includes `op`. Except for an abort, an attempt's operations must not overlap."""
        unavailable_socket: OperationSocket | None = None

        async def send_copy(target: Target, timeout_seconds: float) -> Any:
            nonlocal unavailable_socket
            # A line feed separates the operations of a message.
            fits_message = len(body) <= MAX_MESSAGE_BYTES and b"\n" not in body
            socket = self._get_socket(target, timeout_seconds) if fits_message else None
            if socket is None:
                path = f"/v1/attempts/{operation}"
                reply = await self.pool.send_copy(target, timeout_seconds, "POST", path, body)
                return json.loads(reply.body)
            target.copy_from(socket.target)
            if not socket.is_accepted:
                target.is_unsent = True
                await socket.wait_for_greeting()
                target.is_unsent = False
            try:
                return await socket.send_operation(body, timeout_seconds)
            except EpochStreamError as error:
                # One refusal can be due to an election. A second suggests that the node is cut off.
                if error.code == "UNAVAILABLE":
                    socket.is_usable &= unavailable_socket is not socket
                    unavailable_socket = socket
                raise

        return self.pool.send_with_resends(send_copy, True, ambiguous_codes)

    def call_after_interval(self, callback: Callable[[], None]) -> None:
        """Calls back when the node wants the next appends, which may be at once."""
        if self._socket is None:
            callback()
        else:
            self._socket.call_after_interval(callback)

    def end_interval(self) -> None:
        if self._socket is not None:
            self._socket.end_interval()

    def _get_socket(self, target: Target, timeout_seconds: float) -> OperationSocket | None:
        if self._socket is not None and not self._socket.is_usable:
            self._update_fallback(self._socket)
            self._socket = None
        if self._socket is None:
            fallback = self._fallbacks.get(target.url)
            if fallback is not None and time.monotonic() < fallback.reconnect_time:
                return None
            self.pool.check_open()
            socket = self._socket = OperationSocket(self.pool, target, timeout_seconds)
            self._open_sockets.add(socket)
            socket.task.add_done_callback(lambda _task: self._open_sockets.discard(socket))
        is_probe = self._socket.target.url in self._fallbacks and not self._socket.has_opened
        return None if is_probe else self._socket

    def _update_fallback(self, ended_socket: OperationSocket) -> None:
        url = ended_socket.target.url
        if ended_socket.has_opened:
            self._fallbacks.pop(url, None)
        else:
            fallback = self._fallbacks.setdefault(url, _Fallback())
            fallback.reconnect_time = time.monotonic() + fallback.delay_seconds
            fallback.delay_seconds = min(2 * fallback.delay_seconds, _MAX_RECONNECT_DELAY_SECONDS)
