"""Draws a graph, and an activity that streams it. Each try of a leaf has a unique label."""

import asyncio
import contextlib
import itertools
import random
import time
import uuid
from dataclasses import dataclass, field
from typing import Annotated, TypedDict

from langchain_core.callbacks import BaseCallbackHandler, dispatch_custom_event
from langchain_core.language_models.fake_chat_models import FakeListChatModel
from langchain_core.messages import AIMessageChunk
from langchain_core.outputs import ChatGenerationChunk
from langgraph.config import get_stream_writer
from langgraph.errors import InvalidUpdateError
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, Send, interrupt

from epochstream.temporal import write

NODE_STYLES = ["write", "write in model loop", "write in callback"]
ITEM_STYLES = ["custom", "messages", "updates", "values", "tasks", "debug", "mixed", "buffer"]
EVENT_STYLES = ["custom events", "model events", "node events", "graph events"]
MODEL_STYLES = ("write in model loop", "write in callback", "messages", "model events")
STREAM_MODES = {"mixed": ["custom", "updates"], "buffer": ["custom"]}
RETRY = RetryPolicy(initial_interval=0.001, jitter=False, max_attempts=2)
MAX_LEAF_COUNT = 6


class State(TypedDict, total=False):
    labels: Annotated[list, lambda left, right: sorted({*left, *right})]
    model: Annotated[str, lambda _left, right: right]


@dataclass
class Node:
    name: str
    kind: str
    retry_policy: RetryPolicy | None
    steps: list[list["Node"]]
    has_interrupt: bool


@dataclass
class Execution:
    """The faults of one run of the activity. A reference has none, and collects its records."""

    failure_counts: dict[str, int] = field(default_factory=dict)
    loop_fault: tuple[str, int] | None = None
    reference_labels: list[str] | None = None
    reference_records: list[str] = field(default_factory=list)
    loop_record_count: int = 0
    buffer: str = ""

    def write_record(self, record: str) -> None:
        if self.reference_labels is None:
            write(record)
        else:
            self.reference_records.append(record)


class TokenWriter(BaseCallbackHandler):
    raise_error = True

    def __init__(self, execution: Execution) -> None:
        self.execution = execution

    def on_llm_new_token(self, token, **_fields):
        if token:
            self.execution.write_record(token)


class WordModel(FakeListChatModel):
    """Streams words. It raises an error at the word `fail`, and is canceled at `cancel`."""

    cancel_call: object = None

    def _stream(self, messages, *_arguments, **_options):
        for word in messages[0].text.split():
            if word in ("fail", "cancel"):
                raise ConnectionError("model")
            yield self._create_chunk(word)

    async def _astream(self, messages, *_arguments, **_options):
        for word in messages[0].text.split():
            if word == "cancel":
                self.cancel_call()
                await asyncio.Event().wait()
            if word == "fail":
                raise ConnectionError("model")
            yield self._create_chunk(word)

    def _create_chunk(self, word: str):
        return ChatGenerationChunk(message=AIMessageChunk(word))


class Program:
    def __init__(self, seed: int) -> None:
        self.generator = generator = random.Random(seed)
        # Consecutive seeds cover all styles.
        styles = NODE_STYLES + ITEM_STYLES + EVENT_STYLES
        self.style = styles[seed % len(styles)]
        self.is_async = self.style in EVENT_STYLES or generator.random() < 0.6
        self.is_functional = generator.random() < 0.25
        self.durability = generator.choice(["async", "async", "sync", "exit"])
        self.thread_id = generator.choice(["1", 1, uuid.UUID(int=1)])
        # A loop's buffer cannot be rolled back within an attempt.
        has_rollbacks = self.style != "buffer"
        self.max_width = generator.choice([1, 2]) if has_rollbacks else 1
        self.has_retries = has_rollbacks and generator.random() < 0.4
        self.has_interrupts = has_rollbacks and generator.random() < 0.3
        self._node_numbers, self.leaf_names = itertools.count(), []
        while not 1 < len(self.leaf_names) <= MAX_LEAF_COUNT:
            self.leaf_names = []
            self.steps = self._draw_steps(0)
        self.resume_methods = ["none"]
        # The other methods change the steps, and with them the items of these styles.
        if self.style not in ("values", "tasks", "debug", "node events") and not self.is_functional:
            self.resume_methods += ["none", "command", "update", "last id", "earlier id"]

    def __repr__(self) -> str:
        names = (
            "style",
            "is_async",
            "is_functional",
            "durability",
            "has_retries",
            "has_interrupts",
        )
        return ", ".join(f"{name}={getattr(self, name)}" for name in names)

    def _draw_steps(self, depth: int) -> list[list[Node]]:
        step_count = self.generator.randint(1, 2 if depth else 3)
        widths = [self.generator.randint(1, self.max_width) for _ in range(step_count)]
        return [[self._draw_node(depth) for _ in range(width)] for width in widths]

    def _draw_node(self, depth: int) -> Node:
        generator = self.generator
        is_leaf = depth == 2 or generator.random() < 0.5 + 0.25 * depth
        kind = "leaf" if is_leaf else generator.choice(["subgraph", "caller", "tasks", "sends"])
        name = f"{kind}{next(self._node_numbers)}"
        self.leaf_names += [name] * is_leaf
        retry_policy = RETRY if self.has_retries and generator.random() < 0.5 else None
        if kind == "sends":
            steps = [[self._draw_node(2) for _ in range(self.max_width)]]
        else:
            steps = [] if is_leaf else self._draw_steps(depth + 1)
        has_interrupt = self.has_interrupts and generator.random() < 0.3
        return Node(name, kind, retry_policy, steps, has_interrupt)

    def build_graph(self, execution: Execution, saver):
        if self.is_functional:
            return entrypoint(checkpointer=saver)(self._create_task_caller(execution, self.steps))
        return self._build_state_graph(execution, self.steps).compile(checkpointer=saver)

    def _build_state_graph(self, execution: Execution, steps: list[list[Node]]) -> StateGraph:
        builder, previous_names = StateGraph(State), START
        for step in steps:
            for node in step:
                action = self._create_action(execution, node, is_node=True)
                builder.add_node(node.name, action, retry_policy=node.retry_policy)
                builder.add_edge(previous_names, node.name)
            previous_names = [node.name for node in step]
        return builder

    def _create_action(self, execution: Execution, node: Node, *, is_node: bool):
        if node.kind == "leaf":
            return self._create_leaf(execution, node)
        if node.kind == "tasks":
            return self._create_task_caller(execution, node.steps)
        if node.kind == "sends":
            builder = StateGraph(State)
            for leaf in node.steps[0]:
                builder.add_node(
                    leaf.name, self._create_leaf(execution, leaf), retry_policy=leaf.retry_policy
                )
            builder.add_conditional_edges(
                START, lambda _: [Send(leaf.name, {}) for leaf in node.steps[0]]
            )
        else:
            builder = self._build_state_graph(execution, node.steps)
        graph = builder.compile()
        if is_node and node.kind != "caller":
            return graph

        async def call_graph(_state):
            return await graph.ainvoke({"labels": []})

        return call_graph if self.is_async else lambda _state: graph.invoke({"labels": []})

    def _create_task_caller(self, execution: Execution, steps: list[list[Node]]):
        def create_task(node: Node):
            action = self._create_action(execution, node, is_node=False)
            return task(name=node.name, retry_policy=node.retry_policy)(action)

        task_steps = [[create_task(node) for node in step] for step in steps]

        def call_tasks(_state):
            results = [
                future.result() for step in task_steps for future in [call({}) for call in step]
            ]
            return {"labels": [label for result in results for label in result["labels"]]}

        async def call_async_tasks(_state):
            results = []
            for step in task_steps:
                results += await asyncio.gather(*(call({}) for call in step))
            return {"labels": [label for result in results for label in result["labels"]]}

        return call_async_tasks if self.is_async else call_tasks

    def _create_leaf(self, execution: Execution, node: Node):
        is_reference = execution.reference_labels is not None
        callbacks = [TokenWriter(execution)] if self.style == "write in callback" else []

        def start_try() -> tuple[list[str], list[str]]:
            """Returns the try's labels, and the prompts for its model calls."""
            if is_reference:
                labels = [
                    label
                    for label in execution.reference_labels
                    if label.startswith(f"{node.name}#")
                ]
            else:
                if node.has_interrupt:
                    interrupt("continue?")
                labels = [f"{node.name}#{uuid.uuid4().hex[:6]}"]
            for label in labels:
                emit_text(f"{label} start ")
            prompts = [f"{label}a {label}b" for label in labels]
            if not is_reference and self.generator.random() < 0.3:
                prompts.insert(0, "discarded " + self.generator.choice(["fail", "cancel"]))
            return labels, prompts if self.style in MODEL_STYLES else []

        def emit_text(text: str) -> None:
            if self.style in ("write", "mixed"):
                execution.write_record(f"node {text}")
            if self.style in ("custom", "mixed", "buffer"):
                get_stream_writer()(text)
            elif self.style == "custom events":
                dispatch_custom_event("text", text)

        def handle_chunk(chunk) -> None:
            if self.style == "write in model loop" and chunk.text:
                execution.write_record(str(chunk.text))

        def end_try(labels: list[str]) -> State:
            for label in labels:
                emit_text(f"{label}. end ")
            if execution.failure_counts.get(node.name, 0) > 0:
                execution.failure_counts[node.name] -= 1
                raise ConnectionError(node.name)
            return {"labels": labels}

        def run_leaf(_state):
            labels, prompts = start_try()
            for prompt in prompts:
                with contextlib.suppress(ConnectionError):
                    for chunk in WordModel(responses=[], callbacks=callbacks).stream(prompt):
                        handle_chunk(chunk)
            time.sleep(self.generator.choice([0, 0.003]))
            return end_try(labels)

        async def call_model(prompt: str) -> None:
            model = WordModel(
                responses=[], callbacks=callbacks, cancel_call=asyncio.current_task().cancel
            )
            async for chunk in model.astream(prompt):
                handle_chunk(chunk)

        async def run_async_leaf(_state):
            labels, prompts = start_try()
            for prompt in prompts:
                await asyncio.gather(call_model(prompt), return_exceptions=True)
            await asyncio.sleep(self.generator.choice([0, 0.003]))
            return end_try(labels)

        return run_async_leaf if self.is_async else run_leaf

    def prepare_resume(self, graph, method: str):
        """Returns the input and the config that continue from the checkpointer's state."""
        config = {"configurable": {"thread_id": str(self.thread_id)}}
        raw_config = {"configurable": {"thread_id": self.thread_id}}
        if graph.checkpointer.get_tuple(config) is None:
            return {"labels": []}, raw_config
        if method == "update":
            # LangGraph refuses an update after parallel nodes.
            with contextlib.suppress(InvalidUpdateError):
                graph.update_state(config, {"model": "fallback"})
        elif method in ("last id", "earlier id"):
            history = list(graph.get_state_history(config))
            return None, self.generator.choice(history[: 1 if method == "last id" else None]).config
        return Command(update={"model": "fallback"}) if method == "command" else None, raw_config

    def _find_interrupt_command(self, graph):
        if not self.has_interrupts:
            return None
        interrupts = graph.get_state(graph.checkpointer.last_config).interrupts
        return Command(resume={item.id: "yes" for item in interrupts}) if interrupts else None

    def run_graph(self, execution: Execution, graph, graph_input, config) -> None:
        if self.style in NODE_STYLES:
            graph.invoke(graph_input, config, durability=self.durability)
        else:
            for item in graph.stream(graph_input, config, **self._create_options()):
                time.sleep(self.generator.choice([0, 0, 0, 0.001]))
                self._handle_item(execution, item)
        if execution.buffer:
            execution.write_record(execution.buffer)
        if command := self._find_interrupt_command(graph):
            self.run_graph(
                execution, graph, command, {"configurable": {"thread_id": self.thread_id}}
            )

    async def run_async_graph(self, execution: Execution, graph, graph_input, config) -> None:
        if self.style in NODE_STYLES:
            await graph.ainvoke(graph_input, config, durability=self.durability)
        else:
            if self.style in EVENT_STYLES:
                items = graph.astream_events(graph_input, config, durability=self.durability)
            else:
                items = graph.astream(graph_input, config, **self._create_options())
            async with contextlib.aclosing(items):
                async for item in items:
                    await asyncio.sleep(0.001 if self.generator.random() < 0.1 else 0)
                    self._handle_item(execution, item)
        if execution.buffer:
            execution.write_record(execution.buffer)
        if command := self._find_interrupt_command(graph):
            await self.run_async_graph(
                execution, graph, command, {"configurable": {"thread_id": self.thread_id}}
            )

    def _create_options(self) -> dict:
        modes = STREAM_MODES.get(self.style, [self.style])
        return {"durability": self.durability, "stream_mode": modes, "subgraphs": True}

    def _handle_item(self, execution: Execution, item) -> None:
        is_event = self.style in EVENT_STYLES
        for record in (
            self._convert_event(item) if is_event else self._convert_item(execution, *item)
        ):
            execution.write_record(record)
            execution.loop_record_count += 1
            if execution.loop_fault == ("loop error", execution.loop_record_count):
                raise ConnectionError("loop")
            if execution.loop_fault == ("cancellation", execution.loop_record_count):
                asyncio.current_task().cancel()

    def _convert_event(self, event) -> list[str]:
        match self.style, event["event"]:
            case "custom events", "on_custom_event":
                return [event["data"]]
            case "model events", "on_chat_model_stream" if event["data"]["chunk"].text:
                return [str(event["data"]["chunk"].text)]
            case "node events", "on_chain_end" if event["name"].startswith("leaf"):
                return event["data"]["output"]["labels"]
            case "node events", "on_chain_start" if (
                not event["parent_ids"] and not self.has_interrupts
            ):
                return ["graph started"]
            case "graph events", "on_chain_stream" if not event["parent_ids"]:
                return _list_update_labels(event["data"]["chunk"])
        return []

    def _convert_item(self, execution: Execution, namespace, mode: str, data) -> list[str]:
        if self.style == "buffer":
            sentences, period, execution.buffer = (execution.buffer + data).rpartition(".")
            return [sentences + period] if period else []
        # The subgraph of a node's later try has a counter in its namespace.
        depth = sum(":" in part for part in namespace)
        if mode == "debug":
            if data["type"] == "checkpoint":
                return [f"{depth} step {data['step']}"]
            mode, data = "tasks", data["payload"]
        match mode:
            case "messages":
                return [str(data[0].text)] if data[0].text else []
            case "updates":
                return _list_update_labels(
                    {name: data[name] for name in data if name.startswith("leaf")}
                )
            case "values":
                return [f"{depth} {data['labels']}"] if data and "__interrupt__" not in data else []
            case "tasks" if "input" in data:
                return [f"{data['name']} started"]
            case "tasks":
                return [] if data["error"] or not data["result"] else [f"{data['name']} finished"]
        return [data]


def _list_update_labels(update: dict) -> list[str]:
    values = [(name, value) for name, value in update.items() if isinstance(value, dict)]
    return [f"{name} {label}" for name, value in values for label in value.get("labels", ())]
