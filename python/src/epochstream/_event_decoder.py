import base64
from typing import Any

from . import events
from ._encoding import decode_dataclass

_EVENT_TYPES: dict[str, type[events.Event]] = {
    "records": events.Records,
    "provisional": events.Provisional,
    "commit": events.Commit,
    "withdraw": events.Withdraw,
    "reset": events.Reset,
    "failure": events.Failure,
    "caught-up": events.CaughtUp,
    "generation": events.Generation,
    "superseded": events.Superseded,
    "omitted": events.Omitted,
    "data-lost": events.DataLost,
    "end": events.End,
}


def decode_event(name: str, data: dict[str, Any], record_type: type) -> events.Event | None:
    """Returns None for an event that only the reader itself uses, or that a newer server adds."""
    if name not in _EVENT_TYPES:
        return None
    if "records" in data and (record_type is bytes or data.get("encoding") == "base64"):
        data["records"] = [base64.b64decode(record) for record in data["records"]]
    return decode_dataclass(_EVENT_TYPES[name], data)
