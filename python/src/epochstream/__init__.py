"""The epochstream client. `epochstream.temporal` has the Temporal plugin."""

from . import events
from ._client import Client
from ._errors import EpochStreamError
from ._feed import FeedEntry, FeedPage
from ._history import HistoryPage
from ._node_pool import ClientOptions
from ._source import TemporalSource, get_temporal_source
from ._stream_state import StreamState
from ._sync import SyncAttemptWriter, SyncClient, SyncSavepoint
from ._token import Grant, create_token
from ._types import (
    AttemptDescription,
    CommitResult,
    Epoch,
    RecordPage,
    SeedPolicy,
    StreamDescription,
    WriterId,
)
from ._writer import AttemptWriter, Savepoint

__all__ = [
    "AttemptDescription",
    "AttemptWriter",
    "Client",
    "ClientOptions",
    "CommitResult",
    "Epoch",
    "EpochStreamError",
    "FeedEntry",
    "FeedPage",
    "Grant",
    "HistoryPage",
    "RecordPage",
    "Savepoint",
    "SeedPolicy",
    "StreamDescription",
    "StreamState",
    "SyncAttemptWriter",
    "SyncClient",
    "SyncSavepoint",
    "TemporalSource",
    "WriterId",
    "create_token",
    "events",
    "get_temporal_source",
]
