"""Loops over a graph that do more than write each item, and graphs beside other retries."""

import asyncio
import contextlib
import contextvars
import dataclasses

import pytest
from langchain_core.language_models.fake_chat_models import FakeListChatModel
from langchain_core.runnables import RunnablePassthrough
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.config import get_stream_writer
from langgraph.func import entrypoint, task
from temporalio.exceptions import ApplicationError
from temporalio.testing import ActivityEnvironment
from test_langgraph import CONFIG, RETRY, Scenario, build_graph

from epochstream.temporal import (
    InMemoryOutput,
    restore_checkpoint,
    save_checkpoint,
    savepoint,
    write,
)


@pytest.fixture
def create_node():
    return Scenario("astream").create_node


async def run_attempts(function) -> list:
    """Retries once, with the last heartbeat, and returns the committed records."""
    output, heartbeats = InMemoryOutput(), []
    for attempt in (1, 2):
        environment = ActivityEnvironment()
        environment.on_heartbeat = heartbeats.append
        environment.info = dataclasses.replace(
            environment.info, attempt=attempt, heartbeat_details=heartbeats[-1:]
        )
        with contextlib.suppress(ConnectionError):
            await environment.run(output.wrap_activity(function))
            return output.get_records()
        # Python finalizes an abandoned generator in later iterations of the event loop.
        for _ in range(50):
            await asyncio.sleep(0)
    raise AssertionError("both attempts failed")


def get_input(graph):
    return None if graph.checkpointer.get_tuple(CONFIG) else {"text": ""}


async def write_items(items) -> None:
    async for item in items:
        await write(item)


@pytest.mark.parametrize("method", ["astream", "astream_events"])
@pytest.mark.parametrize("ending", ["break", "exception"])
async def test_writes_after_a_loop_do_not_belong_to_its_failed_node(create_node, method, ending):
    graph = build_graph({"answer": create_node("Canberra", 1)}, retry_policy=RETRY)

    async def leave_loop():
        items = getattr(graph, method)({}, stream_mode="custom")
        with contextlib.suppress(ValueError):
            async for item in items:
                if method == "astream" or item["name"] == "answer":
                    await asyncio.sleep(0.05)
                    if ending == "exception":
                        raise ValueError
                    break
        await write("fallback")
        await items.aclose()

    assert await run_attempts(leave_loop) == ["fallback"]


async def test_task_from_a_loop_body_outlives_the_failed_node(create_node):
    graph = build_graph({"answer": create_node("Canberra", 1)}, retry_policy=RETRY)
    has_ended = asyncio.Event()

    async def write_title():
        await has_ended.wait()
        await write("title")

    async def start_task_in_loop():
        title_task = None
        async for text in graph.astream({}, stream_mode="custom"):
            await write(text)
            title_task = title_task or asyncio.create_task(write_title())
        has_ended.set()
        await title_task

    assert await run_attempts(start_task_in_loop) == ["C", "anberra", "title"]


async def test_savepoint_in_a_node_covers_its_items(create_node):
    call_model = create_node("Canberra", 1)

    async def answer(state):
        while True:
            with contextlib.suppress(ConnectionError), savepoint():
                return await call_model(state)

    async def stream_graph():
        await write_items(build_graph({"answer": answer}).astream({}, stream_mode="custom"))

    assert await run_attempts(stream_graph) == ["C", "anberra"]


@pytest.mark.parametrize("uses_events", [False, True])
async def test_tokens_of_a_failed_model_call_are_withdrawn(uses_events):
    async def answer(_state):
        failing = FakeListChatModel(responses=["Sydney"], error_on_chunk_number=3)
        await failing.with_fallbacks([FakeListChatModel(responses=["Canberra"])]).ainvoke("?")

    graph = build_graph({"answer": answer})

    async def stream_tokens():
        if uses_events:
            async for event in (RunnablePassthrough() | graph).astream_events({}):
                if event["event"] == "on_chat_model_stream":
                    await write(event["data"]["chunk"].text)
        else:
            async for chunk, _ in graph.astream({}, stream_mode="messages"):
                await write(chunk.text)

    assert "".join(await run_attempts(stream_tokens)) == "Canberra"


@pytest.mark.parametrize("retry_policy", [None, RETRY])
async def test_subgraph_updates_appear_once(create_node, retry_policy):
    subgraph = build_graph({"plan": create_node("Plan. ")}, {"answer": create_node("Canberra", 1)})
    graph = build_graph({"sub": subgraph}, checkpointer=InMemorySaver(), retry_policy=retry_policy)

    async def write_node_names():
        items = graph.astream(get_input(graph), CONFIG, stream_mode="updates", subgraphs=True)
        async for _, update in items:
            await write(next(iter(update)))

    assert await run_attempts(write_node_names) == ["plan", "answer", "sub"]


async def test_resume_repeats_no_values(create_node):
    steps = [{"plan": create_node("Plan. ")}, {"answer": create_node("Canberra", 1)}]
    graph = build_graph(*steps, checkpointer=InMemorySaver())

    async def write_values():
        async for values in graph.astream(get_input(graph), CONFIG, stream_mode="values"):
            await write(values["text"])

    assert await run_attempts(write_values) == ["", "Plan. ", "Plan. Canberra"]


async def test_retry_of_a_whole_graph_withdraws_the_failed_run():
    create_node = Scenario("ainvoke").create_node
    graph = build_graph({"plan": create_node("Plan. ")}, {"answer": create_node("Canberra", 1)})

    async def invoke_graph():
        await graph.with_retry(wait_exponential_jitter=False).ainvoke({})

    assert "".join(await run_attempts(invoke_graph)) == "Plan. Canberra"


async def test_heartbeat_checkpoints_and_the_graph_restore_each_record_once():
    scenario = Scenario("astream")
    answers = [scenario.create_node("One. "), scenario.create_node("Two. ", 1)]

    async def answer(state):
        return await answers["One" in state["text"]](state)

    graph = build_graph({"answer": answer}, checkpointer=InMemorySaver())

    async def run_turns():
        for turn in range(restore_checkpoint() or 0, 2):
            graph_input = None if (await graph.aget_state(CONFIG)).next else {"text": ""}
            async for text in graph.astream(graph_input, CONFIG, stream_mode="custom"):
                await write(text)
                save_checkpoint(turn)
            save_checkpoint(turn + 1)

    assert "".join(await run_attempts(run_turns)) == "One. Two. "


async def test_break_out_of_a_generator_keeps_its_savepoint():
    async def generate_tokens():
        async with savepoint():
            yield "token"

    async def leave_loop():
        async for token in generate_tokens():
            await write(token)
            break
        await write("footer")

    assert await run_attempts(leave_loop) == ["token", "footer"]


@pytest.mark.filterwarnings("ignore:.*v3")
async def test_write_after_version_3_events_is_refused(create_node):
    async def stream_events():
        graph = build_graph({"plan": create_node("Plan. ")})
        async with await graph.astream_events({}, version="v3") as events:
            await write_items(events)

    with pytest.raises(ApplicationError, match='version="v3"'):
        await run_attempts(stream_events)


async def test_resume_keeps_the_order_of_an_entrypoint_and_its_tasks(create_node):
    plan, answer = task(create_node("Plan. ")), create_node("Canberra", 1)

    @entrypoint(checkpointer=InMemorySaver())
    async def answer_question(state):
        get_stream_writer()("Hello. ")
        await plan(state)
        await answer(state)

    async def stream_graph():
        graph_input = get_input(answer_question)
        await write_items(answer_question.astream(graph_input, CONFIG, stream_mode="custom"))

    assert "".join(await run_attempts(stream_graph)) == "Hello. Plan. Canberra"


async def test_failed_run_stays_if_its_input_runs_on_another_thread():
    create_node = Scenario("ainvoke").create_node
    steps = [{"plan": create_node("Plan. ")}, {"answer": create_node("Canberra", 1)}]
    graph, graph_input = build_graph(*steps, checkpointer=InMemorySaver()), {"text": ""}

    async def run_threads():
        for thread_id in "12":
            with contextlib.suppress(ConnectionError):
                await graph.ainvoke(graph_input, {"configurable": {"thread_id": thread_id}})

    assert "".join(await run_attempts(run_threads)) == "Plan. Plan. Canberra"


async def test_writes_after_a_single_item_of_a_failed_node_are_refused(create_node):
    async def read_one_item():
        items = build_graph({"answer": create_node("Canberra", 1)}).astream(
            {}, stream_mode="custom"
        )
        await anext(items)
        await asyncio.sleep(0.05)
        await write("after")
        await items.aclose()

    with pytest.raises(RuntimeError, match="stopped reading a graph"):
        await run_attempts(read_one_item)


async def test_result_of_a_retried_graph_can_be_written(create_node):
    graph = build_graph({"answer": create_node("Canberra", 1)}, retry_policy=RETRY)

    async def write_result():
        await write((await graph.ainvoke({}))["text"])

    assert await run_attempts(write_result) == ["Canberra"]


async def test_finalizing_a_stream_elsewhere_keeps_that_context():
    graph = build_graph({"plan": Scenario("stream").create_node("Plan. ")})

    async def close_in_savepoint():
        items = graph.stream({}, stream_mode="custom")
        contextvars.copy_context().run(next, items)
        with contextlib.suppress(ConnectionError), savepoint():
            items.close()
            await write("withdrawn")
            raise ConnectionError

    assert await run_attempts(close_in_savepoint) == []
