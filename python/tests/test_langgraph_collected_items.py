"""Items that leave the loop over a graph, and are written later or by another task."""

import asyncio
import gc
import weakref

import pytest
from langchain_core.language_models.fake_chat_models import FakeListChatModel
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.config import get_stream_writer
from temporalio import activity
from test_langgraph import CONFIG, RETRY, Scenario, build_graph
from test_langgraph_loops import get_input, run_attempts

from epochstream.temporal import write
from epochstream.temporal._activity_output import find_output

REFUSAL = "text of a failed try"


def build_answer_graph(has_records=False, failure_count=1, style="astream", **options):
    async def plan(_state):
        if has_records:
            await write("Plan. ")

    answer = Scenario(style).create_node("Canberra", failure_count)
    return build_graph({"plan": plan}, {"answer": answer}, retry_policy=RETRY, **options)


async def collect_items(graph, style="astream") -> list:
    if style == "astream":
        return [item async for item in graph.astream({}, stream_mode="custom")]
    events = graph.astream_events({})
    return [event["data"] async for event in events if event["event"] == "on_custom_event"]


@pytest.mark.parametrize("style", ["astream", "astream_events"])
@pytest.mark.parametrize("has_records", [False, True])
async def test_item_that_is_written_after_the_graph_belongs_to_its_try(has_records, style):
    graph = build_answer_graph(has_records, style=style)

    async def write_collected_items():
        for item in await collect_items(graph, style):
            await write(item)

    expected_records = ["Plan. "] * has_records + ["C", "anberra"]
    assert await run_attempts(write_collected_items) == expected_records


@pytest.mark.parametrize("payload", ["a", {"status": "searching"}])
async def test_object_that_both_tries_emit_is_written_once(payload):
    errors = [ConnectionError()]

    def search(_state):
        get_stream_writer()(payload)
        if errors:
            raise errors.pop()

    async def write_collected_items():
        graph = build_graph({"search": search}, retry_policy=RETRY)
        for item in list(graph.stream({}, stream_mode="custom")):
            await write(item)

    assert await run_attempts(write_collected_items) == [payload]


@pytest.mark.parametrize("wraps_items", [False, True])
async def test_items_that_another_task_writes(wraps_items):
    graph, queue = build_answer_graph(), asyncio.Queue()

    async def write_queue():
        while (text := await queue.get()) is not None:
            await write({"type": "token", "text": text} if wraps_items else text)

    async def hand_over_items():
        writer = asyncio.create_task(write_queue())
        async for text in graph.astream({}, stream_mode="custom"):
            queue.put_nowait(text)
        queue.put_nowait(None)
        await writer

    if wraps_items:
        with pytest.raises(RuntimeError, match=REFUSAL):
            await run_attempts(hand_over_items)
    else:
        assert await run_attempts(hand_over_items) == ["C", "anberra"]


@pytest.mark.parametrize("has_records", [False, True])
@pytest.mark.parametrize(
    "combine", ["".join, list, lambda items: {"answer": "Answer: " + " ".join(items).upper()}]
)
@pytest.mark.parametrize("failure_count", [0, 1])
async def test_record_that_combines_items_of_a_failed_try_is_refused(
    has_records, combine, failure_count
):
    graph = build_answer_graph(has_records, failure_count)

    async def write_answer():
        await write(combine(await collect_items(graph)))

    if failure_count == 0:
        assert (await run_attempts(write_answer))[-1] == combine(["C", "anberra"])
    else:
        with pytest.raises(RuntimeError, match=REFUSAL):
            await run_attempts(write_answer)


async def test_joined_tokens_of_a_failed_model_call_are_refused():
    async def answer(_state):
        failing = FakeListChatModel(responses=["Canberra"], error_on_chunk_number=3)
        await failing.with_fallbacks([FakeListChatModel(responses=["Canberra"])]).ainvoke("?")

    async def write_tokens_and_answer():
        text = ""
        async for chunk, _ in build_graph({"answer": answer}).astream({}, stream_mode="messages"):
            await write(chunk.text)
            text += chunk.text
        await write({"answer": text})

    with pytest.raises(RuntimeError, match=REFUSAL):
        await run_attempts(write_tokens_and_answer)


@pytest.mark.parametrize(
    ("batch_ends", "is_refused"),
    [(("Sydney", "anberra"), True), ((". ", "anberra"), True), ((". ", "!", "anberra"), False)],
)
async def test_batch_that_spans_a_failed_and_a_kept_try_is_refused(batch_ends, is_refused):
    create_node = Scenario("astream").create_node
    steps = [{"plan": create_node("Plan. ")}, {"answer": create_node("Canberra", 1)}]
    graph = build_graph(*steps, retry_policy=RETRY)

    async def write_batches():
        batch = ""
        async for text in graph.astream({}, stream_mode="custom"):
            batch += text
            if batch.endswith(batch_ends):
                await write({"text": batch})
                batch = ""

    if is_refused:
        with pytest.raises(RuntimeError, match=REFUSAL):
            await run_attempts(write_batches)
    else:
        assert await run_attempts(write_batches) == [{"text": "Plan. "}, {"text": "Canberra"}]


@pytest.mark.parametrize("title", ["title", "Sydney!", "Canberra"])
@pytest.mark.parametrize("stream_mode", ["custom", "updates"])
async def test_unrelated_record_after_a_retried_node_is_accepted(stream_mode, title):
    graph, has_ended = build_answer_graph(), asyncio.Event()

    async def write_title():
        await has_ended.wait()
        await write(title)

    async def start_task_in_loop():
        title_task = None
        async for _ in graph.astream({}, stream_mode=stream_mode):
            title_task = title_task or asyncio.create_task(write_title())
        has_ended.set()
        await title_task

    assert await run_attempts(start_task_in_loop) == [title]


async def test_collected_updates_have_no_failed_try():
    graph = build_answer_graph()

    async def write_updates():
        await write([item async for item in graph.astream({}, stream_mode="updates")])

    assert await run_attempts(write_updates) == [[{"plan": None}, {"answer": {"text": "Canberra"}}]]


def build_resumed_graph():
    create_node = Scenario("astream").create_node
    steps = [{"plan": create_node("Plan. ")}, {"answer": create_node("Canberra", 1)}]
    return build_graph(*steps, checkpointer=InMemorySaver())


@pytest.mark.parametrize("writes_in_task", [False, True])
async def test_resume_yields_the_collected_items_of_skipped_nodes(writes_in_task):
    graph = build_resumed_graph()

    async def write_answer():
        queue, items = asyncio.Queue(), []

        async def write_queue():
            while (text := await queue.get()) is not None:
                await write(text)

        writer = asyncio.create_task(write_queue())
        try:
            async for text in graph.astream(get_input(graph), CONFIG, stream_mode="custom"):
                (queue.put_nowait if writes_in_task else items.append)(text)
        finally:
            queue.put_nowait(None)
            await writer
        await write("".join(items))

    assert "".join(await run_attempts(write_answer)) == "Plan. Canberra"


async def test_resume_does_not_repeat_items_that_a_loop_has_buffered_and_written():
    create_node = Scenario("astream").create_node
    steps = [{name: create_node(name, name == "Three.")} for name in ("One ", "Two.", "Three.")]
    graph = build_graph(*steps, checkpointer=InMemorySaver())

    async def write_sentences():
        sentence = ""
        async for text in graph.astream(get_input(graph), CONFIG, stream_mode="custom"):
            sentence += text
            if sentence.endswith("."):
                await write(sentence)
                sentence = ""

    assert await run_attempts(write_sentences) == ["One Two.", "Three."]


async def test_batch_with_a_failed_try_fails_only_its_attempt():
    graph = build_answer_graph(checkpointer=InMemorySaver())

    async def write_batch():
        batch = ""
        async for text in graph.astream({}, CONFIG, stream_mode="custom"):
            batch += text
            if batch.endswith("anberra"):
                await write(batch)

    with pytest.raises(RuntimeError, match=REFUSAL):
        await run_attempts(write_batch)


async def test_resume_yields_the_items_that_a_loop_has_buffered_after_its_first_write():
    graph = build_resumed_graph()

    async def write_batches():
        batch = ""
        async for text in graph.astream(get_input(graph), CONFIG, stream_mode="custom"):
            batch += text
            if text in ("P", "anberra"):
                await write(batch)
                batch = ""

    assert "".join(await run_attempts(write_batches)) == "Plan. Canberra"


@pytest.mark.parametrize("batch_size", [2, 3, 4, 5, 7])
@pytest.mark.parametrize("failed_text", ["Two ", "Three ", "Four."])
async def test_resume_writes_each_item_of_a_batching_loop_once(failed_text, batch_size):
    create_node, texts = Scenario("astream").create_node, ("One ", "Two ", "Three ", "Four.")
    steps = [{text: create_node(text, text == failed_text)} for text in texts]
    graph = build_graph(*steps, checkpointer=InMemorySaver())

    async def write_batches():
        batch = []
        async for text in graph.astream(get_input(graph), CONFIG, stream_mode="custom"):
            batch.append(text)
            if len(batch) == batch_size:
                await write("".join(batch))
                batch.clear()
        await write("".join(batch))

    assert "".join(await run_attempts(write_batches)) == "".join(texts)


async def test_resume_does_not_repeat_a_batch_that_a_loop_has_written_at_an_update():
    graph = build_resumed_graph()

    async def write_batches():
        batch, modes = "", ["custom", "updates"]
        async for mode, item in graph.astream(get_input(graph), CONFIG, stream_mode=modes):
            if mode == "custom":
                batch += item
            elif batch:
                await write(batch)
                batch = ""

    assert await run_attempts(write_batches) == ["Plan. ", "Canberra"]


async def test_resume_repairs_a_batch_with_a_failed_try():
    graph = build_answer_graph(checkpointer=InMemorySaver())

    async def write_batch():
        batch = ""
        async for text in graph.astream(get_input(graph), CONFIG, stream_mode="custom"):
            batch += text
            if batch.endswith("anberra"):
                await write(batch)
        if activity.info().attempt == 1:
            raise ConnectionError

    assert await run_attempts(write_batch) == ["Canberra"]


async def test_resume_repairs_a_batch_with_a_parallel_failed_try():
    has_emitted, has_written, has_saved = asyncio.Event(), asyncio.Event(), asyncio.Event()
    errors = [ConnectionError()]

    async def plan(_state):
        await has_emitted.wait()
        get_stream_writer()("Plan.")
        await has_written.wait()
        return {"text": "Plan."}

    async def answer(_state):
        get_stream_writer()("Sydney" if errors else "Canberra")
        has_emitted.set()
        await has_saved.wait()
        if errors:
            raise errors.pop()

    async def write_batch():
        batch = ""
        async for text in graph.astream(get_input(graph), CONFIG, stream_mode="custom"):
            batch += text
            if text == "Plan.":
                await write(batch)
                has_written.set()

    class WatchedSaver(InMemorySaver):
        async def aput_writes(self, config, writes, *arguments, **options):
            await super().aput_writes(config, writes, *arguments, **options)
            if ("text", "Plan.") in writes:
                has_saved.set()

    graph = build_graph({"plan": plan, "answer": answer}, checkpointer=WatchedSaver())
    assert await run_attempts(write_batch) == ["Plan."]


async def test_resume_keeps_the_rest_of_a_partly_written_buffer():
    graph = build_resumed_graph()

    async def write_sentences():
        buffer = ""
        async for text in graph.astream(get_input(graph), CONFIG, stream_mode="custom"):
            sentence, period, buffer = (buffer + text).rpartition(".")
            if period:
                await write(sentence + period)
        await write(buffer)

    assert "".join(await run_attempts(write_sentences)) == "Plan. Canberra"


async def test_finished_activity_retains_no_output():
    graph, output_references = build_answer_graph(has_records=True), []

    async def run_graph():
        output_references.append(weakref.ref(find_output()))
        await collect_items(graph)

    await asyncio.create_task(run_attempts(run_graph))
    gc.collect()
    assert [reference() for reference in output_references] == [None]
