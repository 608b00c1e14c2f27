import asyncio
import contextlib
import dataclasses
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import temporalio.client
from attempts import read_state, read_until
from step_workflows import ACTIVITIES, CheckpointWorkflow, StepWorkflow, waiting_for_shutdown
from temporalio.api.common.v1 import Payload
from temporalio.common import HeaderCodecBehavior
from temporalio.converter import (
    DataConverter,
    ExternalStorage,
    PayloadCodec,
    StorageDriver,
    StorageDriverClaim,
    StorageDriverWorkflowInfo,
)
from temporalio.plugin import SimplePlugin
from temporalio.worker import (
    ActivityInboundInterceptor,
    Interceptor,
    Replayer,
    UnsandboxedWorkflowRunner,
    Worker,
)
from temporalio.worker.workflow_sandbox import SandboxedWorkflowRunner

from epochstream import Client, TemporalSource, events, get_temporal_source
from epochstream.temporal import EpochStreamPlugin, InMemoryOutput, get_stream_name
from epochstream.temporal._temporal_calls import TemporalCalls


@dataclasses.dataclass
class System:
    temporal_client: temporalio.client.Client
    client: Client
    task_queue: str

    async def start_steps(self, *steps, workflow_id=None):
        return await self.temporal_client.start_workflow(
            StepWorkflow.run,
            list(steps),
            id=workflow_id or str(uuid.uuid4()),
            task_queue=self.task_queue,
        )

    async def read_output(self, handle):
        state = await read_state(self.client, await get_stream_name(self.temporal_client, handle))
        return state.get_committed_records(), state.end_reason


@pytest.fixture
def run_system(temporal_address, temporal_cluster):
    @contextlib.asynccontextmanager
    async def run_system(worker_options=None, task_queue=None, **client_options):
        client_options.setdefault("plugins", [EpochStreamPlugin(temporal_cluster.urls)])
        temporal_client = await temporalio.client.Client.connect(temporal_address, **client_options)
        task_queue = task_queue or str(uuid.uuid4())
        with ThreadPoolExecutor(100) as executor:
            worker = Worker(
                temporal_client,
                task_queue=task_queue,
                workflows=[StepWorkflow, CheckpointWorkflow],
                activities=ACTIVITIES,
                activity_executor=executor,
                **(worker_options or {}),
            )
            async with worker, Client(temporal_cluster.urls) as client:
                yield System(temporal_client, client, task_queue)

    return run_system


@pytest.fixture
async def system(run_system):
    async with run_system() as system:
        yield system


async def get_root_cause(handle) -> BaseException:
    with pytest.raises(temporalio.client.WorkflowFailureError) as failure:
        await handle.result()
    return failure.value.cause.cause


async def test_commits_only_completed_attempts_in_order(system):
    handle = await system.start_steps(
        ["write_async", "async"],
        ["child", [["write_threaded", "child"]]],
        ["continue_as_new", [["write_threaded", "successor"]]],
    )
    assert await handle.result() == ["successor"]
    expected_records = [["async", 2], ["child", 2], ["successor", 2]]
    assert await system.read_output(handle) == (expected_records, "completed")
    assert await system.read_output(handle.id) == (expected_records, "completed")
    own, child, successor = [
        get_temporal_source(event.producer, event.epoch)
        async for event in system.client.read_events(handle.id)
        if isinstance(event, events.Records)
    ]
    assert own == successor == TemporalSource("activity", None, 1)
    history = await system.temporal_client.get_workflow_handle(
        handle.id, run_id=handle.result_run_id
    ).fetch_history()
    starts = [event.child_workflow_execution_started_event_attributes for event in history.events]
    [child_run_id] = filter(None, (start.workflow_execution.run_id for start in starts))
    assert child == TemporalSource("activity", child_run_id, 1)


async def test_retry_continues_from_checkpoint_without_rolled_back_records(system):
    handle = await system.start_steps(["resume_from_checkpoint", 4])
    assert await system.read_output(handle) == ([[0, 1], [1, 1], [2, 2], [3, 2]], "completed")


async def test_checkpoint_without_progress_repeats_no_record(system):
    handle = await system.start_steps(["write_pages", 3])
    assert await system.read_output(handle) == ([0, 1, 2], "completed")


async def test_handle_selects_its_own_execution_after_id_is_reused(system):
    first = await system.start_steps(["write_async", "first"])
    await first.result()
    await (await system.start_steps(["write_async", "second"], workflow_id=first.id)).result()
    handle = system.temporal_client.get_workflow_handle(
        first.id, first_execution_run_id=first.result_run_id
    )
    assert await system.read_output(handle) == ([["first", 2]], "completed")


async def test_retry_resumes_from_heartbeat_details_before_first_write(system):
    handle = await system.start_steps(["resume_from_heartbeat", 5])
    assert await system.read_output(handle) == ([[2, 2], [3, 2], [4, 2]], "completed")
    assert await handle.result() == [2]


async def test_retry_does_not_get_changes_to_details_after_their_heartbeat(system):
    handle = await system.start_steps(["advance_shared_progress", 3])
    assert await system.read_output(handle) == ([0, 1, 2], "completed")


async def test_details_before_first_write_reach_the_retry(system):
    handle = await system.start_steps(["reattach_to_job", None])
    assert await system.read_output(handle) == ([{"job": 1}], "completed")


async def run_through_shutdown(run_system, *steps):
    """Shuts the first worker down during the last step, and returns the committed records."""
    options = {"max_cached_workflows": 0}
    waiting_for_shutdown.clear()
    async with run_system(options) as system:
        handle = await system.start_steps(*steps)
        assert await asyncio.to_thread(waiting_for_shutdown.wait, 60)
    async with run_system(options, system.task_queue) as system:
        records, end_reason = await system.read_output(handle)
    assert end_reason == "completed"
    return records


@pytest.mark.parametrize(
    ("steps", "expected_records"),
    [
        ([["keep_partial_answer", "partial"]], [["partial", 2]]),
        (
            [["keep_partial_answer", "whole"], ["keep_partial_answer", "silent"]],
            [["whole", 1], ["silent", 2]],
        ),
        ([["keep_partial_answer", "silent"]], [["silent", 2]]),
        ([["write_through_shutdown", None]], [["answer", 1]]),
        ([["return_at_cancellation", "is_cancelled"]], [["answer", 2]]),
        ([["return_at_cancellation", "cancellation_details"]], [["answer", 2]]),
        ([["return_at_cancellation", "wait_for_cancelled_sync"]], [["answer", 2]]),
    ],
)
async def test_worker_shutdown_commits_only_whole_answers(run_system, steps, expected_records):
    assert await run_through_shutdown(run_system, *steps) == expected_records


async def test_shutdown_retries_silent_attempt_beside_a_running_one_that_has_written(run_system):
    options = {"max_cached_workflows": 0}
    async with run_system(options) as system:
        for mode in ("slow", "silent"):
            waiting_for_shutdown.clear()
            handle = await system.start_steps(["keep_partial_answer", mode])
            assert await asyncio.to_thread(waiting_for_shutdown.wait, 60)
    async with run_system(options, system.task_queue) as system:
        assert await system.read_output(handle) == ([["silent", 2]], "completed")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see docs/known-issues.md")
async def test_shutdown_before_first_write_of_activity_type_fails_last_attempt(run_system):
    options = {"max_cached_workflows": 0}
    waiting_for_shutdown.clear()
    async with run_system(options) as system:
        handle = await system.start_steps(["answer_in_last_attempt", None])
        if not await asyncio.to_thread(waiting_for_shutdown.wait, 60):
            raise TimeoutError("the activity has not started")
    async with run_system(options, system.task_queue) as system:
        assert await system.read_output(handle) == ([], "failed")


async def test_thread_writes_while_event_loop_is_blocked(system):
    handle = await system.start_steps(["write_while_blocking_loop", 1000])
    assert await system.read_output(handle) == (list(range(1000)), "completed")


@pytest.mark.parametrize("name", ["write_large_async", "write_large_threaded"])
async def test_keeps_order_under_backpressure(system, name):
    records, _ = await system.read_output(await system.start_steps([name, 50]))
    assert [index for index, _ in records] == list(range(50))


async def test_commits_attempt_with_large_result_without_resolver(run_system, cluster, client):
    async with run_system(plugins=[EpochStreamPlugin(cluster.urls)]) as system:
        handle = await system.start_steps(["write_and_return_text", 100_000])
        system.client = client
        assert await system.read_output(handle) == (["record"], "completed")


class MemoryStorageDriver(StorageDriver):
    def __init__(self):
        self.payloads, self.targets = [], []

    def name(self):
        return "memory"

    async def store(self, context, payloads):
        self.targets.append(context.target)
        indexes = range(len(self.payloads), len(self.payloads) + len(payloads))
        self.payloads += [Payload.FromString(payload.SerializeToString()) for payload in payloads]
        return [StorageDriverClaim(claim_data={"index": str(index)}) for index in indexes]

    async def retrieve(self, context, claims):
        return [self.payloads[int(claim.claim_data["index"])] for claim in claims]


async def test_result_reaches_external_storage_with_its_workflow(run_system):
    driver = MemoryStorageDriver()
    converter = DataConverter(external_storage=ExternalStorage(drivers=[driver]))
    async with run_system(data_converter=converter) as system:
        handle = await system.start_steps(["write_and_return_text", 300_000])
        assert await system.read_output(handle) == (["record"], "completed")
    assert driver.targets[0] == StorageDriverWorkflowInfo(
        namespace="default", id=handle.id, run_id=handle.result_run_id, type="StepWorkflow"
    )


@pytest.mark.parametrize(
    ("step", "message"),
    [
        (["misuse_output", "record"], "record must be a JSON value"),
        (["misuse_output", "completion"], "cannot complete asynchronously"),
        (["misuse_output", "result"], "not JSON serializable"),
        (["write_and_return_text", 3_000_000], "limit"),
    ],
)
async def test_misuse_fails_activity_and_commits_nothing(system, step, message):
    handle = await system.start_steps(step)
    assert message in str(await get_root_cause(handle))
    assert await system.read_output(handle) == ([], "failed")


async def test_local_activity_cannot_write(system):
    handle = await system.start_steps(["local", "text"])
    with pytest.raises(temporalio.client.WorkflowFailureError) as failure:
        await handle.result()
    error = failure.value.cause
    assert "local activity write_async cannot write" in str(error.cause or error)


@pytest.mark.parametrize("name", ["write_until_canceled", "write_threaded_until_canceled"])
async def test_cancellation_withdraws_live_records(system, name):
    handle = await system.start_steps([name, None])
    stream = await get_stream_name(system.temporal_client, handle)
    reader = system.client.read_events(stream, view="provisional")
    assert (await read_until(reader, events.Provisional))[-1].records[0] == "record"
    await handle.cancel()
    withdrawal, end = [e async for e in reader if not isinstance(e, events.Provisional)]
    assert isinstance(withdrawal, events.Withdraw)
    assert end.reason == "canceled"


async def test_closed_stream_fails_activity_without_retry(system):
    handle = await system.start_steps(["write_async", "a"], ["sleep", 2], ["write_async", "b"])
    stream = await get_stream_name(system.temporal_client, handle)
    async with contextlib.aclosing(system.client.read_events(stream)) as reader:
        await read_until(reader, events.Records)
    await system.client.close_stream(await system.client.describe_stream(stream), "operator")
    error = await get_root_cause(handle)
    assert (error.type, error.non_retryable) == ("EpochStreamClosed", True)


async def test_shortens_invalid_stream_name(system):
    workflow_id = f"{uuid.uuid4()}\n" + "é" * 475
    handle = await system.start_steps(["write_async", "a"], workflow_id=workflow_id)
    assert await system.read_output(handle) == ([["a", 2]], "completed")


class WrappingCodec(PayloadCodec):
    async def encode(self, payloads):
        return [
            Payload(metadata={"encoding": b"wrapped"}, data=payload.SerializeToString())
            for payload in payloads
        ]

    async def decode(self, payloads):
        assert all(payload.metadata["encoding"] == b"wrapped" for payload in payloads)
        return [Payload.FromString(payload.data) for payload in payloads]


class UppercaseInterceptor(temporalio.client.Interceptor, Interceptor):
    def intercept_activity(self, next):
        class Inbound(ActivityInboundInterceptor):
            async def execute_activity(self, input):
                return (await self.next.execute_activity(input)).upper()

        return Inbound(next)


async def test_result_passes_interceptors_and_codec(run_system):
    converter = DataConverter(payload_codec=WrappingCodec())
    async with run_system(
        data_converter=converter, interceptors=[UppercaseInterceptor()]
    ) as system:
        handle = await system.start_steps(["write_async", "a"])
        assert await handle.result() == ["A"]
        assert await system.read_output(handle) == ([["a", 2]], "completed")


async def test_works_on_the_worker_before_a_plugin_that_changes_the_sandbox(
    run_system, temporal_cluster
):
    def change_sandbox(runner):
        assert isinstance(runner, SandboxedWorkflowRunner)
        return dataclasses.replace(runner, restrictions=runner.restrictions)

    plugin = EpochStreamPlugin(temporal_cluster.urls)
    plugins = [plugin, SimplePlugin("later", workflow_runner=change_sandbox)]
    options = {"plugins": plugins, "interceptors": [UppercaseInterceptor()]}
    async with run_system(options, plugins=[]) as system:
        handle = await system.start_steps(["write_async", "a"])
        assert await handle.result() == ["A"]
        state = await read_state(
            system.client, await plugin.get_stream_name(system.temporal_client, handle)
        )
        assert state.get_committed_records() == [["a", 2]]


@pytest.mark.parametrize(
    ("client_options", "later_plugin", "message"),
    [
        ({"interceptors": [UppercaseInterceptor()]}, {}, "UppercaseInterceptor would run outside"),
        ({}, {"workflow_runner": UnsandboxedWorkflowRunner()}, "replaced the workflow runner"),
    ],
)
async def test_refuses_to_run_within_other_hooks(
    temporal_address, temporal_cluster, client_options, later_plugin, message
):
    client = await temporalio.client.Client.connect(temporal_address, **client_options)
    plugins = [EpochStreamPlugin(temporal_cluster.urls), SimplePlugin("later", **later_plugin)]
    worker = Worker(client, task_queue=str(uuid.uuid4()), workflows=[StepWorkflow], plugins=plugins)
    with pytest.raises(ValueError, match=message):
        async with worker:
            await asyncio.Event().wait()


async def test_parallel_checkpoints_fail_before_temporal_terminates_the_workflow(system):
    """Together they would exceed Temporal's limit of 8 MiB."""
    results = await system.temporal_client.execute_workflow(
        CheckpointWorkflow.run, 30, id=str(uuid.uuid4()), task_queue=system.task_queue
    )
    assert results[0] == "saved"
    assert all("split the work" in result for result in results[1:])


async def test_worker_reads_namespace_before_first_write(run_system, monkeypatch):
    described = asyncio.Event()
    describe_namespace = TemporalCalls.describe_namespace

    async def record_call(calls):
        namespace = await describe_namespace(calls)
        described.set()
        return namespace

    monkeypatch.setattr(TemporalCalls, "describe_namespace", record_call)
    async with run_system():
        await asyncio.wait_for(described.wait(), 60)


async def test_replays_history_from_worker_without_plugin(run_system, temporal_cluster):
    output = InMemoryOutput()
    async with run_system(plugins=[output]) as system:
        handle = await system.start_steps(["write_async", "a"], ["write_threaded", "b"])
        await handle.result()
        with pytest.raises(ValueError, match="client has no EpochStreamPlugin"):
            await get_stream_name(system.temporal_client, handle)
    assert output.get_records() == [["a", 2], ["b", 2]]
    assert output.get_withdrawn_records() == [["a", 1], ["b", 1]]
    replayer = Replayer(
        workflows=[StepWorkflow], plugins=[EpochStreamPlugin(temporal_cluster.urls)]
    )
    result = await replayer.replay_workflow(await handle.fetch_history())
    assert result.replay_failure is None


async def test_refuses_invalid_configuration(run_system, temporal_cluster):
    with pytest.raises(ValueError, match="header_codec_behavior is CODEC"):
        await run_system(header_codec_behavior=HeaderCodecBehavior.CODEC).__aenter__()
    with pytest.warns(UserWarning, match="same plugin type"):  # noqa: SIM117
        with pytest.raises(ValueError, match="pass EpochStreamPlugin once"):
            await run_system({"plugins": [EpochStreamPlugin(temporal_cluster.urls)]}).__aenter__()
