import asyncio
import contextlib
import dataclasses
import time
from collections.abc import Mapping
from concurrent.futures import Future
from typing import Any, NoReturn

from temporalio import activity
from temporalio.api.common.v1 import Payload, Payloads
from temporalio.converter import (
    ActivitySerializationContext,
    StorageDriverStoreContext,
    StorageDriverWorkflowInfo,
)
from temporalio.exceptions import ApplicationError
from temporalio.service import RPCError, RPCStatusCode

from .._errors import EpochStreamError, has_code
from .._source import TASKS_PER_ACTIVITY
from .._writer import AttemptWriter
from ._headers import POSITION_HEADER, SCOPE_HEADER
from ._position import TaskPosition, decode_position
from ._record_queue import RecordQueue
from ._scope import Run, Scope, compute_activity_scope, convert_to_unix_ms
from ._stream_address import compute_address, hash_text
from ._worker_session import WorkerSession

_ATTEMPTS_PER_MILLISECOND = 1_000
# An operator can extend an activity's timeout but not an attempt's, so the resolver applies it.
_ATTEMPT_TIMEOUT_MS = 3650 * 86_400_000
# Temporal answers OK to a result above its limit, and records a failure.
_MAX_TRUSTED_RESULT_BYTES = 64 * 1024
_HISTORY_DELAYS_SECONDS = [0.05 * 2**index for index in range(9)]
# The cluster refuses a start time that is over an hour ahead, as on a server that skips time.
_MAX_START_TIME_LEAD_MS = 55 * 60_000
# After any other error, Temporal may still record the completion.
_DEFINITE_REFUSALS = (RPCStatusCode.INVALID_ARGUMENT, RPCStatusCode.NOT_FOUND)


class ClusterAttempt:
    """Writes one activity attempt to the cluster, sends its completion, and commits on the reply.

    Any thread may create it and append. All else runs on the worker's event loop.
    """

    def __init__(
        self, session: WorkerSession, info: activity.Info, headers: Mapping[str, Payload]
    ) -> None:
        session.writing_activity_types.add(info.activity_type)
        self._session = session
        self._info = info
        self._headers = headers
        self._run = Run(info.workflow_id or "", info.workflow_run_id or "")
        self._queue = RecordQueue(session.loop)
        self._stream: str | None = None
        self._writer: AttemptWriter | None = None
        self._refusal: Exception | None = None
        self._timeout_timer: asyncio.TimerHandle | None = None
        self._forwarding = asyncio.run_coroutine_threadsafe(self._forward_records(), session.loop)

    def append_record(self, encoded_record: bytes) -> "Future[None] | None":
        if self._refusal is not None:
            raise self._refusal
        writer = self._writer
        if writer and self._queue.can_be_bypassed() and writer._try_append_encoded(encoded_record):
            return None
        return self._queue.add_record(encoded_record)

    def roll_back(self, ranges: list[range]) -> None:
        # After a refusal the queue ignores it, and the attempt cannot complete.
        self._queue.add_record(ranges)

    async def complete(self, result: object) -> NoReturn:
        # Like the SDK, it reports a returned result despite a cancellation of the activity.
        task = asyncio.create_task(self._report_result(result))
        while not task.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([task])
        task.result()
        activity.raise_complete_async()

    async def fail(self, error: BaseException) -> BaseException:
        self._queue.close(discard=True)
        self._session.start_task(self._run, self._abort_writer())
        for cause in (error, self._refusal):
            if has_code(cause, "STREAM_CLOSED") and await self._is_stream_closed_permanently():
                return ApplicationError(str(cause), type="EpochStreamClosed", non_retryable=True)
        return error

    async def _forward_records(self) -> None:
        try:
            writer = self._writer = await self._open_writer()
            self._start_timeout_timer(writer)
            while records := await self._queue.take_records():
                for record in records:
                    if isinstance(record, bytes):
                        await writer._append_valid_json(record)
                    else:
                        await writer.roll_back_ranges(record)
        except Exception as error:  # noqa: BLE001 - The next write or the completion raises it.
            self._refusal = error
        finally:
            self._queue.close(discard=True)
            if self._timeout_timer is not None:
                self._timeout_timer.cancel()

    async def _open_writer(self) -> AttemptWriter:
        session = self._session
        scope = compute_activity_scope(self._run, self._headers.get(SCOPE_HEADER))
        producer, position = self._compute_position(scope)
        namespace = await session.calls.describe_namespace()
        address = compute_address(session.naming, namespace, self._run, scope)
        self._stream = address.stream
        scheduled_at_ms = convert_to_unix_ms(self._info.current_attempt_scheduled_time)
        # An activity reset restarts the attempt counter, so the counter only breaks ties.
        attempt_number = (
            scheduled_at_ms * _ATTEMPTS_PER_MILLISECOND
            + self._info.attempt % _ATTEMPTS_PER_MILLISECOND
        )
        max_started_at_ms = time.time_ns() // 1_000_000 + _MAX_START_TIME_LEAD_MS
        return await session.client.open_attempt(
            address.stream,
            seed=address.seed,
            reference=address.reference,
            producer=producer,
            epoch=(scope.run, position.task, attempt_number),
            concurrent_tasks=position.concurrent_tasks,
            started_at_ms=min(convert_to_unix_ms(self._info.started_time), max_started_at_ms),
            chain_started_at_ms=min(scope.started_at_ms, max_started_at_ms),
            timeout_ms=_ATTEMPT_TIMEOUT_MS,
        )

    def _compute_position(self, scope: Scope) -> tuple[str, TaskPosition]:
        """Returns the producer, and the attempt's position within it."""
        header = self._headers.get(POSITION_HEADER)
        if header is None:
            # The workflow's worker lacks the plugin.
            producer = f"activity/{self._run.run_id}/{hash_text(self._info.activity_id)}"
            return producer, TaskPosition(convert_to_unix_ms(self._info.scheduled_time), [])
        position = decode_position(header)
        if scope.detached:
            producer = f"{scope.producer}#{scope.run}.{position.task // TASKS_PER_ACTIVITY}"
            return producer, TaskPosition(position.task, [])
        return scope.producer, position

    def _start_timeout_timer(self, writer: AttemptWriter) -> None:
        """The resolver's scan finds only idle attempts, and a timed-out one may keep writing."""

        def handle_timeout() -> None:
            self._request_resolution(writer, reported=False)
            self._start_timeout_timer(writer)

        if timeout := self._info.start_to_close_timeout:
            loop = self._session.loop
            self._timeout_timer = loop.call_later(timeout.total_seconds(), handle_timeout)

    async def _report_result(self, result: object) -> None:
        session = self._session
        try:
            # Encoding precedes the prepare, so that an unusable result leaves nothing in doubt.
            payloads = await self._encode_result(result)
            writer = await self._finish_forwarding()
            max_result_bytes = (await session.calls.describe_namespace()).max_result_bytes
            if payloads.ByteSize() > max_result_bytes:
                raise ValueError(
                    f"the result has {payloads.ByteSize()} bytes, "
                    f"above the namespace's limit of {max_result_bytes}"
                )
            await writer.prepare()
        except Exception as error:  # noqa: BLE001 - `fail` returns it or its replacement.
            raise await self.fail(error) from error.__cause__

        # From here on, an abort could withdraw an attempt that has completed.
        identity = f"{session.identity} epochstream1:{writer.id.writer}"
        try:
            await session.calls.send_completion(self._info.task_token, payloads, identity)
        except Exception as error:
            # The SDK resends calls, so even NOT_FOUND can follow an accepted completion.
            is_definite = isinstance(error, RPCError) and error.status in _DEFINITE_REFUSALS
            self._request_resolution(writer, reported=is_definite)
            # Temporal ignores the failure unless this attempt is still running.
            raise
        if payloads.ByteSize() <= min(_MAX_TRUSTED_RESULT_BYTES, max_result_bytes):
            session.start_task(self._run, writer.commit())
        else:
            session.start_task(self._run, self._commit_if_recorded(writer, identity))

    async def _commit_if_recorded(self, writer: AttemptWriter, identity: str) -> None:
        """Temporal buffers the event while a workflow task runs. The resolver does all else."""
        calls, scheduled_time = self._session.calls, self._info.current_attempt_scheduled_time
        for index, delay_seconds in enumerate(_HISTORY_DELAYS_SECONDS):
            with contextlib.suppress(RPCError):
                if await calls.has_completion_event(self._run, identity, scheduled_time):
                    await writer.commit()
                    return
            if index == 0:
                self._request_resolution(writer, reported=True)
            await asyncio.sleep(delay_seconds)

    async def _encode_result(self, result: object) -> Payloads:
        info = self._info
        context = ActivitySerializationContext(
            namespace=info.namespace,
            workflow_id=info.workflow_id,
            workflow_type=info.workflow_type,
            activity_type=info.activity_type,
            activity_id=info.activity_id,
            activity_task_queue=info.task_queue,
            is_local=False,
        )
        target = StorageDriverWorkflowInfo(
            namespace=info.namespace,
            id=info.workflow_id,
            run_id=info.workflow_run_id,
            type=info.workflow_type,
        )
        # The earlier of the supported SDKs have no `namespace` field.
        values: dict[str, Any] = {"namespace": info.namespace, "target": target}
        names = {field.name for field in dataclasses.fields(StorageDriverStoreContext)}
        store_context = StorageDriverStoreContext(
            **{name: values[name] for name in values.keys() & names}
        )
        # The SDK's worker does the same, and has no public form of it.
        converter = self._session.worker.client.data_converter._with_contexts(
            context, store_context
        )
        return await converter.encode_wrapper([result])

    async def _finish_forwarding(self) -> AttemptWriter:
        self._queue.close(discard=False)
        await asyncio.wrap_future(self._forwarding)
        if self._refusal is not None:
            raise self._refusal
        assert self._writer is not None
        return self._writer

    async def _abort_writer(self) -> None:
        await asyncio.wrap_future(self._forwarding)
        if self._writer is not None:
            await self._writer.abort()

    def _request_resolution(self, writer: AttemptWriter, *, reported: bool) -> None:
        request = self._session.client.request_attempt_resolution(writer.id, reported=reported)
        self._session.start_task(self._run, request)

    async def _is_stream_closed_permanently(self) -> bool:
        """An expiry also closes a stream, but then deletes it, after which a retry succeeds."""
        client = self._session.client
        with contextlib.suppress(EpochStreamError):
            description = await client.describe_stream(self._stream) if self._stream else None
            if description is not None and description.next:
                description = await client.describe_stream(description.next)
            return description is not None and description.end_reason not in (None, "expired")
        return False
