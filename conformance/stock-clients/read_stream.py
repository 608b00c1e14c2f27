"""Reads a URL with one unchanged Python client: read_stream.py CLIENT URL.

Prints one JSON object per line: {"records": [...]} for each batch, {"started": true} once the
response has begun, and {"status": N} for a refusal.
"""

import asyncio
import json
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta

import aiohttp
import durable_streams
import httpx
import httpx_sse
import requests
import requests_sse
import sseclient
from aiohttp_sse_client2 import client as aiohttp_sse

Event = tuple[str, str, str | None]
Headers = dict[str, str]
CONNECTION_ERRORS = (
    requests.ConnectionError,
    requests.exceptions.ChunkedEncodingError,
    httpx.TransportError,
    aiohttp.ClientConnectionError,
    aiohttp.ClientPayloadError,
)


def print_message(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def handle_event(name: str | None, data: str) -> None:
    if name == "records":
        print_message(records=json.loads(data)["records"])
    elif name == "start":
        print_message(started=True)
    elif name == "end":
        sys.exit(0)


def check_status(status: int) -> None:
    if status != 200:
        print_message(status=status)
        sys.exit(0)


def parse_lines(lines: Iterable[str]) -> Iterator[Event]:
    fields: dict[str, str] = {}
    for line in lines:
        if line:
            name, _, value = line.partition(": ")
            fields[name] = value
        else:
            yield fields.get("event", ""), fields.get("data", ""), fields.get("id")
            fields = {}


def read_requests(url: str, headers: Headers) -> Iterator[Event]:
    with requests.get(url, headers=headers, stream=True) as response:
        check_status(response.status_code)
        yield from parse_lines(response.iter_lines(decode_unicode=True))


def read_sseclient(url: str, headers: Headers) -> Iterator[Event]:
    with requests.get(url, headers=headers, stream=True) as response:
        check_status(response.status_code)
        for event in sseclient.SSEClient(response).events():
            yield event.event, event.data, event.id


def read_httpx(url: str, headers: Headers) -> Iterator[Event]:
    with httpx.stream("GET", url, headers=headers) as response:
        check_status(response.status_code)
        yield from parse_lines(response.iter_lines())


def read_httpx_sse(url: str, headers: Headers) -> Iterator[Event]:
    with (
        httpx.Client() as client,
        httpx_sse.connect_sse(client, "GET", url, headers=headers) as source,
    ):
        check_status(source.response.status_code)
        for event in source.iter_sse():
            yield event.event, event.data, event.id


def resume_until_end(read: Callable[[str, Headers], Iterator[Event]], url: str) -> None:
    """The loop that the user of a client without reconnects writes."""
    headers = {"Accept": "text/event-stream"}
    while True:
        try:
            for name, data, event_id in read(url, dict(headers)):
                handle_event(name, data)
                if event_id:
                    headers["Last-Event-ID"] = event_id
        except CONNECTION_ERRORS as error:
            print(repr(error), file=sys.stderr)
        time.sleep(0.25)


def run_requests_sse(url: str) -> None:
    try:
        with requests_sse.EventSource(url, max_connect_retry=100) as source:
            for event in source:
                handle_event(event.type, event.data or "")
    except requests_sse.InvalidStatusCodeError as error:
        check_status(error.status_code)


async def run_aiohttp_sse(url: str) -> None:
    async with aiohttp.ClientSession(raise_for_status=True) as session:
        delay = timedelta(milliseconds=250)
        source = aiohttp_sse.EventSource(
            url, session=session, reconnection_time=delay, max_connect_retry=100
        )
        while True:
            try:
                await source.connect(100)
                async for event in source:
                    handle_event(event.type, event.data)
            except aiohttp.ClientResponseError as error:
                check_status(error.status)
            except CONNECTION_ERRORS as error:
                print(repr(error), file=sys.stderr)


def run_durable_streams(url: str, live: durable_streams.LiveMode) -> None:
    offset = httpx.URL(url).params.get("offset", "-1")
    try:
        with durable_streams.stream(url.partition("?")[0], offset=offset, live=live) as response:
            print_message(started=True)
            for batch in response.iter_json_batches():
                print_message(records=batch)
    except durable_streams.DurableStreamError as error:
        check_status(error.status or 0)


CLIENTS: dict[str, Callable[[str], None]] = {
    "requests": lambda url: resume_until_end(read_requests, url),
    "sseclient-py": lambda url: resume_until_end(read_sseclient, url),
    "httpx": lambda url: resume_until_end(read_httpx, url),
    "httpx-sse": lambda url: resume_until_end(read_httpx_sse, url),
    "requests-sse": run_requests_sse,
    "aiohttp-sse-client2": lambda url: asyncio.run(run_aiohttp_sse(url)),
    "durable-streams/sse": lambda url: run_durable_streams(url, "sse"),
    "durable-streams/long-poll": lambda url: run_durable_streams(url, "long-poll"),
}

if __name__ == "__main__":
    CLIENTS[sys.argv[1]](sys.argv[2])
