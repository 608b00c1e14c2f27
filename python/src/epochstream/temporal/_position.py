"""The header that tells an activity its number and its concurrent activities."""

import itertools
import re
import struct
from collections.abc import Iterable
from dataclasses import dataclass

from temporalio.api.common.v1 import Payload

from .._source import TASKS_PER_ACTIVITY
from ._headers import POSITION_HEADER, encode_text

# Above this count, a header packs its ranges. Temporal limits all of a task's to 4 MiB.
_MAX_UNPACKED_RANGE_COUNT = 128
_PACKED_RADIX = 26
_MAX_ABANDONED_RANGE_LENGTH = 2_000
_HEADER_PATTERN = re.compile(
    r'"(?:[34]:(?=\d+:[\d,-]*[:"])|5:(?=\d+:[A-Za-z]*:))(\d+):([^:]*)(?::(?:(\d+)-(\d+))?)?"'
)


@dataclass(frozen=True)
class TaskPosition:
    task: int
    concurrent_tasks: list[int]


def encode_position(activity_number: int, pending_activities: Iterable[int]) -> Payload:
    """`pending_activities` must ascend."""
    endpoints: list[int] = []
    for number in pending_activities:
        if endpoints and endpoints[-1] == number:
            endpoints[-1] += 1
        else:
            endpoints += (number, number + 1)
    if len(endpoints) > 2 * _MAX_UNPACKED_RANGE_COUNT:
        differences = (right - left for left, right in itertools.pairwise([0, *endpoints]))
        return encode_text(f"5:{activity_number}:{''.join(map(_pack_number, differences))}:")
    ranges = ",".join(f"{first}-{end}" for first, end in _pair_endpoints(endpoints))
    return encode_text(f"3:{activity_number}:{ranges}")


def decode_position(payload: Payload) -> TaskPosition:
    if payload.data.startswith(b"\x02"):
        task, *endpoints = (value for (value,) in struct.iter_unpack(">q", payload.data[1:]))
        return TaskPosition(task, _list_tasks(endpoints))
    text = payload.data.decode(errors="replace")
    match = _HEADER_PATTERN.fullmatch(text)
    if match is None:
        raise ValueError(
            f"the {POSITION_HEADER} header is {text}, expected version 2 to 5; upgrade epochstream"
        )
    activity_number, ranges, abandoned_first, abandoned_end = match.groups()
    if text.startswith('"5'):
        differences = map(_unpack_number, re.findall("[A-Z]*[a-z]", ranges))
        endpoints = list(itertools.accumulate(differences))
    else:
        endpoints = [int(digits) for digits in re.findall(r"\d+", ranges)]
    if abandoned_end is not None:
        end = int(abandoned_end)
        endpoints += (max(int(abandoned_first), end - _MAX_ABANDONED_RANGE_LENGTH), end)
    return TaskPosition(int(activity_number) * TASKS_PER_ACTIVITY, _list_tasks(endpoints))


def _pack_number(number: int, zero_digit: str = "a") -> str:
    """A lowercase letter is a number's last digit."""
    quotient, remainder = divmod(number, _PACKED_RADIX)
    return (_pack_number(quotient, "A") if quotient else "") + chr(ord(zero_digit) + remainder)


def _unpack_number(digits: str) -> int:
    number = 0
    for digit in digits.lower():
        number = number * _PACKED_RADIX + ord(digit) - ord("a")
    return number


def _pair_endpoints(endpoints: list[int]) -> Iterable[tuple[int, int]]:
    return zip(endpoints[::2], endpoints[1::2], strict=True)


def _list_tasks(endpoints: list[int]) -> list[int]:
    numbers = {number for first, end in _pair_endpoints(endpoints) for number in range(first, end)}
    return [number * TASKS_PER_ACTIVITY for number in sorted(numbers)]
