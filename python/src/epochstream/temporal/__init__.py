"""The Temporal plugin. It needs the extra `epochstream[temporal]`."""

import importlib.util

if importlib.util.find_spec("temporalio") is None:
    raise ModuleNotFoundError(
        "epochstream.temporal needs temporalio; install epochstream with the extra [temporal]",
        name="temporalio",
    )

from ._activity_output import get_writer, write
from ._in_memory_output import InMemoryOutput
from ._plugin import EpochStreamPlugin, get_stream_name
from ._savepoints import restore_checkpoint, save_checkpoint, savepoint

__all__ = [
    "EpochStreamPlugin",
    "InMemoryOutput",
    "get_stream_name",
    "get_writer",
    "restore_checkpoint",
    "save_checkpoint",
    "savepoint",
    "write",
]
