"""Selects the node and the token of each request, and resends after transient failures."""

import asyncio
import inspect
import io
import json
import random
import ssl
import sys
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypedDict, TypeVar
from urllib.parse import quote, urlencode

import aiohttp
from yarl import URL

from ._encoding import JSON_CONTENT_TYPE, decode_json, encode_json
from ._errors import EpochStreamError, SilenceError, create_unavailable_error, has_code

if sys.version_info >= (3, 11):
    from asyncio import timeout as apply_timeout
else:
    from async_timeout import timeout as apply_timeout

__all__ = ["apply_timeout"]

TRANSPORT_ERRORS = (aiohttp.ClientError, asyncio.TimeoutError, OSError)

_FIRST_REQUEST_TIMEOUT_SECONDS = 1.5
_MAX_REQUEST_TIMEOUT_SECONDS = 12.0
_MIN_UPLOAD_BYTES_PER_SECOND = 250_000
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0
_MIN_RESOLVER_DELAY_SECONDS = 0.01
_MAX_RESOLVER_DELAY_SECONDS = 0.5

T = TypeVar("T")
TokenSource = str | Callable[[], str | Awaitable[str]]


class ClientOptions(TypedDict, total=False):
    token: TokenSource | None
    """An access token, or a function that is called for the first one and after each 401."""
    ssl_context: ssl.SSLContext | None
    """Verifies https:// nodes. Default: the system's certificates."""
    retry_timeout_seconds: float
    """How long a request is resent after transient failures. Default: 30."""


@dataclass
class Target:
    url: str
    token: str | None
    is_token_new: bool
    """A new token's refusal is final."""
    is_unsent: bool = False
    """Set by a copy that has failed before it was sent."""

    def copy_from(self, other: "Target") -> None:
        self.url, self.token, self.is_token_new = other.url, other.token, other.is_token_new


@dataclass(frozen=True)
class Reply:
    headers: Mapping[str, str]
    body: bytes


class NodePool:
    def __init__(self, urls: str | Sequence[str], options: ClientOptions) -> None:
        if unknown_names := options.keys() - ClientOptions.__annotations__.keys():
            raise TypeError(f"unknown options: {', '.join(sorted(unknown_names))}")
        url_list = urls.split(",") if isinstance(urls, str) else urls
        self._urls = [_parse_base_url(url) for url in url_list]
        if not self._urls:
            raise ValueError("urls is empty, expected the URL of at least one node")
        self.retry_timeout_seconds = options.get("retry_timeout_seconds", 30.0)
        if not self.retry_timeout_seconds > 0:
            raise ValueError(
                f"retry_timeout_seconds is {self.retry_timeout_seconds}, expected a positive number"
            )
        self._token_source = options.get("token")
        self._cached_token: str | None = None
        self._ssl_context = options.get("ssl_context")
        self._session: aiohttp.ClientSession | None = None
        self._is_closed = False
        self.has_reached_node = False
        # Whether the nodes may move readers among the URLs.
        self.accepts_moves = len(self._urls) > 1

    async def close(self) -> None:
        self._is_closed = True
        if self._session is not None:
            await self._session.close()

    async def get_target(self) -> Target:
        if not callable(self._token_source):
            return Target(self._urls[0], _strip_token(self._token_source), is_token_new=False)
        is_token_new = self._cached_token is None
        if is_token_new:
            token = self._token_source()
            self._cached_token = _strip_token(await token if inspect.isawaitable(token) else token)
        return Target(self._urls[0], self._cached_token, is_token_new)

    def resolve_move(self, url: str | None) -> str | None:
        """Returns the listed URL that a `move` event names. An unlisted one ends all moves."""
        if url is None:
            return None
        if (base_url := _parse_base_url(url)) in self._urls:
            return base_url
        self.accepts_moves = False
        return None

    async def start_request(
        self,
        target: Target,
        method: str,
        path: str,
        headers: Mapping[str, str],
        body: bytes | None = None,
    ) -> aiohttp.ClientResponse:
        """Sends one copy. The caller applies a timeout, and releases the successful response."""
        if target.token is not None:
            headers = {**headers, "Authorization": f"Bearer {target.token}"}
        response = await self._get_session().request(
            method,
            URL(target.url + path, encoded=True),
            headers=headers,
            data=None if body is None else io.BytesIO(body),
            allow_redirects=False,
        )
        if _is_successful_node_response(response):
            self.has_reached_node = True
            return response
        async with response:
            problem = {
                "code": "UNEXPECTED_RESPONSE",
                "detail": f"{target.url} returned status {response.status} "
                f"with Content-Type {response.content_type}",
            }
            if response.content_type == "application/problem+json":
                problem |= json.loads(await response.read())
        raise EpochStreamError({**problem, "status": response.status})

    def handle_failure(self, target: Target, cause: Exception) -> EpochStreamError:
        """Changes the node or token. Returns the error if a resend may succeed, or raises it."""
        if isinstance(cause, EpochStreamError):
            error = cause
        else:
            error = create_unavailable_error(
                f"the request to {target.url} failed: {str(cause) or type(cause).__name__}"
            )
            error.__cause__ = cause
        if error.status == 401 and self._cached_token == target.token:
            self._cached_token = None
        if error.status == 401 and callable(self._token_source) and not target.is_token_new:
            return error
        # A proxy without a live upstream may serve its default page or 404.
        is_misrouted = (
            self.has_reached_node
            and error.code == "UNEXPECTED_RESPONSE"
            and (error.status < 400 or error.status == 404)
        )
        if not (error.is_retryable or is_misrouted):
            raise error
        # Concurrent failures of one node rotate the list only once.
        if self._urls[0] == target.url:
            self._urls.append(self._urls.pop(0))
        return error

    async def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Reply:
        """Sends an idempotent request, with resends."""

        def send_copy(target: Target, timeout_seconds: float) -> Awaitable[Reply]:
            return self.send_copy(target, timeout_seconds, method, path, body, headers)

        return await self.send_with_resends(send_copy, method != "GET")

    async def send_copy(
        self,
        target: Target,
        timeout_seconds: float,
        method: str,
        path: str,
        body: bytes | None,
        headers: Mapping[str, str] | None = None,
    ) -> Reply:
        headers = {"Content-Type": JSON_CONTENT_TYPE, **(headers or {})}
        upload_seconds = len(body or b"") / _MIN_UPLOAD_BYTES_PER_SECOND
        async with apply_timeout(timeout_seconds + upload_seconds):
            response = await self.start_request(target, method, path, headers, body)
        async with response:
            reply_body = bytearray()
            while chunk := await read_chunk(response, timeout_seconds):
                reply_body += chunk
        return Reply(response.headers, bytes(reply_body))

    async def send_with_resends(
        self,
        send_copy: Callable[[Target, float], Awaitable[T]],
        is_write: bool,
        ambiguous_codes: Collection[str] = (),
    ) -> T:
        """Repeats `send_copy` for `retry_timeout_seconds`, with a target and a timeout in seconds.

        A copy that uses another node or token changes its target. After an unanswered copy of a
        write, a refusal that says nothing about that copy becomes `UNAVAILABLE`. `ambiguous_codes`
        names the request's own refusals of that kind.
        """
        deadline = time.monotonic() + self.retry_timeout_seconds
        timeout_seconds = _FIRST_REQUEST_TIMEOUT_SECONDS
        may_be_applied = False
        failure_count = 0
        while True:
            target = await self.get_target()
            try:
                return await send_copy(target, timeout_seconds)
            except (EpochStreamError, *TRANSPORT_ERRORS) as cause:
                try:
                    error = self.handle_failure(target, cause)
                    if failure_count > 0 and time.monotonic() >= deadline:
                        raise error
                except EpochStreamError as refusal:
                    if may_be_applied and (
                        _is_refused_before_execution(refusal) or refusal.code in ambiguous_codes
                    ):
                        detail = f"the result is unknown after {refusal}"
                        raise create_unavailable_error(detail) from refusal
                    raise
                if isinstance(cause, asyncio.TimeoutError | SilenceError):
                    timeout_seconds = min(2 * timeout_seconds, _MAX_REQUEST_TIMEOUT_SECONDS)
            may_be_applied |= is_write and not (
                target.is_unsent or _is_refused_before_execution(error)
            )
            await wait_for_backoff(failure_count)
            failure_count += 1

    async def get_json(self, path: str, query: Mapping[str, object]) -> Any:
        return decode_json((await self.send_request("GET", add_query(path, query))).body)

    async def post_json(self, path: str, fields: Mapping[str, object]) -> Any:
        return decode_json((await self.send_request("POST", path, encode_json(fields))).body)

    async def repeat_until_resolved(self, send_request: Callable[[], Awaitable[T]]) -> T:
        """Resends while the request waits for a resolver, which each such refusal wakes."""
        start_time = time.monotonic()
        while True:
            try:
                return await send_request()
            except EpochStreamError as error:
                elapsed_seconds = time.monotonic() - start_time
                is_waiting = has_code(error, "NOT_SEEDED", "IN_DOUBT")
                if not is_waiting or elapsed_seconds >= self.retry_timeout_seconds:
                    raise
            delay_seconds = max(elapsed_seconds / 4, _MIN_RESOLVER_DELAY_SECONDS)
            await asyncio.sleep(min(delay_seconds, _MAX_RESOLVER_DELAY_SECONDS))

    def check_open(self) -> None:
        if self._is_closed:
            raise RuntimeError("the epochstream client is closed")

    def create_session(self) -> aiohttp.ClientSession:
        # Each reader holds a connection, so a limit on connections would block the writers.
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=self._ssl_context or True),
            timeout=aiohttp.ClientTimeout(total=None),
        )

    def _get_session(self) -> aiohttp.ClientSession:
        self.check_open()
        if self._session is None:
            self._session = self.create_session()
        return self._session


async def read_chunk(response: aiohttp.ClientResponse, timeout_seconds: float) -> bytes:
    """Returns no bytes at the end of the body."""
    async with apply_timeout(timeout_seconds):
        return await response.content.readany()


async def wait_for_backoff(failure_count: int) -> None:
    delay_seconds = min(_MAX_BACKOFF_SECONDS, _MIN_BACKOFF_SECONDS * 2 ** min(failure_count, 16))
    await asyncio.sleep(delay_seconds * random.uniform(0.5, 1))


def add_query(path: str, query: Mapping[str, object]) -> str:
    values = {
        name: str(value).lower() if isinstance(value, bool) else value
        for name, value in query.items()
    }
    return f"{path}?{urlencode(values, quote_via=quote)}"


def create_stream_path(stream: str) -> str:
    # Some proxies refuse %2F, and most merge or remove an empty or a dot segment.
    has_special_segment = any(segment in ("", ".", "..") for segment in stream.split("/"))
    return "/v1/stream/" + quote(stream, safe="" if has_special_segment else "/")


def _strip_token(token: str | None) -> str | None:
    """A token from a file or a command ends with a line break."""
    return token and token.strip()


def _parse_base_url(text: str) -> str:
    url = URL(text.strip())
    if url.scheme not in ("http", "https") or not url.host:
        raise ValueError(f"urls contains {text!r}, expected a URL such as http://HOST:4437")
    return str(url.origin()) + url.raw_path.rstrip("/")


def _is_successful_node_response(response: aiohttp.ClientResponse) -> bool:
    return 200 <= response.status < 300 and (
        response.status == 204
        or response.content_type in (JSON_CONTENT_TYPE, "text/event-stream")
        or "Stream-Next-Offset" in response.headers
    )


def _is_refused_before_execution(error: EpochStreamError) -> bool:
    return error.status in (401, 403) or has_code(error, "OVERLOADED", "STORAGE_FULL")
