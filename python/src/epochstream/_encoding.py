"""Converts records and replies between Python values and the JSON of the HTTP API."""

import base64
import functools
import json
import math
import re
from collections.abc import Mapping
from decimal import Decimal
from typing import Any, NoReturn, TypeVar

import orjson

T = TypeVar("T")

JSON_CONTENT_TYPE = "application/json"

_SCALAR_TYPES = frozenset([str, int, bool, type(None)])
_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def _refuse_constant(text: str) -> NoReturn:
    raise ValueError(f"{text} is not a JSON number")


# An integer stays text, because `int` limits its digits.
_VALIDATING_DECODER = json.JSONDecoder(parse_int=str, parse_constant=_refuse_constant)


def encode_json(value: object) -> bytes:
    return _ENCODER.encode(value).encode()


def decode_json(text: str | bytes) -> Any:
    """An integer with more digits than `int` converts becomes a `Decimal`."""
    try:
        return json.loads(text)
    except ValueError:
        # The callback is several times slower. Any other error is raised again.
        return json.loads(text, parse_int=_parse_integer)


def _parse_integer(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:
        return Decimal(text)


def get_record_type(content_type: str) -> type:
    """Returns `object` for a stream of JSON values, `str` for text, and otherwise `bytes`."""
    media_type = content_type.partition(";")[0].strip().lower()
    if media_type == JSON_CONTENT_TYPE:
        return object
    return str if media_type.startswith("text/") else bytes


def encode_record(record: object, record_type: type = object) -> bytes:
    if not isinstance(record, record_type):
        raise TypeError(
            f"record has type {type(record).__name__}, "
            f"but the stream's content type needs {record_type.__name__}"
        )
    if record_type is bytes and isinstance(record, bytes):
        record = base64.b64encode(record).decode()
    try:
        # orjson takes a tenth of the time, but also converts values such as NaN and a UUID.
        if _has_only_json_types(record):
            return orjson.dumps(record)
    except (orjson.JSONEncodeError, RecursionError):
        # It refuses large integers and deep nesting, and names no invalid key.
        pass
    try:
        encoded_record = encode_json(record)
        _check_keys(record)
    except TypeError as error:
        raise TypeError(f"record must be a JSON value: {error}") from None
    except (ValueError, RecursionError) as error:
        raise ValueError(f"record must be a JSON value: {error}") from None
    return encoded_record


def check_encoded_record(encoded_record: bytes) -> None:
    """A request joins its records as text, so any other bytes would change their count."""
    try:
        _VALIDATING_DECODER.decode(str(encoded_record, "utf-8"))
    except TypeError as error:
        raise TypeError(f"encoded_record must be bytes: {error}") from None
    except (ValueError, RecursionError) as error:
        raise ValueError(f"encoded_record must be one JSON value in UTF-8: {error}") from None


def _has_only_json_types(value: Any) -> bool:
    value_type = type(value)
    if value_type is dict or value_type is list:
        for item in value.values() if value_type is dict else value:
            if type(item) not in _SCALAR_TYPES and not _has_only_json_types(item):
                return False
        return True
    return math.isfinite(value) if value_type is float else value_type in _SCALAR_TYPES


def _check_keys(value: object) -> None:
    """The encoder converts the key 1 to "1", so a reader would get another value."""
    if isinstance(value, dict):
        for key, item in value.items():
            if not isinstance(key, str):
                raise TypeError(f"the key {key!r} has type {type(key).__name__}, expected str")
            _check_keys(item)
    elif isinstance(value, list | tuple):
        for item in value:
            _check_keys(item)


@functools.cache
def _convert_to_camel_case(name: str) -> str:
    return re.sub(r"_(.)", lambda match: match[1].upper(), name)


def create_fields(**values: object) -> dict[str, Any]:
    """Returns the values other than None, under the HTTP API's names."""
    return {
        _convert_to_camel_case(name): value for name, value in values.items() if value is not None
    }


def decode_dataclass(result_type: type[T], fields: Mapping[str, Any]) -> T:
    """Ignores unknown fields, which a newer server may add."""
    values = {
        name: fields[key]
        for name in vars(result_type)["__dataclass_fields__"]
        if (key := _convert_to_camel_case(name)) in fields
    }
    if "epoch" in values:
        values["epoch"] = tuple(values["epoch"])
    return result_type(**values)
