import hashlib
import re
from dataclasses import dataclass
from urllib.parse import quote

from .._types import SeedPolicy
from ._scope import Run, Scope

_GENERATION_SEPARATOR = "\x1f"
_CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f]")
# The generation must also fit within the cluster's 1,024 bytes.
_MAX_NAME_BYTES = 960
_SHORTENED_NAME_BYTES = 900


@dataclass(frozen=True)
class NamingOptions:
    stream_prefix: str
    separate_child_streams: bool


@dataclass(frozen=True)
class Namespace:
    name: str
    id: str
    max_result_bytes: float


@dataclass(frozen=True)
class StreamAddress:
    stream: str
    seed: SeedPolicy
    reference: str
    """Lets a resolver find the history of the run."""


def compute_address(
    options: NamingOptions, namespace: Namespace, run: Run, scope: Scope
) -> StreamAddress:
    name = options.stream_prefix + scope.workflow_id
    is_valid = not _CONTROL_CHARACTER.search(name) and len(name.encode()) <= _MAX_NAME_BYTES
    reference_segments = (
        "temporal3",
        namespace.id,
        quote(namespace.name, safe="!'()*"),
        "separate" if options.separate_child_streams else "shared",
        run.run_id,
        run.workflow_id,
    )
    return StreamAddress(
        (name if is_valid else _shorten_name(name)) + _GENERATION_SEPARATOR + scope.generation,
        "required" if scope.seeded or not is_valid else "if-plain",
        "/".join(reference_segments),
    )


def hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def _shorten_name(name: str) -> str:
    prefix = _CONTROL_CHARACTER.sub("_", name).encode()[:_SHORTENED_NAME_BYTES]
    return f"{prefix.decode(errors='ignore')}~{hash_text(name)}"
