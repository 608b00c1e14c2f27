import dataclasses
import datetime
import enum
import json
import uuid

import pytest

from epochstream._encoding import encode_record


class Color(enum.Enum):
    RED = "red"


@dataclasses.dataclass
class Token:
    text: str


def create_cycle() -> list:
    cycle = []
    cycle.append(cycle)
    return cycle


@pytest.mark.parametrize(
    "record",
    [
        {"text": '答\n"\u2028', "items": [1, -0.1, 1e300, True, None, {}]},
        2**80,
        json.loads("[" * 300 + "]" * 300),
    ],
)
def test_record_is_one_line_with_the_same_value(record):
    [line] = encode_record(record).splitlines()
    assert json.loads(line) == record


@pytest.mark.parametrize(
    "value",
    [
        float("nan"),
        float("-inf"),
        uuid.UUID(int=0),
        datetime.date(2000, 1, 1),
        Color.RED,
        Token("text"),
        {1: "integer key"},
        create_cycle(),
    ],
)
def test_value_that_is_not_json_is_refused(value):
    for record in (value, {"items": [value]}):
        with pytest.raises((TypeError, ValueError), match="record must be a JSON value"):
            encode_record(record)
