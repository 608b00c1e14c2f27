import asyncio
import contextlib
import dataclasses
import threading

import pytest
from attempts import open_attempt, read_state, read_until
from temporalio.testing import ActivityEnvironment
from test_in_memory_output import run_activity

from epochstream import CommitResult, EpochStreamError, StreamState, SyncClient, events
from epochstream.temporal import (
    InMemoryOutput,
    get_writer,
    restore_checkpoint,
    save_checkpoint,
    savepoint,
    write,
)


async def test_live_reader_drops_only_the_rolled_back_records(client, stream):
    writer = await open_attempt(client, stream)
    failing, parallel = writer.create_savepoint(), writer.create_savepoint()
    nested = failing.create_savepoint()
    for target, record in [(writer, "a"), (failing, "x"), (parallel, "b"), (nested, "y")]:
        await target.append(record)
    await writer.flush()
    state = StreamState()
    async with contextlib.aclosing(client.read_events(stream, view="provisional")) as reader:
        received_events = await read_until(reader, events.Provisional)
        assert received_events[-1].records == ["a", "x", "b", "y"]
        await failing.roll_back()
        received_events += [await anext(reader), await anext(reader)]
        for event in received_events:
            state.apply_event(event)
        assert state.get_provisional_records() == ["a", "b"]
        with pytest.raises(RuntimeError, match="after its rollback"):
            await nested.append("late")
        await parallel.append("c")
        await writer.prepare(close=True)
        with pytest.raises(RuntimeError, match="after prepare"):
            await parallel.roll_back()
        assert await writer.commit() == CommitResult(0, 3)
        async for event in reader:
            state.apply_event(event)
    assert state.get_committed_records() == ["a", "b", "c"]


@pytest.mark.parametrize(("range_count", "is_accepted"), [(65_536, True), (65_537, False)])
async def test_limit_on_interleaved_ranges(client, stream, range_count, is_accepted):
    writer = await open_attempt(client, stream)
    failing = writer.create_savepoint()
    for index in range(range_count):
        await writer.append(index)
        await failing.append(-1)
    await failing.roll_back()
    if is_accepted:
        await writer.prepare(close=True)
        await writer.commit()
        assert (await read_state(client, stream)).get_committed_records() == [*range(range_count)]
    else:
        with pytest.raises(EpochStreamError, match="65536"):
            await writer.prepare()


def test_sync_client_rolls_back_every_record(cluster, stream):
    with SyncClient(cluster.urls) as client:
        writer = open_attempt(client, stream)
        failing = writer.create_savepoint().create_savepoint()
        failing.append("x")
        failing.roll_back()
        writer.prepare()
        assert writer.commit() == CommitResult(0, 0)


async def run_in_memory(function) -> tuple[list, list]:
    output = InMemoryOutput()
    await run_activity(output.wrap_activity(function))
    return output.get_records(), output.get_withdrawn_records()


async def test_parallel_and_nested_blocks():
    async def write_branch(name: str, fails: bool):
        async with savepoint():
            await write(f"{name}1")
            async with savepoint():
                await asyncio.create_task(write_in_task(f"{name}2"))
            if fails:
                raise ConnectionError

    async def write_in_task(record: str):
        await write(record)

    async def write_branches():
        await write("plan")
        await asyncio.gather(
            write_branch("x", True), write_branch("a", False), return_exceptions=True
        )

    assert await run_in_memory(write_branches) == (["plan", "a1", "a2"], ["x1", "x2"])


async def test_threaded_block_covers_bound_writers():
    def write_in_threads():
        write_outside = get_writer()
        with contextlib.suppress(ConnectionError), savepoint():
            write_outside("in the block")
            write_inside = get_writer()
            for write_record, record in [(write_inside, "bound"), (write_outside, "kept")]:
                thread = threading.Thread(target=write_record, args=[record])
                thread.start()
                thread.join()
            raise ConnectionError
        with pytest.raises(RuntimeError, match="after its rollback"):
            write_inside("late")

    assert await run_in_memory(write_in_threads) == (["kept"], ["in the block", "bound"])


async def test_block_that_outlives_its_activity_is_rolled_back():
    async def write_forever():
        async with savepoint():
            await write("loser")
            await asyncio.Event().wait()

    async def race_tasks():
        task = asyncio.create_task(write_forever())
        await write("winner")
        task.cancel()

    assert await run_in_memory(race_tasks) == (["winner"], ["loser"])


async def test_checkpoint_omits_a_running_block_and_refuses_misuse():
    async def save_beside_block():
        with pytest.raises(RuntimeError, match="needs an earlier restore_checkpoint"):
            save_checkpoint(0)
        assert restore_checkpoint() is None
        with pytest.raises(RuntimeError, match="called once"):
            restore_checkpoint()
        await write("é\n")
        task = asyncio.create_task(save_later())
        async with savepoint():
            await write("unfinished")
            with pytest.raises(RuntimeError, match="cannot run in a savepoint"):
                save_checkpoint(0)
            await task
        await write("x" * 2**20)
        with pytest.raises(ValueError, match="at most 1048576"):
            save_checkpoint(0)

    async def save_later():
        save_checkpoint({"row": 1})

    async def restore():
        return restore_checkpoint()

    environment = ActivityEnvironment()
    heartbeats = []
    environment.on_heartbeat = heartbeats.append
    await environment.run(InMemoryOutput().wrap_activity(save_beside_block))
    environment.info = dataclasses.replace(environment.info, heartbeat_details=heartbeats)
    output = InMemoryOutput()
    assert await environment.run(output.wrap_activity(restore)) == {"row": 1}
    assert (len(heartbeats), output.get_records()) == (1, ["é\n"])


def test_savepoint_outside_an_activity():
    with pytest.raises(RuntimeError, match="savepoint was called outside an activity"):
        savepoint()
