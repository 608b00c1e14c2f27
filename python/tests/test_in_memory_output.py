import dataclasses
import inspect

import pytest
from step_workflows import write_async, write_threaded
from temporalio.exceptions import ApplicationError
from temporalio.testing import ActivityEnvironment

from epochstream.temporal import InMemoryOutput, get_writer, write


async def run_activity(function, *args, **info_fields):
    environment = ActivityEnvironment()
    environment.info = dataclasses.replace(environment.info, **info_fields)
    result = environment.run(function, *args)
    return await result if inspect.isawaitable(result) else result


@pytest.mark.parametrize("function", [write_async, write_threaded])
async def test_separates_completed_and_failed_attempts(function):
    output = InMemoryOutput()
    with pytest.raises(RuntimeError, match="injected failure"):
        await run_activity(output.wrap_activity(function), "text", attempt=1)
    assert await run_activity(output.wrap_activity(function), "text", attempt=2) == "text"
    assert output.get_withdrawn_records() == [["text", 1]]
    assert output.get_records() == [["text", 2]]


async def test_refuses_invalid_record_and_late_write():
    output = InMemoryOutput()

    async def return_writer():
        await write((1, 2))
        with pytest.raises(TypeError, match="record must be a JSON value"):
            await write(object())
        assert (output.get_provisional_records(), output.get_records()) == ([[1, 2]], [])
        return get_writer()

    write_record = await run_activity(output.wrap_activity(return_writer))
    with pytest.raises(RuntimeError, match=r"write after the activity .* returned"):
        write_record("late")
    assert output.get_records() == [[1, 2]]


@pytest.mark.parametrize(
    ("info_fields", "message"),
    [({"is_local": True}, "local activity"), ({"workflow_id": None}, "standalone activity")],
)
async def test_refuses_activity_without_stream(info_fields, message):
    with pytest.raises(ApplicationError, match=message):
        await run_activity(InMemoryOutput().wrap_activity(write_async), "text", **info_fields)


async def test_write_without_output_names_the_remedy():
    with pytest.raises(RuntimeError, match="outside an activity"):
        write("text")
    with pytest.raises(RuntimeError, match="InMemoryOutput"):
        await run_activity(write_async, "text")
