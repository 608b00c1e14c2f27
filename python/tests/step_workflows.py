"""Workflows and activities in one module, which the sandbox imports again with `write`."""

import asyncio
import contextlib
import secrets
import threading
import time
from datetime import timedelta

from temporalio import activity, workflow
from temporalio.common import RetryPolicy

from epochstream.temporal import get_writer, restore_checkpoint, save_checkpoint, savepoint, write

TIMEOUT = timedelta(seconds=30)

waiting_for_shutdown = threading.Event()


@activity.defn
async def write_async(text: str) -> str:
    await write([text, activity.info().attempt])
    if activity.info().attempt == 1:
        raise RuntimeError("injected failure")
    return text


@activity.defn
def write_threaded(text: str) -> str:
    write([text, activity.info().attempt])
    if activity.info().attempt == 1:
        raise RuntimeError("injected failure")
    return text


@activity.defn
async def write_while_blocking_loop(record_count: int) -> None:
    write_record = get_writer()
    thread = threading.Thread(target=lambda: list(map(write_record, range(record_count))))
    thread.start()
    thread.join()


@activity.defn
def write_large_threaded(record_count: int) -> None:
    for index in range(record_count):
        write([index, "x" * 100_000])


@activity.defn
async def write_large_async(record_count: int) -> None:
    for index in range(record_count):
        await write([index, "x" * 100_000])


@activity.defn
async def write_and_return_text(length: int) -> str:
    await write("record")
    return "x" * length


@activity.defn
async def misuse_output(kind: str) -> object:
    await write("record")
    if kind == "record":
        await write({"not JSON"})
    if kind == "completion":
        activity.raise_complete_async()
    return threading.Lock()


@activity.defn
async def write_until_canceled(_argument: None) -> None:
    await write("record")
    while True:
        activity.heartbeat()
        await asyncio.sleep(0.05)


@activity.defn
def write_threaded_until_canceled(_argument: None) -> None:
    while True:
        write("record")
        activity.heartbeat()
        time.sleep(0.001)


@activity.defn
async def resume_from_checkpoint(row_count: int) -> None:
    for index in range(restore_checkpoint() or 0, row_count):
        with contextlib.suppress(ConnectionError):
            async with savepoint():
                await write("rolled back")
                raise ConnectionError
        await write([index, activity.info().attempt])
        if index == 2 and activity.info().attempt == 1:
            raise RuntimeError("injected failure")
        save_checkpoint(index + 1)


@activity.defn
async def write_pages(page_count: int) -> None:
    """The last page has no next cursor."""
    for page in range(restore_checkpoint() or 0, page_count):
        await write(page)
        save_checkpoint(page + 1 if page + 1 < page_count else None)
    if activity.info().attempt == 1:
        raise RuntimeError("injected failure")


@activity.defn
async def resume_from_heartbeat(row_count: int) -> int:
    """Writes from the index 2 on, and returns the index at which it has resumed."""
    first_index = next(iter(activity.info().heartbeat_details), 0)
    for index in range(first_index, row_count):
        if index == 4 and activity.info().attempt == 1:
            raise RuntimeError("injected failure")
        if index >= 2:
            await write([index, activity.info().attempt])
        activity.heartbeat(index + 1)
    return first_index


@activity.defn
async def advance_shared_progress(row_count: int) -> None:
    progress = next(iter(activity.info().heartbeat_details), {"row": 0})
    activity.heartbeat(progress)
    while progress["row"] < row_count:
        write(progress["row"])
        progress["row"] += 1
    if activity.info().attempt == 1:
        raise RuntimeError("injected failure")


@activity.defn
async def reattach_to_job(_argument: None) -> None:
    attempt = activity.info().attempt
    details = next(iter(activity.info().heartbeat_details), {"job": attempt})
    activity.heartbeat(details)
    await write(details)
    activity.heartbeat({"job": "changed"})
    if attempt == 1:
        raise RuntimeError("injected failure")


@activity.defn(no_thread_cancel_exception=True)
def write_through_shutdown(_argument: None) -> None:
    write(["answer", activity.info().attempt])
    if activity.info().attempt == 1:
        waiting_for_shutdown.set()
        activity.wait_for_worker_shutdown_sync()
        # The cancellation follows the start of the shutdown.
        time.sleep(1)


@activity.defn(no_thread_cancel_exception=True)
def return_at_cancellation(function_name: str) -> None:
    write(["answer", activity.info().attempt])
    if activity.info().attempt == 1:
        waiting_for_shutdown.set()
        # wait_for_cancelled_sync blocks, and the other functions return a false value until then.
        while not getattr(activity, function_name)() and "wait" not in function_name:
            time.sleep(0.01)


@activity.defn
async def answer_in_last_attempt(_argument: None) -> None:
    if activity.info().attempt == 1:
        raise RuntimeError("injected failure")
    waiting_for_shutdown.set()
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.sleep(60)
        await write("answer")


@activity.defn
async def keep_partial_answer(mode: str) -> None:
    attempt = activity.info().attempt
    if mode != "silent" or attempt > 1:
        await write([mode, attempt])
    if mode == "slow" and attempt == 1:
        waiting_for_shutdown.set()
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        await asyncio.sleep(1)
        return
    with contextlib.suppress(asyncio.CancelledError):
        while attempt == 1 and mode != "whole":
            waiting_for_shutdown.set()
            activity.heartbeat()
            await asyncio.sleep(0.05)


@activity.defn
async def save_large_checkpoint() -> str:
    restore_checkpoint()
    await write(secrets.token_urlsafe(300_000))
    try:
        save_checkpoint(0)
    except ValueError as error:
        return str(error)
    return "saved"


@workflow.defn
class CheckpointWorkflow:
    @workflow.run
    async def run(self, activity_count: int) -> list[str]:
        activities = [
            workflow.execute_activity(save_large_checkpoint, start_to_close_timeout=TIMEOUT)
            for _ in range(activity_count)
        ]
        return await asyncio.gather(*activities)


ACTIVITIES = [
    save_large_checkpoint,
    resume_from_checkpoint,
    resume_from_heartbeat,
    write_pages,
    keep_partial_answer,
    advance_shared_progress,
    reattach_to_job,
    write_through_shutdown,
    return_at_cancellation,
    answer_in_last_attempt,
    write_threaded_until_canceled,
    write_async,
    write_threaded,
    write_while_blocking_loop,
    write_large_threaded,
    write_large_async,
    write_and_return_text,
    misuse_output,
    write_until_canceled,
]


@workflow.defn
class StepWorkflow:
    @workflow.run
    async def run(self, steps: list[list]) -> list:
        return [await self.run_step(*step) for step in steps]

    async def run_step(self, name: str, argument: object) -> object:
        if name == "child":
            return await workflow.execute_child_workflow(StepWorkflow.run, argument)
        if name == "continue_as_new":
            workflow.continue_as_new(argument)
        if name == "sleep":
            return await workflow.sleep(argument)
        if name == "local":
            return await workflow.execute_local_activity(
                "write_async", argument, start_to_close_timeout=TIMEOUT
            )
        return await workflow.execute_activity(
            name,
            argument,
            start_to_close_timeout=TIMEOUT,
            heartbeat_timeout=timedelta(seconds=2) if name.endswith("until_canceled") else None,
            cancellation_type=workflow.ActivityCancellationType.WAIT_CANCELLATION_COMPLETED,
            retry_policy=RetryPolicy(timedelta(milliseconds=10), maximum_attempts=2),
        )
