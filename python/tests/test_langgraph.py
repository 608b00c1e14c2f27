"""Real graphs in activities. Each scenario runs with every way in which an activity can write."""

import asyncio
import collections
import contextlib
import dataclasses
import inspect
import operator
import os
import random
import time
from typing import Annotated, TypedDict

import pytest
from langchain_core.callbacks import dispatch_custom_event
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langgraph.cache.memory import InMemoryCache
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.sqlite.aio import AsyncSqliteSaver
from langgraph.config import get_stream_writer
from langgraph.func import entrypoint, task
from langgraph.graph import END, START, StateGraph
from langgraph.types import CachePolicy, Command, RetryPolicy, Send, interrupt
from temporalio import activity
from temporalio.testing import ActivityEnvironment

from epochstream.temporal import InMemoryOutput, write

CONFIG = {"configurable": {"thread_id": "1"}}
RETRY = RetryPolicy(initial_interval=0.001, jitter=False, max_attempts=10)
STYLES = ["invoke", "ainvoke", "stream", "astream", "astream_events"]


class State(TypedDict):
    text: Annotated[str, operator.add]


class Scenario:
    """Builds nodes that write in one style, and runs their graph in an activity's attempts."""

    def __init__(self, style: str) -> None:
        self.style = style
        self.output = InMemoryOutput()
        self.try_counts = collections.Counter()
        self.first_attempt = 1

    def emit_text(self, text: str) -> None:
        if self.style.endswith("invoke"):
            write(text)
        elif self.style == "astream_events":
            dispatch_custom_event("text", text)
        else:
            get_stream_writer()(text)

    def create_node(self, text: str, failure_count=0, delay_seconds=0.0):
        def start_try() -> bool:
            self.try_counts[text] += 1
            fails = self.try_counts[text] <= failure_count
            self.emit_text("Sydney" if fails else text[:1])
            return fails

        def end_try(fails: bool) -> State:
            self.emit_text("!" if fails else text[1:])
            if fails:
                raise ConnectionError("model overloaded")
            return {"text": text}

        def run_node(_state):
            fails = start_try()
            time.sleep(delay_seconds)
            return end_try(fails)

        async def run_async_node(_state):
            fails = start_try()
            await asyncio.sleep(delay_seconds)
            return end_try(fails)

        return run_async_node if self.style.startswith("a") else run_node

    def run_graph(self, graph, graph_input, **options):
        if self.style == "invoke":
            graph.invoke(graph_input, CONFIG, **options)
        else:
            for chunk in graph.stream(graph_input, CONFIG, stream_mode="custom", **options):
                write(chunk[1] if options.get("subgraphs") else chunk)

    async def run_async_graph(self, graph, graph_input, **options):
        if self.style == "ainvoke":
            await graph.ainvoke(graph_input, CONFIG, **options)
        elif self.style == "astream":
            async for chunk in graph.astream(graph_input, CONFIG, stream_mode="custom", **options):
                await asyncio.sleep(0.001)
                await write(chunk[1] if options.get("subgraphs") else chunk)
        else:
            async for event in graph.astream_events(graph_input, CONFIG, **options):
                if event["event"] == "on_custom_event":
                    await asyncio.sleep(0.001)
                    await write(event["data"])

    async def run_activity(self, graph, inputs=None, activity_id="1", **options) -> str:
        """Attempt N gets `inputs[N - 1]`. By default, the retries resume."""
        function = self.run_async_graph if self.style.startswith("a") else self.run_graph
        if self.style.endswith("invoke"):
            options.pop("subgraphs", None)
        for attempt, graph_input in enumerate(
            inputs or [{"text": ""}, *[None] * 20], self.first_attempt
        ):
            with contextlib.suppress(ConnectionError):
                await run_attempt(
                    self.output, function, graph, graph_input, **options,
                    info={"attempt": attempt, "activity_id": activity_id},
                )  # fmt: skip
                return "".join(self.output.get_records())
        raise AssertionError("every attempt failed")


async def run_attempt(output, function, *args, info=None, **kwargs):
    environment = ActivityEnvironment()
    environment.info = dataclasses.replace(environment.info, **{"activity_id": "1", **(info or {})})
    result = environment.run(output.wrap_activity(function), *args, **kwargs)
    return await result if inspect.isawaitable(result) else result


def build_graph(*steps: dict, checkpointer=None, cache=None, **node_options):
    """Each step maps the names of parallel nodes to their functions."""
    builder = StateGraph(State)
    previous_names = START
    for step in steps:
        for name, node in step.items():
            builder.add_node(name, node, **node_options)
            builder.add_edge(previous_names, name)
        previous_names = list(step)
    return builder.compile(checkpointer=checkpointer, cache=cache)


@pytest.fixture(params=STYLES)
def scenario(request):
    return Scenario(request.param)


async def test_node_retry_withdraws_the_failed_try(scenario):
    plan, answer = scenario.create_node("Plan. "), scenario.create_node("Canberra", 2)
    graph = build_graph({"plan": plan}, {"answer": answer}, retry_policy=RETRY)
    assert await scenario.run_activity(graph) == "Plan. Canberra"


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
async def test_resume_restores_the_finished_nodes(scenario, durability):
    steps = [
        {text: scenario.create_node(text, count)}
        for text, count in [("Plan. ", 0), ("It is ", 1), ("Canberra", 2)]
    ]
    graph = build_graph(*steps, checkpointer=InMemorySaver())
    assert await scenario.run_activity(graph, durability=durability) == "Plan. It is Canberra"
    assert scenario.try_counts["Plan. "] == 1
    assert scenario.output.get_withdrawn_records().count("Sydney") <= 3
    assert graph.get_state(CONFIG).values == {"text": "Plan. It is Canberra"}


async def test_retry_with_new_input_restores_nothing(scenario):
    plan, answer = scenario.create_node("Plan. "), scenario.create_node("Canberra", 2)
    graph = build_graph({"plan": plan}, {"answer": answer}, checkpointer=InMemorySaver())
    inputs = [{"text": ""}, {"text": ""}, None]
    assert await scenario.run_activity(graph, inputs) == "Plan. Canberra"


async def test_cache_serves_only_nodes_without_records(scenario):
    searches = []
    steps = [
        {"search": lambda _state: searches.append(1) or {"text": "Found. "}},
        {"plan": scenario.create_node("Plan. ", delay_seconds=0.05)},
        {"answer": scenario.create_node("Canberra", 1)},
    ]
    graph = build_graph(*steps, cache=InMemoryCache(), cache_policy=CachePolicy())
    assert await scenario.run_activity(graph, [{"text": ""}] * 2) == "Plan. Canberra"
    assert (len(searches), scenario.try_counts["Plan. "]) == (1, 2)
    assert isinstance(graph.cache, InMemoryCache)


async def test_cache_does_not_serve_a_functional_task_with_records():
    scenario = Scenario("astream")
    plan = task(scenario.create_node("Plan. "), cache_policy=CachePolicy())
    answer = scenario.create_node("Canberra", 1)

    @entrypoint(cache=InMemoryCache())
    async def answer_question(state):
        await plan(state)
        await answer(state)

    assert await scenario.run_activity(answer_question, [{"text": ""}] * 2) == "Plan. Canberra"


async def test_resume_of_a_finished_graph_restores_everything(scenario):
    graph = build_graph({"plan": scenario.create_node("Plan. ")}, checkpointer=InMemorySaver())
    await scenario.run_activity(graph)
    # The completion of the first attempt was lost.
    scenario.output = InMemoryOutput()
    scenario.first_attempt = 2
    assert await scenario.run_activity(graph, [None]) == "Plan. "


@pytest.mark.parametrize("seed", range(int(os.environ.get("EPOCHSTREAM_GRAPH_SEEDS", "12"))))
async def test_random_graph_writes_each_node_once(scenario, seed):
    generator = random.Random(seed)
    letters = iter("abcdefghijklmnopqrstuvwxyz" * 2)
    texts = []

    def build_random_graph(depth: int, checkpointer=None):
        steps = [{} for _ in range(generator.randint(1, 2))]
        for step in steps:
            for _ in range(generator.randint(1, 2)):
                text = chr(0x4E00 + 2 * len(texts)) + chr(0x4E01 + 2 * len(texts))
                if depth == 0 and generator.random() < 0.4:
                    step[next(letters)] = build_random_graph(1)
                else:
                    texts.append(text)
                    failure_count, delay = generator.choice([0, 0, 1]), generator.random() / 100
                    step[next(letters)] = scenario.create_node(text, failure_count, delay)
        retry_policy = generator.choice([None, RETRY])
        return build_graph(*steps, checkpointer=checkpointer, retry_policy=retry_policy)

    graph = build_random_graph(0, InMemorySaver())
    assert sorted(await scenario.run_activity(graph, subgraphs=True)) == sorted("".join(texts))


async def test_later_activity_repeats_no_committed_node(scenario):
    def ask_user(_state):
        interrupt("approve?")

    steps = [
        {"plan": scenario.create_node("Plan. ")},
        {"ask": ask_user},
        {"answer": scenario.create_node("Canberra", 1)},
    ]
    graph = build_graph(*steps, checkpointer=InMemorySaver())
    assert await scenario.run_activity(graph) == "Plan. "
    inputs = [Command(resume="yes"), None]
    assert await scenario.run_activity(graph, inputs, activity_id="2") == "Plan. Canberra"


async def test_sends_to_one_node_are_separate_tasks():
    failures = ["b"]

    async def write_letter(letter: str):
        await write(letter.upper() if letter in failures else letter)
        if letter in failures:
            await asyncio.sleep(0.02)
            raise ConnectionError(failures.pop())

    builder = StateGraph(State).add_node(write_letter)
    builder.add_conditional_edges(START, lambda _: [Send("write_letter", key) for key in "abc"])
    graph = builder.compile(checkpointer=InMemorySaver())
    assert await Scenario("ainvoke").run_activity(graph) == "acb"


@pytest.mark.parametrize("style", ["ainvoke", "astream"])
@pytest.mark.parametrize("max_attempts", [1, 2, 10])
async def test_functional_task_appears_once_when_its_caller_runs_again(style, max_attempts):
    scenario = Scenario(style)
    plan = task(scenario.create_node("Plan. ", 1), retry_policy=RETRY)
    answer = scenario.create_node("Canberra", 3)
    retry_policy = RETRY._replace(max_attempts=max_attempts)

    @entrypoint(checkpointer=InMemorySaver(), retry_policy=retry_policy)
    async def answer_question(state):
        await plan(state)
        return await answer(state)

    assert await scenario.run_activity(answer_question) == "Plan. Canberra"


async def test_resume_restores_a_node_whose_edge_failed(scenario):
    def select_edge(_state):
        if activity.info().attempt == 1:
            raise ConnectionError
        return END

    builder = StateGraph(State).add_node("plan", scenario.create_node("Plan. "))
    builder.add_edge(START, "plan").add_conditional_edges("plan", select_edge)
    assert await scenario.run_activity(builder.compile(checkpointer=InMemorySaver())) == "Plan. "


async def test_node_timeout_withdraws_the_try():
    delays_seconds = [0, 60]

    async def answer(_state):
        await write("Canberra" if len(delays_seconds) == 1 else "Sydney")
        await asyncio.sleep(delays_seconds.pop())

    graph = build_graph({"answer": answer}, retry_policy=RETRY, timeout=0.5)
    assert await Scenario("ainvoke").run_activity(graph) == "Canberra"


@pytest.mark.parametrize("mode", ["messages", "updates"])
async def test_caller_writes_model_output_with_a_database(mode, tmp_path):
    model = GenericFakeChatModel(messages=iter(["The plan. ", "It is Sydney", "It is Canberra"]))

    async def call_model(_state):
        text = (await model.ainvoke("?")).content
        if "Sydney" in text:
            raise ConnectionError
        return {"text": text}

    async def answer_question():
        async with AsyncSqliteSaver.from_conn_string(str(tmp_path / "graph.db")) as saver:
            graph = build_graph({"plan": call_model}, {"answer": call_model}, checkpointer=saver)
            graph_input = {"text": ""} if activity.info().attempt == 1 else None
            async for item in graph.astream(graph_input, CONFIG, stream_mode=mode):
                await write(item[0].content if mode == "messages" else item.popitem()[1]["text"])

    output = InMemoryOutput()
    with pytest.raises(ConnectionError):
        await run_attempt(output, answer_question)
    await run_attempt(output, answer_question, info={"attempt": 2})
    assert "".join(output.get_records()) == "The plan. It is Canberra"


@pytest.mark.parametrize("style", ["astream", "astream_events"])
async def test_resume_has_the_text_that_a_dead_caller_had_not_written(style):
    scenario = Scenario(style)
    graph = build_graph({"plan": scenario.create_node("Plan. ")}, checkpointer=InMemorySaver())

    async def die_in_first_item():
        options = {"stream_mode": "custom"} if style == "astream" else {}
        async with contextlib.aclosing(getattr(graph, style)({}, CONFIG, **options)) as items:
            async for item in items:
                if style == "astream" or item["event"] == "on_custom_event":
                    await write("P")
                    await asyncio.sleep(0.1)
                    raise ConnectionError

    with pytest.raises(ConnectionError):
        await run_attempt(scenario.output, die_in_first_item)
    scenario.first_attempt = 2
    assert await scenario.run_activity(graph, [None]) == "Plan. "


async def test_caller_that_stops_the_graph_keeps_the_partial_answer():
    graph = build_graph({"answer": Scenario("astream").create_node("Canberra", 0, 60)})

    async def stop_early():
        async for chunk in graph.astream({}, stream_mode="custom"):
            await write(chunk)
            break
        await write(" (stopped)")
        await asyncio.sleep(0.05)

    output = InMemoryOutput()
    await run_attempt(output, stop_early)
    assert output.get_records() == ["C", " (stopped)"]


async def test_graph_outside_an_activity_is_unchanged():
    saver = InMemorySaver()
    graph = build_graph({"plan": Scenario("astream").create_node("Plan. ")}, checkpointer=saver)
    assert [chunk async for chunk in graph.astream({}, CONFIG, stream_mode="custom")] == [
        "P",
        "lan. ",
    ]
    assert list(saver.storage["1"]) == [""]
