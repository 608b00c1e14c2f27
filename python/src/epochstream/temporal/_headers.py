"""The payloads of the plugin's headers. docs/temporal-formats.md specifies them."""

import json

from temporalio.api.common.v1 import Payload

SCOPE_HEADER = "epochstream-scope"
POSITION_HEADER = "epochstream"


def encode_text(text: str) -> Payload:
    return Payload(metadata={"encoding": b"json/plain"}, data=json.dumps(text).encode())


def decode_text(payload: Payload) -> str:
    return str(json.loads(payload.data))
