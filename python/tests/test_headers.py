"""The header formats that the conformance suite's programs do not reach."""

import struct
import types
from datetime import datetime, timezone

import pytest
from temporalio import workflow
from temporalio.api.common.v1 import Payload
from temporalio.bridge.proto.workflow_activation import WorkflowActivation
from temporalio.bridge.proto.workflow_completion import WorkflowActivationCompletion

from epochstream.temporal._headers import POSITION_HEADER, SCOPE_HEADER, decode_text, encode_text
from epochstream.temporal._position import (
    TASKS_PER_ACTIVITY,
    TaskPosition,
    decode_position,
    encode_position,
)
from epochstream.temporal._scope import (
    Run,
    RunStart,
    compute_activity_scope,
    compute_run_scope,
    encode_scope,
)
from epochstream.temporal._workflow_runner import HeaderHooks, HeaderRunner


def create_position(number, concurrent_numbers):
    return TaskPosition(
        number * TASKS_PER_ACTIVITY, [other * TASKS_PER_ACTIVITY for other in concurrent_numbers]
    )


@pytest.mark.parametrize(
    ("payload", "number", "concurrent_numbers"),
    [
        (encode_text("3:1:"), 1, []),
        (encode_text("3:7:2-4,6-7"), 7, [2, 3, 6]),
        (encode_text("4:7:5-6:1-3"), 7, [1, 2, 5]),
        (encode_text("4:3000::1-2500"), 3000, range(500, 2500)),
        (encode_text("5:31:ccBab:"), 31, [2, 3, 30]),
        (encode_text("5:31:cc:8-9"), 31, [2, 3, 8]),
        (Payload(data=struct.pack(">Bqqq", 2, 7 * TASKS_PER_ACTIVITY, 2, 4)), 7, [2, 3]),
    ],
)
def test_decodes_each_version(payload, number, concurrent_numbers):
    assert decode_position(payload) == create_position(number, concurrent_numbers)


def test_refuses_unknown_version():
    with pytest.raises(ValueError, match="expected version 2 to 5"):
        decode_position(encode_text("6:1:"))


@pytest.mark.parametrize(("range_count", "version"), [(128, "3"), (129, "5")])
def test_packs_many_ranges(range_count, version):
    numbers = [2 * index**2 + 1 for index in range(range_count)]
    payload = encode_position(100_000, numbers)
    assert decode_text(payload)[0] == version
    assert decode_position(payload) == create_position(100_000, numbers)


def test_detaches_abandoned_activities_beyond_limit():
    completion = WorkflowActivationCompletion()
    sdk_instance = types.SimpleNamespace(activate=lambda _activation: completion)
    runner = HeaderRunner(
        types.SimpleNamespace(create_instance=lambda _: sdk_instance), HeaderHooks(False)
    )
    info = types.SimpleNamespace(
        workflow_id="workflow",
        run_id="run",
        original_execution_run_id="run",
        continued_run_id=None,
        first_execution_run_id="run",
        attempt=1,
        parent=None,
        workflow_start_time=datetime.now(timezone.utc),
        headers={},
    )
    instance = runner.create_instance(types.SimpleNamespace(info=info))

    detached_flags = []
    for sequence in range(1, 131):
        activation = WorkflowActivation()
        job = activation.jobs.add().resolve_activity
        job.seq = sequence - 1
        job.result.cancelled.SetInParent()
        completion.Clear()
        command = completion.successful.commands.add().schedule_activity
        command.seq = sequence
        command.cancellation_type = workflow.ActivityCancellationType.ABANDON
        instance.activate(activation)
        scope = compute_activity_scope(Run("workflow", "run"), command.headers[SCOPE_HEADER])
        detached_flags.append(scope.detached)

    assert detached_flags == [False] * 128 + [True] * 2
    assert decode_text(command.headers[POSITION_HEADER]) == "3:130:1-129"


@pytest.mark.parametrize(
    ("first_run_id", "attempt", "expected"),
    [("run", 1, (None, False)), ("first", 1, ("first", False)), ("first", 2, ("first", True))],
)
def test_scope_names_the_execution_that_a_run_retries(first_run_id, attempt, expected):
    run = Run("workflow", "run")
    start = RunStart(run, "run", None, False, 0, None, first_run_id, attempt)
    scope = compute_activity_scope(run, encode_scope(compute_run_scope(start, False)))
    assert (scope.first_run_id, scope.retried) == expected
