"""A LangGraph agent in one activity. Nothing here handles a retry's output."""

import asyncio
import operator
from collections.abc import AsyncIterator
from typing import Annotated, Any, TypedDict

from epochstream.temporal import write
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessageChunk, BaseMessage
from langchain_core.outputs import ChatGenerationChunk, ChatResult
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.runtime import get_runtime
from langgraph.types import RetryPolicy
from temporalio import activity

TEXTS = {
    "plan": "I will check the atlas and the almanac.",
    "atlas": "The atlas marks Canberra with a star.",
    "almanac": "The almanac says that parliament moved to Canberra in 1927.",
    "answer": "The capital of Australia is Canberra.",
}


class ScriptedModel(BaseChatModel):
    """Fails twice: once in a node that LangGraph retries, and once so that Temporal retries."""

    @property
    def _llm_type(self) -> str:
        return "scripted"

    def _generate(self, *args: Any, **kwargs: Any) -> ChatResult:
        raise NotImplementedError("the scripted model only streams")

    async def _astream(
        self, messages: list[BaseMessage], *args: Any, **kwargs: Any
    ) -> AsyncIterator[ChatGenerationChunk]:
        node = messages[0].text
        is_first_try = activity.info().attempt == get_runtime().execution_info.node_attempt == 1
        fails = is_first_try and node in ("atlas", "answer")
        for word in ("It must be Sydney, because" if fails else TEXTS[node]).split():
            yield ChatGenerationChunk(message=AIMessageChunk(word + " "))
            await asyncio.sleep(0.15)
        if fails:
            raise ConnectionError("the model is overloaded")


class State(TypedDict):
    question: str
    notes: Annotated[list[str], operator.add]


def create_node(name: str) -> Any:
    async def call_model(state: State) -> dict[str, list[str]]:
        reply = await ScriptedModel().ainvoke([name, state["question"], *state["notes"]])
        return {"notes": [reply.text]}

    return call_model


builder = StateGraph(State)
for name in TEXTS:
    retry_policy = RetryPolicy(jitter=False) if name == "atlas" else None
    builder.add_node(name, create_node(name), retry_policy=retry_policy)
builder.add_edge(START, "plan").add_edge("plan", "atlas").add_edge("plan", "almanac")
builder.add_edge(["atlas", "almanac"], "answer")
# With several workers, use a checkpointer that has a database.
graph = builder.compile(checkpointer=InMemorySaver())


@activity.defn
async def answer_question(question: str) -> None:
    # A workflow reset discards this activity's output, so the new run needs a new thread.
    config = {"configurable": {"thread_id": activity.info().workflow_run_id}}
    has_checkpoint = (await graph.aget_state(config)).created_at is not None
    graph_input = None if has_checkpoint else {"question": question}
    async for chunk, metadata in graph.astream(graph_input, config, stream_mode="messages"):
        await write({"node": metadata["langgraph_node"], "text": chunk.text})
