"""One WebSocket to a node. Operations share its messages, and each result arrives by itself."""

import asyncio
import dataclasses
import json
import time
from collections import deque
from collections.abc import Callable
from typing import Any

import aiohttp
from yarl import URL

from ._encoding import encode_json
from ._errors import EpochStreamError, SilenceError, create_unavailable_error
from ._node_pool import TRANSPORT_ERRORS, NodePool, Target

# The node's limits.
MAX_MESSAGE_BYTES = 1 << 16
_MAX_OPERATIONS_PER_MESSAGE = 1000

_TICK_SECONDS = 0.25
# Below the 60 s after which proxies close a silent connection by default.
_IDLE_TIMEOUT_SECONDS = 30


class OperationSocket:
    def __init__(self, pool: NodePool, target: Target, timeout_seconds: float) -> None:
        self.target = dataclasses.replace(target)
        self.is_usable = True
        """False once it has closed, or only waits for its last results."""
        self.is_accepted = False
        self.has_opened = False
        self._loop = asyncio.get_running_loop()
        self._has_greeting_ended = asyncio.Event()
        self._error: EpochStreamError | None = None
        self._unanswered: dict[int, asyncio.Future[Any]] = {}
        self._next_index = 0
        self._lines: deque[bytes] = deque()
        self._has_lines = asyncio.Event()
        self._interval_seconds = 0.0
        self._last_send_time = time.monotonic()
        self._interval_timer: asyncio.TimerHandle | None = None
        self._interval_callbacks: list[Callable[[], None]] = []
        self._timeout_seconds = timeout_seconds
        # Counted in ticks, so that a blocked event loop is not taken for a silent node.
        self._silence_seconds = 0.0
        self._ticker = self._loop.call_later(_TICK_SECONDS, self._check_silence)
        self.task = asyncio.create_task(self._run_connection(pool))

    async def wait_for_greeting(self) -> None:
        """Returns once the node accepts the token."""
        await self._has_greeting_ended.wait()
        if self._error is not None:
            raise self._error

    def send_operation(self, line: bytes, timeout_seconds: float) -> "asyncio.Future[Any]":
        """Returns the reply. The socket fails if the node is silent for `timeout_seconds`."""
        if self._error is not None:
            raise self._error
        if not self._unanswered or timeout_seconds > self._timeout_seconds:
            self._timeout_seconds = timeout_seconds
        if not self._lines:
            self.end_interval()
            self._has_lines.set()
        self._lines.append(line)
        reply = self._unanswered[self._next_index] = self._loop.create_future()
        self._next_index += 1
        return reply

    def call_after_interval(self, callback: Callable[[], None]) -> None:
        """A busy node advises an interval between messages, which any operation ends."""
        if self._interval_timer is None and self._interval_seconds and not self._lines:
            delay_seconds = self._last_send_time + self._interval_seconds - time.monotonic()
            if delay_seconds > 0:
                self._interval_timer = self._loop.call_later(delay_seconds, self.end_interval)
        if self._interval_timer is None:
            callback()
        else:
            self._interval_callbacks.append(callback)

    def end_interval(self) -> None:
        if self._interval_timer is not None:
            self._interval_timer.cancel()
            callbacks = self._interval_callbacks
            self._interval_timer, self._interval_callbacks = None, []
            for callback in callbacks:
                callback()

    def fail(self, reason: str, error_type: type[EpochStreamError] = EpochStreamError) -> None:
        detail = f"the WebSocket to {self.target.url} failed: {reason}"
        self._close(error_type(create_unavailable_error(detail).problem))

    def _close(self, error: EpochStreamError) -> None:
        if self._error is not None:
            return
        self._error = error
        self.is_usable = False
        self._ticker.cancel()
        self.end_interval()
        self._has_greeting_ended.set()
        for reply in self._unanswered.values():
            if not reply.done():
                reply.set_exception(error)
        self._unanswered.clear()
        if self.task is not asyncio.current_task():
            self.task.cancel()

    async def _run_connection(self, pool: NodePool) -> None:
        url = URL(self.target.url + "/v1/attempts/socket", encoded=True)
        socket = None
        try:
            # Closing a session drops its connection at once. A failed node answers no close frame.
            async with pool.create_session() as session:
                socket = await session.ws_connect(url, autoclose=False, max_msg_size=0)
                self.has_opened = pool.has_reached_node = True
                sender = asyncio.create_task(self._send_messages(socket))
                try:
                    while self._error is None:
                        self._handle_message(await socket.receive())
                finally:
                    sender.cancel()
        except Exception as error:  # noqa: BLE001 - Each operation raises it.
            self.fail(str(error) or type(error).__name__)
        finally:
            self.fail("it was closed")
            if socket is not None:
                await socket.close()

    async def _send_messages(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        try:
            token = self.target.token
            await socket.send_bytes(encode_json({"token": token} if token else {}))
            while True:
                await self._has_lines.wait()
                while self._lines:
                    self._last_send_time = time.monotonic()
                    await socket.send_bytes(self._take_message())
                self._has_lines.clear()
        except TRANSPORT_ERRORS as error:
            self.fail(str(error) or type(error).__name__)

    def _take_message(self) -> bytes:
        lines = [self._lines.popleft()]
        size_bytes = len(lines[0])
        while self._lines and len(lines) < _MAX_OPERATIONS_PER_MESSAGE:
            size_bytes += len(self._lines[0]) + len(b"\n")
            if size_bytes > MAX_MESSAGE_BYTES:
                break
            lines.append(self._lines.popleft())
        return b"\n".join(lines)

    def _handle_message(self, message: aiohttp.WSMessage) -> None:
        if message.type is not aiohttp.WSMsgType.TEXT:
            self.fail("the connection was closed")
            return
        self._silence_seconds = 0
        for line in json.loads("[" + message.data.rstrip().replace("\n", ",") + "]"):
            if "index" not in line:
                self._handle_notice(line)
            elif not (reply := self._unanswered.pop(line.pop("index"))).done():
                if line["status"] == 200:
                    reply.set_result(line)
                else:
                    reply.set_exception(EpochStreamError(line))

    def _handle_notice(self, line: dict[str, Any]) -> None:
        """It accepts or refuses the token, gives advice, or is a keep-alive."""
        if "intervalMs" in line:
            self._interval_seconds = line["intervalMs"] / 1000
        elif line.get("status") == 200:
            self.is_accepted = True
            self._has_greeting_ended.set()
        elif "status" in line and self.is_accepted:
            # The refusal says nothing about the operations that were sent.
            self.fail(str(EpochStreamError(line)))
        elif "status" in line:
            self._close(EpochStreamError(line))

    def _check_silence(self) -> None:
        self._ticker = self._loop.call_later(_TICK_SECONDS, self._check_silence)
        if self._unanswered or not self.is_accepted:
            self._silence_seconds += _TICK_SECONDS
            if self._silence_seconds > self._timeout_seconds:
                self.fail(f"no data arrived for {self._timeout_seconds} s", SilenceError)
        elif not self.is_usable or time.monotonic() - self._last_send_time > _IDLE_TIMEOUT_SECONDS:
            self.fail("it was closed")
