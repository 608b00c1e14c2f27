"""The synchronous form. It runs the asyncio client on a background thread, and adds no logic."""

import asyncio
import contextlib
import functools
import sys
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from typing_extensions import Self, Unpack

from ._client import Client
from ._node_pool import ClientOptions
from ._types import WriterId
from ._writer import AttemptWriter, Savepoint

P = ParamSpec("P")
T = TypeVar("T")
Delegate = TypeVar("Delegate")


class _LoopThread:
    """Starts at its first call, so that a process can fork until then."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._is_stopped = False
        self._loop: asyncio.AbstractEventLoop | None = None
        self._thread: threading.Thread | None = None

    def _has_lost_thread(self) -> bool:
        """A fork copies no other thread, and an exiting interpreter no longer runs this one."""
        return self._thread is not None and (sys.is_finalizing() or not self._thread.is_alive())

    def run_function(self, function: Callable[[], Awaitable[T]]) -> T:
        async def await_result() -> T:
            return await function()

        if threading.current_thread() is self._thread:
            raise RuntimeError("a callback of a SyncClient cannot call that client")
        if not self._is_stopped and self._has_lost_thread():
            raise RuntimeError(
                "the SyncClient was used before a fork, or its process is exiting; "
                "create another client in the child process"
            )
        with self._lock:
            if self._is_stopped:
                raise RuntimeError("the epochstream client is closed")
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                thread = threading.Thread(
                    target=self._loop.run_forever, name="epochstream", daemon=True
                )
                thread.start()
                self._thread = thread
            future = asyncio.run_coroutine_threadsafe(await_result(), self._loop)
        try:
            return future.result()
        finally:
            # Has an effect only if the wait was interrupted, as by KeyboardInterrupt.
            future.cancel()

    def stop(self, release_resources: Callable[[], Awaitable[None]]) -> None:
        async def cancel_tasks() -> None:
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            await asyncio.get_running_loop().shutdown_asyncgens()
            await release_resources()

        if self._has_lost_thread():
            return
        with self._lock:
            was_stopped, self._is_stopped = self._is_stopped, True
        if was_stopped or self._loop is None or self._thread is None:
            return
        asyncio.run_coroutine_threadsafe(cancel_tasks(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


class _Wrapper(Generic[Delegate]):
    def __init__(self, delegate: Delegate, loop_thread: _LoopThread) -> None:
        self._delegate = delegate
        self._loop_thread = loop_thread


def _wrap_method(
    method: Callable[Concatenate[Delegate, P], Awaitable[T]],
) -> Callable[Concatenate[_Wrapper[Delegate], P], T]:
    @functools.wraps(method)
    def call_method(self: _Wrapper[Delegate], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._loop_thread.run_function(lambda: method(self._delegate, *args, **kwargs))

    return call_method


def _wrap_generator(
    method: Callable[Concatenate[Delegate, P], AsyncGenerator[T, None]],
) -> Callable[Concatenate[_Wrapper[Delegate], P], Generator[T, None, None]]:
    @functools.wraps(method)
    def iterate_items(
        self: _Wrapper[Delegate], /, *args: P.args, **kwargs: P.kwargs
    ) -> Generator[T, None, None]:
        items = method(self._delegate, *args, **kwargs)
        try:
            while True:
                yield self._loop_thread.run_function(items.__anext__)
        except StopAsyncIteration:
            return
        finally:
            # A stopped loop has closed the generator, and a cancellation is closing a running one.
            with contextlib.suppress(RuntimeError):
                self._loop_thread.run_function(items.aclose)

    return iterate_items


class SyncSavepoint(_Wrapper[Savepoint]):
    """The blocking form of `Savepoint`."""

    def create_savepoint(self) -> "SyncSavepoint":
        return SyncSavepoint(self._delegate.create_savepoint(), self._loop_thread)

    append = _wrap_method(Savepoint.append)
    roll_back = _wrap_method(Savepoint.roll_back)


class SyncAttemptWriter(_Wrapper[AttemptWriter]):
    """The blocking form of `AttemptWriter`. Records are sent in the background."""

    @property
    def id(self) -> WriterId:
        return self._delegate.id

    def create_savepoint(self) -> SyncSavepoint:
        return SyncSavepoint(self._delegate.create_savepoint(), self._loop_thread)

    append = _wrap_method(AttemptWriter.append)
    append_encoded = _wrap_method(AttemptWriter.append_encoded)
    roll_back_ranges = _wrap_method(AttemptWriter.roll_back_ranges)
    flush = _wrap_method(AttemptWriter.flush)
    prepare = _wrap_method(AttemptWriter.prepare)
    commit = _wrap_method(AttemptWriter.commit)
    abort = _wrap_method(AttemptWriter.abort)


def _wrap_writer_factory(
    method: Callable[Concatenate[Client, P], Awaitable[AttemptWriter]],
) -> Callable[Concatenate[_Wrapper[Client], P], SyncAttemptWriter]:
    @functools.wraps(method)
    def open_writer(self: _Wrapper[Client], /, *args: P.args, **kwargs: P.kwargs) -> Any:
        return SyncAttemptWriter(_wrap_method(method)(self, *args, **kwargs), self._loop_thread)

    return open_writer


class SyncClient(_Wrapper[Client]):
    """The blocking form of `Client`. Threads can share it, and processes until its first call."""

    def __init__(self, urls: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        super().__init__(Client(urls, **options), _LoopThread())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls that are in progress on other threads raise `CancelledError`."""
        self._loop_thread.stop(self._delegate.close)

    open_attempt = _wrap_writer_factory(Client.open_attempt)
    read_events = _wrap_generator(Client.read_events)
    read_records = _wrap_method(Client.read_records)
    read_history = _wrap_method(Client.read_history)
    read_feed = _wrap_method(Client.read_feed)
    follow_feed = _wrap_generator(Client.follow_feed)
    create_stream = _wrap_method(Client.create_stream)
    describe_stream = _wrap_method(Client.describe_stream)
    close_stream = _wrap_method(Client.close_stream)
    trim_stream = _wrap_method(Client.trim_stream)
    delete_stream = _wrap_method(Client.delete_stream)
    delete_generations = _wrap_method(Client.delete_generations)
    list_streams = _wrap_generator(Client.list_streams)
    list_attempts = _wrap_generator(Client.list_attempts)
    deliver_outcome = _wrap_method(Client.deliver_outcome)
    request_attempt_resolution = _wrap_method(Client.request_attempt_resolution)
    request_stream_resolution = _wrap_method(Client.request_stream_resolution)
    locate_stream = _wrap_method(Client.locate_stream)
