"""What the checkpointer stores for a resume, and the resumes that cannot deliver an item again."""

import asyncio
import contextlib
import dataclasses
import gc
import threading

import pytest
from langchain_core.messages import AIMessage, ToolMessage
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.sqlite.aio import AsyncSqliteSaver
from langgraph.config import get_stream_writer
from langgraph.graph import END
from langgraph.types import Command, interrupt
from temporalio import activity
from temporalio.exceptions import ApplicationError
from temporalio.testing import ActivityEnvironment
from test_langgraph import CONFIG, RETRY, Scenario, build_graph, run_attempt
from test_langgraph_collected_items import build_resumed_graph
from test_langgraph_loops import get_input, run_attempts, write_items

from epochstream.temporal import InMemoryOutput, write
from epochstream.temporal._activity_output import get_output
from epochstream.temporal._headers import POSITION_HEADER, SCOPE_HEADER
from epochstream.temporal._position import encode_position
from epochstream.temporal._scope import Scope, convert_to_unix_ms, encode_scope
from epochstream.temporal._stream_address import hash_text

LOG_CHECKPOINT_ID = "00000000-0000-6000-8000-000000000000"


def fail_first_attempt(_state=None) -> None:
    if activity.info().attempt == 1:
        raise ConnectionError


def stream_text(graph):
    return graph.astream(get_input(graph), CONFIG, stream_mode="custom")


def create_legacy_config() -> dict:
    info = activity.info()
    namespace = "epochstream-" + hash_text(f"{info.workflow_run_id}/{info.activity_id}")
    fields = {"thread_id": "1", "checkpoint_ns": namespace, "checkpoint_id": LOG_CHECKPOINT_ID}
    return {"configurable": fields}


@pytest.mark.parametrize("is_serializable", [False, True])
async def test_stored_records_replace_an_item_that_serialization_alters(is_serializable):
    @dataclasses.dataclass
    class Status:
        text: str
        lock: object

    def plan(_state):
        for item in ("a", Status("b", None if is_serializable else threading.Lock()), "c"):
            get_stream_writer()(item)

    graph = build_graph({"plan": plan}, {"end": fail_first_attempt}, checkpointer=InMemorySaver())

    async def write_texts():
        async for item in stream_text(graph):
            await write(item if isinstance(item, str) else item.text)

    assert await run_attempts(write_texts) == ["a", "b", "c"]


async def test_retry_without_a_loop_restores_the_records_of_the_first_loop():
    graph = build_resumed_graph()

    async def stream_or_invoke():
        if activity.info().attempt == 1:
            await write_items(stream_text(graph))
        await graph.ainvoke(None, CONFIG)

    assert await run_attempts(stream_or_invoke) == ["P", "lan. "]


@pytest.mark.parametrize("method", ["get_state", "get_state_history", "get"])
async def test_retry_that_only_reads_the_finished_state_is_refused(method):
    node = Scenario("astream").create_node("Canberra")
    graph = build_graph({"answer": node}, checkpointer=InMemorySaver())
    has_state = {
        "get_state": lambda: graph.get_state(CONFIG).values,
        "get_state_history": lambda: list(graph.get_state_history(CONFIG)),
        "get": lambda: graph.checkpointer.get(CONFIG),
    }[method]

    async def answer_once():
        if not has_state():
            await write_items(stream_text(graph))
        fail_first_attempt()

    with pytest.raises(ApplicationError, match="has only read its state"):
        await run_attempts(answer_once)


@pytest.mark.parametrize(
    ("is_reset", "fields", "activity_number", "is_refused"),
    [
        (True, {}, 1, True),
        (True, {}, 2, False),
        (False, {}, 1, False),
        (False, {"first_run_id": "a", "retried": True}, 1, True),
        (False, {"first_run_id": "a"}, 1, False),
        (False, {"first_run_id": "a later execution", "retried": True}, 1, False),
    ],
)
async def test_resume_of_a_state_from_after_a_reset_point_is_refused(
    is_reset, fields, activity_number, is_refused
):
    graph, output = build_approval_graph(), InMemoryOutput()

    async def run_graph(run_id, number, start_offset_ms, graph_input):
        info = activity.info()
        started_at_ms = convert_to_unix_ms(info.scheduled_time) + start_offset_ms
        scope = Scope(run_id, info.workflow_id, run_id, started_at_ms=started_at_ms)
        scope = dataclasses.replace(scope, **fields) if run_id == "b" else scope
        headers = {POSITION_HEADER: encode_position(number, []), SCOPE_HEADER: encode_scope(scope)}
        get_output("test").headers = headers
        await graph.ainvoke(graph_input, CONFIG)

    await run_attempt(output, run_graph, "a", 1, 0, {}, info={"workflow_run_id": "a"})
    # A reset run has the start time of the original one, and a new execution has a later one.
    arguments = ("b", activity_number, 0 if is_reset else 1, Command(resume="yes"))
    with pytest.raises(ApplicationError, match="reset") if is_refused else contextlib.nullcontext():
        await run_attempt(output, run_graph, *arguments, info={"workflow_run_id": "b"})
    assert output.get_records() == ["Plan. ", "Booked."][: 1 if is_refused else 2]


@pytest.mark.parametrize("is_resumed", [False, True])
async def test_message_of_a_retried_node_appears_once(is_resumed):
    errors = [ConnectionError()]
    subgraph = build_graph(
        {"say": lambda _: {"text": "", "message": AIMessage("Canberra", id="1")}}
    )

    async def answer(_state):
        await subgraph.ainvoke({})
        if errors:
            raise errors.pop()
        return {"message": AIMessage("Canberra", id="1")}

    policy = None if is_resumed else RETRY
    graph = build_graph({"answer": answer}, checkpointer=InMemorySaver(), retry_policy=policy)

    async def write_messages():
        items = graph.astream(get_input(graph), CONFIG, stream_mode="messages", subgraphs=True)
        await write_items(message.content async for _, (message, _) in items)

    assert await run_attempts(write_messages) == ["Canberra"]


async def test_new_record_of_a_resumed_subgraph_follows_the_replayed_items():
    async def cite(_state):
        await write("[source]")
        fail_first_attempt()

    subgraph = build_graph({"plan": Scenario("astream").create_node("Plan. ")}, {"cite": cite})
    graph = build_graph({"research": subgraph}, checkpointer=InMemorySaver())

    async def write_slowly():
        items = graph.astream(get_input(graph), CONFIG, stream_mode="custom", subgraphs=True)
        async for _, text in items:
            await asyncio.sleep(0.05)
            await write(text)

    assert await run_attempts(write_slowly) == ["P", "lan. ", "[source]"]


async def test_loop_gets_a_collected_message_whose_artifact_has_tuples():
    def search(_state):
        get_stream_writer()(ToolMessage("found", tool_call_id="1", artifact=[("a.example", 1)]))

    graph = build_graph(
        {"search": search}, {"end": fail_first_attempt}, checkpointer=InMemorySaver()
    )

    async def write_sources():
        await write([url async for message in stream_text(graph) for url, _ in message.artifact])

    assert await run_attempts(write_sources) == [["a.example"]]


async def test_retry_may_write_the_stored_state_of_a_graph_without_records():
    graph = build_graph({"answer": lambda _: {"text": "Canberra"}}, checkpointer=InMemorySaver())

    async def answer_once():
        state = (await graph.aget_state(CONFIG)).values or await graph.ainvoke({}, CONFIG)
        await write(state["text"])
        fail_first_attempt()

    assert await run_attempts(answer_once) == ["Canberra"]


async def test_update_that_applies_pending_results_keeps_their_records():
    has_planned = asyncio.Event()

    async def plan(_state):
        await write("Plan. ")
        asyncio.current_task().add_done_callback(lambda _task: has_planned.set())
        return {"text": "Plan. "}

    async def answer(_state):
        await has_planned.wait()
        raise ConnectionError

    graph = build_graph({"plan": plan, "answer": answer}, checkpointer=InMemorySaver())

    async def skip_failed_step():
        if (graph_input := get_input(graph)) is None:
            await graph.aupdate_state(CONFIG, None, END)
        await write((await graph.ainvoke(graph_input, CONFIG))["text"].upper())

    assert await run_attempts(skip_failed_step) == ["Plan. ", "PLAN. "]


async def test_missing_manifest_is_an_error():
    has_planned = asyncio.Event()

    async def plan(_state):
        await write("Plan. ")
        asyncio.current_task().add_done_callback(lambda _task: has_planned.set())

    async def answer(_state):
        await has_planned.wait()
        fail_first_attempt()

    saver = InMemorySaver()
    graph = build_graph({"plan": plan, "answer": answer}, checkpointer=saver)

    async def delete_journal():
        for key in [key for key in saver.writes if key[1].startswith("epochstream-")]:
            del saver.writes[key]
        with contextlib.suppress(ApplicationError):
            await graph.ainvoke(get_input(graph), CONFIG)

    with pytest.raises(ApplicationError, match="lacks row"):
        await run_attempts(delete_journal)


def build_approval_graph():
    async def plan(_state):
        await write("Plan. ")

    async def book(_state):
        interrupt("approve?")
        await write("Booked.")

    return build_graph({"plan": plan}, {"book": book}, checkpointer=InMemorySaver())


async def test_later_activity_with_the_same_id_restores_nothing():
    graph, output = build_approval_graph(), InMemoryOutput()

    async def run_graph(activity_number, graph_input):
        get_output("test").headers = {POSITION_HEADER: encode_position(activity_number, [])}
        await graph.ainvoke(graph_input, CONFIG)

    await run_attempt(output, run_graph, 1, {})
    await run_attempt(output, run_graph, 2, Command(resume="yes"))
    assert output.get_records() == ["Plan. ", "Booked."]


@pytest.mark.parametrize(
    "failure",
    [
        "none",
        "after the step",
        pytest.param(
            "in the step",
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="see docs/known-issues.md"
            ),
        ),
    ],
)
async def test_resume_keeps_the_record_for_an_interrupt_that_the_activity_has_answered(failure):
    async def book(_state):
        interrupt("approve?")
        if failure == "in the step":
            fail_first_attempt()
        await write("Booked.")

    graph = build_graph({"book": book}, checkpointer=InMemorySaver())

    async def approve_automatically(command=None):
        async for update in graph.astream(command or get_input(graph), CONFIG):
            if "__interrupt__" in update:
                await write("Approve? ")
        if graph.get_state(CONFIG).interrupts:
            await approve_automatically(Command(resume="yes"))
        if failure == "after the step":
            fail_first_attempt()

    assert await run_attempts(approve_automatically) == ["Approve? ", "Booked."]


async def test_task_log_of_release_0_4_0_is_restored():
    graph = build_resumed_graph()
    with pytest.raises(ConnectionError):
        await graph.ainvoke({"text": ""}, CONFIG)
    unread_item = graph.checkpointer.serde.dumps_typed(((), "custom", "lan. "))
    change = {
        "id": "000000000000000-000000001-000000000001",
        "key": ["", "1 ('__pregel_pull', 'plan')"],
        "step": 1,
        "task_id": "4a0e4b0c-5d0b-3c57-9a55-0b0b1f1e3f6d",
        "start_id": "000000000000000-000000001-000000000000",
        "has_failed": False,
        "has_items": True,
        "written_item_ids": [],
        "batched_task_ids": [],
        "refusal": None,
        "kept_count": 0,
        "records": [b'"P"'],
        "items": [[0, *unread_item, "9f1c"]],
    }

    async def resume_graph():
        config = create_legacy_config()
        checkpoint = {**empty_checkpoint(), "id": LOG_CHECKPOINT_ID}
        graph.checkpointer.put(config, checkpoint, {"step": -1}, {})
        graph.checkpointer.put_writes(config, [("epochstream1", [change])], change["id"])
        await write_items(stream_text(graph))
        fail_first_attempt()

    assert "".join(await run_attempts(resume_graph)) == "Plan. Canberra"


async def test_journal_has_a_change_that_release_0_4_0_cannot_load():
    """That release sorts all changes by their `id`."""
    graph, changes = build_resumed_graph(), []

    async def read_task_log():
        await write_items(stream_text(graph))
        for _, _, value in graph.checkpointer.get_tuple(create_legacy_config()).pending_writes:
            changes.extend(value)

    await run_attempts(read_task_log)
    assert ["id" in change for change in changes] == [False]


async def test_blocking_subgraph_makes_no_call_of_an_async_checkpointer(tmp_path):
    subgraph = build_graph({"convert": lambda _: write("Converted") and None}, checkpointer=False)

    async def call_subgraph(state):
        subgraph.invoke(state)

    async def invoke_graph():
        async with AsyncSqliteSaver.from_conn_string(str(tmp_path / "graph.db")) as saver:
            saver.put = saver.put_writes = saver.get_tuple = None
            await build_graph({"call": call_subgraph}, checkpointer=saver).ainvoke({}, CONFIG)

    assert await run_attempts(invoke_graph) == ["Converted"]


def test_garbage_collector_does_not_close_a_blocking_graph():
    """Closing waits for the graph's threads, which may need a lock that the collector holds."""
    saver = InMemorySaver()
    graph = build_graph({"answer": Scenario("stream").create_node("Canberra")}, checkpointer=saver)

    def abandon_graph():
        cycle = [graph.stream({}, CONFIG, stream_mode="custom", durability="exit")]
        cycle.append(cycle)
        next(cycle[0])
        del cycle
        gc.collect()
        assert saver.get_tuple(CONFIG) is None

    ActivityEnvironment().run(InMemoryOutput().wrap_activity(abandon_graph))
    assert saver.get_tuple(CONFIG) is not None


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see docs/known-issues.md")
async def test_count_of_items_omits_those_of_a_failed_try():
    node = Scenario("astream").create_node("Canberra", 1)

    async def count_items():
        items = build_graph({"answer": node}, retry_policy=RETRY).astream({}, stream_mode="custom")
        await write(len([item async for item in items]))

    assert await run_attempts(count_items) == [2]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see docs/known-issues.md")
async def test_records_before_an_interrupt_commit_once():
    async def book(_state):
        await write("Approve? ")
        interrupt("approve?")

    scenario, graph = Scenario("ainvoke"), build_graph({"book": book}, checkpointer=InMemorySaver())
    await scenario.run_activity(graph)
    assert await scenario.run_activity(graph, [Command(resume="yes")], "2") == "Approve? "


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see docs/known-issues.md")
async def test_retry_that_reads_the_checkpointer_directly_commits_no_empty_answer():
    node = Scenario("astream").create_node("Canberra")
    graph = build_graph({"answer": node}, checkpointer=InMemorySaver())

    async def answer_once():
        if graph.checkpointer.get_tuple(CONFIG) is None:
            await write_items(stream_text(graph))
        fail_first_attempt()

    with contextlib.suppress(ApplicationError):
        assert await run_attempts(answer_once) == ["C", "anberra"]


async def test_node_that_runs_again_after_an_interrupt_gets_the_items_of_its_subgraph():
    subgraph = build_graph({"plan": Scenario("astream").create_node("Plan. ")})

    async def book(_state):
        await write_items(subgraph.astream({}, stream_mode="custom"))
        interrupt("approve?")

    graph = build_graph({"book": book}, checkpointer=InMemorySaver())

    async def approve_automatically():
        for graph_input in ({}, Command(resume="yes")):
            await graph.ainvoke(graph_input, CONFIG)

    assert await run_attempts(approve_automatically) == ["P", "lan. "]


@pytest.mark.parametrize("recovery", ["node retry", "resume", "resume in the attempt"])
@pytest.mark.parametrize("failure_point", ["none", "draft", "approved", "send", "approve"])
async def test_each_node_gets_only_its_own_items_of_a_shared_subagent(failure_point, recovery):
    failure_points = {failure_point}

    def fail_once(point):
        if point in failure_points:
            failure_points.clear()
            raise ConnectionError

    def send(_state):
        get_stream_writer()("sent")
        fail_once("send")

    steps = {"compose": lambda _: get_stream_writer()("Dear Sam")}, {"send": send}
    subagent = build_graph(*steps, checkpointer=InMemorySaver())
    config = {"configurable": {"thread_id": "subagent"}}

    async def draft(_state):
        items = subagent.astream({}, config, stream_mode="custom", interrupt_before=["send"])
        async for text in items:
            await write(f"draft: {text}")
        fail_once("draft")

    async def approve(_state):
        await write("approved")
        fail_once("approved")
        async for text in subagent.astream(None, config, stream_mode="custom"):
            await write(f"approve: {text}")
        fail_once("approve")

    policy = RETRY if recovery == "node retry" else None
    steps = {"draft": draft}, {"approve": approve}
    graph = build_graph(*steps, checkpointer=InMemorySaver(), retry_policy=policy)

    async def run_graph():
        if recovery == "resume in the attempt":
            with contextlib.suppress(ConnectionError):
                await graph.ainvoke(get_input(graph), CONFIG)
        await graph.ainvoke(get_input(graph), CONFIG)

    assert await run_attempts(run_graph) == ["draft: Dear Sam", "approved", "approve: sent"]


async def test_skipped_node_does_not_move_the_earlier_records_of_its_subagent():
    class FailingSaver(InMemorySaver):
        async def aput(self, config, checkpoint, metadata, versions):
            if metadata["step"] == 2:
                fail_first_attempt()
            return await super().aput(config, checkpoint, metadata, versions)

    subagent, config = build_approval_graph(), {"configurable": {"thread_id": "subagent"}}

    async def draft(_state):
        await subagent.ainvoke({}, config)

    async def approve(_state):
        await write("Approved. ")
        await subagent.ainvoke(Command(resume="yes"), config)

    graph = build_graph({"draft": draft}, {"approve": approve}, checkpointer=FailingSaver())

    async def run_graph():
        await graph.ainvoke(get_input(graph), CONFIG, durability="sync")

    assert await run_attempts(run_graph) == ["Plan. ", "Approved. ", "Booked."]
