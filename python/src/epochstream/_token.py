import base64
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

import jwt

from ._encoding import create_fields

_MIN_SECRET_BYTES = 32


@dataclass(frozen=True)
class Grant:
    """Allows `action` on one stream, or on all streams with a prefix.

    `admin` includes `write`, which includes `read`. The prefix "" covers all streams.
    """

    action: Literal["read", "write", "admin"]
    stream: str | None = None
    prefix: str | None = None

    def __post_init__(self) -> None:
        if self.action not in ("read", "write", "admin"):
            raise ValueError(f"action is {self.action!r}, expected read, write or admin")
        if (self.stream is None) == (self.prefix is None):
            raise ValueError(f"a grant needs exactly one of stream and prefix: {self}")


def create_token(
    *,
    secret: str,
    audience: str,
    grants: Sequence[Grant],
    ttl_seconds: int,
    issuer: str | None = None,
    subject: str | None = None,
) -> str:
    """Signs an access token with `secret`, a line of the nodes' `--token-secret-file`."""
    key = secret.strip().encode()
    if len(key) < _MIN_SECRET_BYTES:
        raise ValueError(f"secret has {len(key)} bytes, expected at least {_MIN_SECRET_BYTES}")
    if not audience:
        raise ValueError("audience is empty; 'epochstream token claims' prints it")
    if not ttl_seconds > 0:
        raise ValueError(f"ttl_seconds is {ttl_seconds}, expected a positive number")
    claims = create_fields(
        aud=audience,
        iss=issuer,
        sub=subject,
        exp=math.ceil(time.time() + ttl_seconds),
        grants=[create_fields(**vars(grant)) for grant in grants],
    )
    web_key = jwt.PyJWK({"kty": "oct", "k": base64.urlsafe_b64encode(key).decode()}, "HS256")
    return jwt.encode(claims, web_key, algorithm="HS256")
