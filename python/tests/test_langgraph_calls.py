"""Model calls, tools, runnables and subgraphs that fail or time out within a node that succeeds."""

import asyncio
import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from graph_program import WordModel
from langchain_core.prompts import PromptTemplate
from langchain_core.runnables import RunnableLambda
from langchain_core.tools import tool
from langgraph.checkpoint.memory import InMemorySaver
from temporalio import activity
from temporalio.exceptions import ApplicationError
from test_langgraph import CONFIG, RETRY, Scenario, build_graph
from test_langgraph_loops import get_input, run_attempts

from epochstream.temporal import get_writer, savepoint, write

pytestmark = pytest.mark.skipif(sys.version_info < (3, 11), reason="async nodes cannot stream")
MODEL = WordModel(responses=[])


async def run_node(node) -> list:
    async def invoke_graph():
        await build_graph({"answer": node}).ainvoke({})

    return await run_attempts(invoke_graph)


async def write_tokens(chunks) -> None:
    async for chunk in chunks:
        if chunk.text:
            await write(chunk.text)


@pytest.mark.parametrize("is_subgraph", [False, True])
@pytest.mark.parametrize("is_awaited", [False, True])
async def test_canceled_call_leaves_no_token(is_subgraph, is_awaited):
    has_stalled = asyncio.Event()

    async def call_stalling_model(_state=None):
        await WordModel(responses=[], cancel_call=has_stalled.set).ainvoke("Sydney cancel")

    async def answer(_state):
        subgraph = build_graph({"call": call_stalling_model})
        call = asyncio.create_task(subgraph.ainvoke({}) if is_subgraph else call_stalling_model())
        await has_stalled.wait()
        await MODEL.ainvoke("Canberra")
        call.cancel()
        if is_awaited:
            await asyncio.wait([call])

    async def stream_tokens():
        items = build_graph({"answer": answer}).astream({}, stream_mode="messages", subgraphs=True)
        await write_tokens(chunk async for _, (chunk, _) in items)

    assert await run_attempts(stream_tokens) == ["Canberra"]


async def test_loop_over_a_failed_sequence_leaves_no_token():
    async def answer(_state):
        chain = PromptTemplate.from_template("{text}") | MODEL
        await write("before")
        with contextlib.suppress(ConnectionError):
            await write_tokens(chain.astream({"text": "Sydney fail"}))
        await write_tokens(chain.astream({"text": "Canberra"}))

    assert await run_node(answer) == ["before", "Canberra"]


async def test_streams_that_one_loop_reads_in_turn_fail_separately():
    async def answer(_state):
        streams = [MODEL.astream("Sydney fail"), MODEL.astream("It is")]
        for stream in streams * 2:
            with contextlib.suppress(ConnectionError):
                await write((await anext(stream)).text)
        await write_tokens(streams[1])

    assert await run_node(answer) == ["It", "is"]


@pytest.mark.parametrize("has_savepoint", [False, True])
async def test_failed_call_whose_chunks_are_awaited_in_tasks_does_not_commit(has_savepoint):
    async def answer(_state):
        for prompt in ("Sydney fail", "Canberra"):
            chunks = MODEL.astream(prompt)
            with (
                contextlib.suppress(ConnectionError),
                savepoint() if has_savepoint else contextlib.nullcontext(),
            ):
                while chunk := await asyncio.ensure_future(anext(chunks, None)):
                    await write(chunk.text)

    if has_savepoint:
        assert "".join(await run_node(answer)) == "Canberra"
    else:
        with pytest.raises(RuntimeError, match="separate tasks"):
            await run_node(answer)


async def test_items_that_are_awaited_in_tasks_belong_to_their_try():
    node = Scenario("astream").create_node("Canberra", 1)

    async def read_with_timeout():
        items = build_graph({"answer": node}, retry_policy=RETRY).astream({}, stream_mode="custom")
        while text := await asyncio.wait_for(anext(items, None), 100):
            await write(len(text))

    assert await run_attempts(read_with_timeout) == [1, 7]


@pytest.mark.parametrize("create_runnable", [RunnableLambda, tool])
async def test_retried_runnable_or_tool_leaves_only_its_last_try(create_runnable):
    cities = ["Canberra", "Sydney"]

    async def find_city(query: str) -> None:
        """Finds a city."""
        await write(cities.pop())
        if cities:
            raise ConnectionError(query)

    async def answer(_state):
        await create_runnable(find_city).with_retry(wait_exponential_jitter=False).ainvoke("?")

    assert await run_node(answer) == ["Canberra"]


async def test_failed_tool_that_is_not_retried_keeps_its_records():
    @tool
    async def find_city(query: str) -> None:
        """Finds a city."""
        await write(f"searching {query}")
        raise ConnectionError

    async def answer(_state):
        for query in "ab":
            with contextlib.suppress(ConnectionError):
                await find_city.ainvoke(query)

    assert await run_node(answer) == ["searching a", "searching b"]


async def test_failed_subgraph_is_withdrawn_before_its_fallback():
    create_node = Scenario("ainvoke").create_node
    subgraph = build_graph({"plan": create_node("Plan. ")}, {"answer": create_node("No", 1)})

    async def answer(_state):
        with contextlib.suppress(ConnectionError):
            await subgraph.ainvoke({})
        await write("Canberra")

    assert await run_node(answer) == ["Canberra"]


async def test_resume_restores_the_output_of_threads_without_the_context_of_their_node():
    def plan(_state, config):
        with ThreadPoolExecutor() as executor:
            executor.submit(get_writer(), "record").result()
            executor.submit(MODEL.invoke, "token", config).result()

    def answer(_state):
        if activity.info().attempt == 1:
            raise ConnectionError

    graph = build_graph({"plan": plan}, {"answer": answer}, checkpointer=InMemorySaver())

    async def stream_tokens():
        items = graph.astream(get_input(graph), CONFIG, stream_mode="messages")
        await write_tokens(chunk async for chunk, _ in items)

    assert await run_attempts(stream_tokens) == ["record", "token"]


@pytest.mark.filterwarnings("ignore:.*(v1|astream_log)")
async def test_write_after_version_1_events_is_refused():
    async def stream_events():
        graph = build_graph({"answer": lambda _state: None})
        events = [event async for event in graph.astream_events({}, version="v1")]
        await write(len(events))

    with pytest.raises(ApplicationError, match='version="v1"'):
        await run_attempts(stream_events)


async def test_timeout_in_the_body_of_a_loop_over_a_model_leaves_no_token():
    async def answer(_state):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                async for chunk in MODEL.astream("Sydney is"):
                    await write(chunk.text)
                    timeout.reschedule(0)
                    await asyncio.Event().wait()
        await write_tokens(MODEL.astream("Canberra"))

    assert await run_node(answer) == ["Canberra"]


@pytest.mark.parametrize("kind", ["model", "graph"])
async def test_node_that_leaves_its_loop_over_events_keeps_what_it_has_written(kind):
    model = WordModel(responses=[], cancel_call=lambda: None)

    async def call_model(_state):
        await model.ainvoke("Canberra cancel")

    async def answer(_state):
        runnable = model if kind == "model" else build_graph({"call": call_model})
        events = runnable.astream_events("Canberra cancel" if kind == "model" else {})
        async with contextlib.aclosing(events):
            async for event in events:
                if event["event"] == "on_chat_model_stream":
                    await write(event["data"]["chunk"].text)
                    break
        await write("end")

    assert await run_node(answer) == ["Canberra", "end"]


async def test_subgraph_that_outlives_its_failed_caller_streams_its_message_once():
    has_failed, calls = asyncio.Event(), []

    async def call_model(_state):
        await has_failed.wait()
        await MODEL.ainvoke("Canberra")

    async def answer(_state):
        calls.append(asyncio.create_task(build_graph({"call": call_model}).ainvoke({})))
        if activity.info().attempt == 1:
            raise ConnectionError
        await calls[-1]

    graph = build_graph({"answer": answer}, checkpointer=InMemorySaver())

    async def stream_tokens():
        items = graph.astream(get_input(graph), CONFIG, stream_mode="messages", subgraphs=True)
        try:
            await write_tokens(chunk async for _, (chunk, _) in items)
        finally:
            has_failed.set()
            await calls[-1]

    assert await run_attempts(stream_tokens) == ["Canberra"]


async def test_subgraph_that_outlives_a_resume_in_the_same_attempt_keeps_its_records():
    has_written, has_resumed, calls = asyncio.Event(), asyncio.Event(), []

    async def search(_state):
        await write("Found")
        has_written.set()
        await has_resumed.wait()

    subgraph = build_graph({"search": search})

    async def answer(_state):
        if not calls:
            calls.append(asyncio.create_task(subgraph.ainvoke({})))
            await has_written.wait()
            raise ConnectionError
        has_resumed.set()
        await calls[0]
        await subgraph.ainvoke({})

    graph = build_graph({"answer": answer}, checkpointer=InMemorySaver())

    async def resume_at_once():
        with contextlib.suppress(ConnectionError):
            await graph.ainvoke({}, CONFIG)
        await graph.ainvoke(None, CONFIG)

    assert await run_attempts(resume_at_once) == ["Found"]
