from dataclasses import dataclass

from ._encoding import create_fields, get_record_type
from ._event_decoder import decode_event
from ._node_pool import NodePool
from .events import Event


@dataclass(frozen=True)
class HistoryPage:
    """Whole committed attempts, in offset order."""

    events: list[Event]
    """`Records`, and the other events of a conversation. Their `id` is empty."""
    start_offset: str
    """The `before` with which `read_history` continues backward."""
    next_offset: str
    """The `offset` from which `read_events` continues forward."""
    has_earlier: bool
    """Whether retained offsets precede this page."""


async def read_history(
    pool: NodePool, stream: str, last_attempts: int, before: str | int | None, conversation: bool
) -> HistoryPage:
    path = "/v1/streams/conversation" if conversation else "/v1/streams/history"
    # Incarnation 0 means the current one.
    token = f"{0:016}_{before:016}" if isinstance(before, int) else before
    query = create_fields(stream=stream, last_attempts=last_attempts, before=token)
    first = reply = await pool.get_json(path, query)
    events = []
    while True:
        record_type = get_record_type(reply["contentType"])
        for entry in reply["entries"]:
            event = decode_event(entry["type"], entry | {"stream": stream, "id": ""}, record_type)
            if event is not None:
                events.append(event)
        if reply["nextOffset"] == first["endOffset"]:
            return HistoryPage(
                events, first["startOffset"], first["endOffset"], first["hasEarlier"]
            )
        query = create_fields(stream=stream, offset=reply["nextOffset"], before=first["endOffset"])
        reply = await pool.get_json(path, query)
