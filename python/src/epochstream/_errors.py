from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any


class EpochStreamError(Exception):
    """A refusal by the cluster, or `UNAVAILABLE` if no node answered.

    `problem` is the whole error body, with fields such as `earliestOffset`.
    """

    def __init__(self, problem: Mapping[str, Any]) -> None:
        super().__init__(problem)
        self.problem = problem
        self.code: str = problem["code"]
        self.status: int = problem["status"]

    def __str__(self) -> str:
        return f"{self.code}: {self.problem.get('detail')}"

    @property
    def is_retryable(self) -> bool:
        return self.status in (408, 429) or self.status >= 500


class SilenceError(EpochStreamError):
    """The `UNAVAILABLE` of a connection that has timed out."""


def create_unavailable_error(detail: str) -> EpochStreamError:
    return EpochStreamError({"status": 503, "code": "UNAVAILABLE", "detail": detail})


def has_code(error: BaseException | None, *codes: str) -> bool:
    return isinstance(error, EpochStreamError) and error.code in codes


@contextmanager
def ignore_deleted_stream() -> Iterator[None]:
    try:
        yield
    except EpochStreamError as error:
        if not has_code(error, "STREAM_NOT_FOUND", "STREAM_REPLACED"):
            raise
