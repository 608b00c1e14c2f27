"""Gives each call of a model, tool or runnable within a try a savepoint."""

from typing import Any
from uuid import UUID

from langchain_core.callbacks import BaseCallbackHandler

from ..._savepoint_tree import SavepointNode
from .._activity_output import ActivityOutput, current_savepoint
from ._entries import EVENTS
from ._scopes import Operation, find_scope, is_failure


class _Call(Operation):
    def __init__(
        self, parent: SavepointNode | None, parent_run_id: UUID | None, tool_key: object
    ) -> None:
        super().__init__(parent)
        self.parent_run_id = parent_run_id
        self.tool_key = tool_key
        """Equal for the tries of one tool call, and None for other calls."""


class CallHandler(BaseCallbackHandler):
    """A generator runs in its caller's context, so a call also covers the body of a loop over it."""

    # Inline, so that the call and the later handlers inherit the savepoint.
    run_inline = True
    raise_error = True
    ignore_retry = ignore_custom_event = True

    def __init__(self, output: ActivityOutput[Any]) -> None:
        self._output = output
        self._savepoints: dict[str, SavepointNode] = {}
        """By the id of each LangChain run. The runs of graphs and tasks have their scopes."""
        self._tool_calls: dict[str, _Call] = {}
        self._running_calls: set[_Call] = set()

    def note_output(self, savepoint: SavepointNode | None) -> None:
        """A loop that awaits each chunk in a new task does not inherit the call's savepoint."""
        for call in list(self._running_calls):
            is_outside = savepoint is not call and call.is_within(savepoint)
            if savepoint is not None and is_outside and call.has_outlived_runner():
                call.stray_savepoints.add(savepoint)

    def find_source(self, kind: str, value: Any) -> SavepointNode | None:
        """Returns the call that an item describes, which may have ended or run elsewhere."""
        if kind == EVENTS:
            source = self._savepoints.get(value["run_id"])
            return (
                source
                if isinstance(source, _Call) and value["event"] != "on_custom_event"
                else None
            )
        return self._tool_calls.get(value[2].get("tool_call_id")) if value[1] == "tools" else None

    def on_chain_start(self, *_arguments: Any, run_id: UUID, **fields: Any) -> None:
        scope = find_scope(self._output.find_savepoint())
        if scope is not None and (scope.task is None or not scope.has_root_call):
            scope.has_root_call = True
            self._savepoints[str(run_id)] = scope
        else:
            self.on_llm_start(run_id=run_id, **fields)

    def on_llm_start(self, *_arguments: Any, run_id: UUID, **fields: Any) -> None:
        self._start_call(run_id, fields.get("parent_run_id"), None)

    def on_tool_start(
        self, serialized: Any, input_str: str, *, run_id: UUID, **fields: Any
    ) -> None:
        tool_call_id = fields.get("tool_call_id")
        tool_key = ((serialized or {}).get("name"), tool_call_id or input_str)
        if (call := self._start_call(run_id, fields.get("parent_run_id"), tool_key)) is not None:
            self._tool_calls[tool_call_id or str(run_id)] = call

    def _start_call(
        self, run_id: UUID, parent_run_id: UUID | None, tool_key: object
    ) -> _Call | None:
        caller = parent = self._output.find_savepoint()
        # The calls of a batch, and streams that one loop reads in turn, start in the same context.
        while (
            isinstance(parent, _Call)
            and parent.parent_run_id == parent_run_id
            and not parent.tool_key
        ):
            parent = parent.parent
        # A thread that a node starts has the node's callbacks, but not its context.
        outer = self._savepoints.get(str(parent_run_id))
        if outer is not None and not outer.has_expired and not (parent and parent.is_within(outer)):
            parent = outer
        if (scope := find_scope(parent)) is None or str(run_id) in self._savepoints:
            return None
        with self._output.lock:
            for other in scope.operations if tool_key else ():
                if (
                    isinstance(other, _Call)
                    and other.tool_key == tool_key
                    and is_failure(other.error)
                ):
                    self._output.close_savepoint(other, roll_back=True)
            call = self._savepoints[str(run_id)] = _Call(parent, parent_run_id, tool_key)
            scope.operations.append(call)
            self._running_calls.add(call)
        call.successor = caller
        current_savepoint.set(call)
        return call

    def on_llm_new_token(self, *_arguments: Any, run_id: UUID, **_fields: Any) -> None:
        call, caller = self._savepoints.get(str(run_id)), self._output.find_savepoint()
        if call is not None and not (caller and caller.is_within(call)):
            current_savepoint.set(call)

    def on_llm_end(self, *_arguments: Any, run_id: UUID, **_fields: Any) -> None:
        self.on_llm_error(None, run_id=run_id)

    def on_llm_error(self, error: BaseException | None, *, run_id: UUID, **_fields: Any) -> None:
        """A finalizer calls it with a `GeneratorExit`, for which it takes no lock."""
        call = self._savepoints.get(str(run_id))
        if isinstance(call, _Call) and not call.has_ended:
            call.end_operation(error)
            call.has_expired = True
            self._running_calls.discard(call)
            # An agent may report a tool's failure to its model, so only a retry replaces the tool.
            if is_failure(error) and call.tool_key is None:
                self._output.close_savepoint(call, roll_back=True)

    on_chat_model_start = on_retriever_start = on_llm_start
    on_chain_end = on_tool_end = on_retriever_end = on_llm_end
    on_chain_error = on_tool_error = on_retriever_error = on_llm_error


class CallLoop:
    """Observes a try's loop over a model or a runnable."""

    def __init__(self, output: ActivityOutput[Any]) -> None:
        self._caller = output.find_savepoint()
        self._call: _Call | None = None

    def request_item(self) -> None:
        """The call has started with the first item, in the loop's own context."""
        self._call = self._call or self._find_call()

    def _find_call(self) -> _Call | None:
        savepoint = current_savepoint.get()
        return (
            savepoint
            if isinstance(savepoint, _Call) and savepoint.successor is self._caller
            else None
        )

    def leave_loop(self) -> None:
        pass

    def cancel_loop(self) -> None:
        if (call := self._call or self._find_call()) is not None and not call.has_ended:
            call.is_loop_canceled = True
