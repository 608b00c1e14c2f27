import re
from dataclasses import dataclass
from typing import Literal

from ._types import Epoch

# The task numbers between two activities are those of workflow tasks.
TASKS_PER_ACTIVITY = 2**27

_PRODUCER_PATTERN = re.compile(r"(?:workflow|child/\d+\.(?:.*/)?([^/#]+))(?:#.*)?")


@dataclass(frozen=True)
class TemporalSource:
    """Who wrote an attempt through a Temporal plugin."""

    kind: Literal["workflow", "activity"]
    child_run_id: str | None = None
    """The first run of the child workflow that wrote it. None for the stream's own workflow."""
    activity_number: int | None = None
    """Counts the activities of one run from 1, in the order of their scheduling."""


def get_temporal_source(producer: str, epoch: Epoch) -> TemporalSource | None:
    """Takes the fields of an event. Returns None for a plain append."""
    if producer.startswith("activity/"):
        # A worker without the plugin scheduled it.
        return TemporalSource("activity")
    if (match := _PRODUCER_PATTERN.fullmatch(producer)) is None:
        return None
    activity_number, remainder = divmod(epoch[1], TASKS_PER_ACTIVITY)
    if remainder or not activity_number:
        return TemporalSource("workflow", match[1])
    return TemporalSource("activity", match[1], activity_number)
