#!/usr/bin/env python3
"""Writes the archive that ReleasedDataTest opens, with the command of a released version.

Usage: write_fixture.py EPOCHSTREAM_COMMAND OUTPUT_ZIP

0.1.0.zip was written by bin/epochstream of commit 6dd22e6, 0.2.0.zip by that of 9d0ad17a, and
0.3.0.zip by that of fc6977f6. An archive holds the data directories of three nodes. The streams
under stored/ were written before a graceful stop, so they are in the store. The same streams under
logged/ were written just before SIGKILL, so they are only in the log.
positions.json has an offset token and an event id that readers received for each prefix.
"""

import json
import socket
import subprocess
import sys
import tempfile
import time
import zipfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path
from signal import SIGKILL, SIGTERM, Signals

STARTED_AT_MS = 1_700_000_000_000
CENTURY_SECONDS = 100 * 365 * 86_400


def find_free_ports(count: int) -> list[int]:
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [server.getsockname()[1] for server in sockets]
    for server in sockets:
        server.close()
    return ports


PORTS = find_free_ports(3)


def send_request(
    method: str, target: str, body: bytes = b"", headers: dict[str, str] | None = None
) -> HTTPResponse:
    connection = HTTPConnection("127.0.0.1", PORTS[0], timeout=30)
    connection.request(method, target, body, {"Content-Type": "application/json"} | (headers or {}))
    response = connection.getresponse()
    if response.status >= 300:
        raise OSError(f"{method} {target} returned {response.status}: {response.read()!r}")
    return response


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.2)
    raise TimeoutError("the condition is still false after 120 s")


def send_operation(operation: str, stream: str, epoch: list[int], **fields: object) -> None:
    body = {"stream": stream, "epoch": epoch, "writer": "w", "startedAtMs": STARTED_AT_MS} | fields
    send_request("POST", f"/v1/attempts/{operation}", json.dumps(body).encode())


def write_attempt(
    stream: str,
    epoch: list[int],
    records: list[object],
    last_operation: str = "commit",
    close: bool = False,
    producer: str = "workflow",
    **open_fields: object,
) -> None:
    steps = {
        "open": {"timeoutMs": CENTURY_SECONDS * 1000} | open_fields,
        "append": {"sequence": 0, "records": records},
        "prepare": {"recordCount": len(records), "close": close},
        "commit": {},
    }
    for operation, fields in steps.items():
        send_operation(operation, stream, epoch, producer=producer, **fields)
        if operation == last_operation:
            return


def read_position(stream: str) -> dict[str, str]:
    """Returns the offset token and the event id that follow the first attempt of `stream`."""
    lines = (line.decode().strip() for line in send_request("GET", f"/v1/events?stream={stream}"))
    event_ids = (line.removeprefix("id:").strip() for line in lines if line.startswith("id:"))
    next(event_ids)
    offset = send_request("HEAD", f"/v1/stream/{stream}").headers["Stream-Next-Offset"]
    return {"offset": offset, "eventId": next(event_ids)}


def write_attempt_streams(prefix: str) -> dict[str, str]:
    write_attempt(f"{prefix}/retried", [0, 1, 1], ["withdrawn"], "append")
    write_attempt(f"{prefix}/retried", [0, 1, 2], ["a", "b"], reference="run-1")
    position = read_position(f"{prefix}/retried")
    write_attempt(f"{prefix}/retried", [0, 5, 1], ["child"], producer="child")
    write_attempt(f"{prefix}/undecided", [0, 1, 1], ["prepared"], "prepare")
    write_attempt(f"{prefix}/undecided", [0, 2, 1], ["open"], "append", concurrentTasks=[1])
    write_attempt(f"{prefix}/aborted", [0, 1, 1], ["aborted"], "prepare")
    send_operation("abort", f"{prefix}/aborted", [0, 1, 1])
    send_operation("abort", f"{prefix}/never-opened", [0, 1, 1])
    write_attempt(f"{prefix}/timed-out", [0, 1, 1], ["late"], "append", timeoutMs=500)
    write_attempt(f"{prefix}/completed", [0, 1, 1], ["last"], close=True)
    write_attempt(f"{prefix}/closing", [0, 1, 1], ["prepared"], "prepare")
    close_headers = {"Stream-Closed": "true", "Stream-Close-Reason": "terminated"}
    send_request("POST", f"/v1/stream/{prefix}/closing", headers=close_headers)
    write_attempt(f"{prefix}/deleted", [0, 1, 1], ["deleted"])
    send_request("DELETE", f"/v1/stream/{prefix}/deleted")
    write_attempt(f"{prefix}/trimmed", [0, 1, 1], [0, 1, 2, 3])
    trim_request = {"stream": f"{prefix}/trimmed", "offset": 2}
    send_request("POST", "/v1/streams/trim", json.dumps(trim_request).encode())
    # Appends below 64 KiB are prefix-packed, and together they fill several compressed blocks.
    send_operation("open", f"{prefix}/large", [0, 1, 1])
    for start in range(0, 8000, 500):
        records = [{"type": "text-delta", "index": index} for index in range(start, start + 500)]
        send_operation("append", f"{prefix}/large", [0, 1, 1], sequence=start, records=records)
    send_operation("prepare", f"{prefix}/large", [0, 1, 1], recordCount=8000)
    send_operation("commit", f"{prefix}/large", [0, 1, 1])
    return position


def write_plain_streams(prefix: str) -> None:
    path = f"/v1/stream/{prefix}"
    text_headers = {"Content-Type": "text/plain"}
    producer_headers = {"Producer-Id": "p", "Producer-Epoch": "2", "Producer-Seq": "0"}
    send_request("PUT", f"{path}/plain", b"one ", text_headers)
    send_request("POST", f"{path}/plain", b"two ", text_headers | producer_headers)
    send_request("POST", f"{path}/plain", b"three", text_headers | {"Stream-Seq": "m"})
    send_request("PUT", f"{path}/ttl", b"[1]", {"Stream-TTL": str(CENTURY_SECONDS)})
    send_request("PUT", f"{path}/dated", b"[2]", {"Stream-Expires-At": "2200-01-01T00:00:00Z"})
    send_request("PUT", f"{path}/expired", b"[3]", {"Stream-TTL": "1"})
    time.sleep(0.6)
    # A read logs a renewal of the TTL. The expiry and the attempt timeout log maintenance.
    send_request("GET", f"{path}/expired")
    time.sleep(2.5)


def write_streams(prefix: str) -> dict[str, str]:
    position = write_attempt_streams(prefix)
    write_plain_streams(prefix)
    return position


def is_settled(min_shard_count: int) -> bool:
    status = json.load(send_request("GET", "/v1/cluster"))
    return status["settled"] and len(status["shards"]) >= min_shard_count


@contextmanager
def run_cluster(
    command: str, directory: Path, shards_per_node: int, stop_signal: Signals
) -> Iterator[None]:
    seeds = ",".join(f"127.0.0.1:{port}" for port in PORTS)
    processes = [
        subprocess.Popen(
            [command, "server", f"--data-dir={directory}/node-{number}", f"--port={port}"]
            + [f"--machine=machine-{number}", f"--join={seeds}"]
            + [f"--shards-per-node={shards_per_node}"]
        )
        for number, port in enumerate(PORTS, start=1)
    ]
    try:
        wait_until(lambda: is_settled(len(PORTS) * shards_per_node))
        # The checkpoints that follow the splits must precede the writes.
        time.sleep(10)
        yield
    finally:
        for process in processes:
            process.send_signal(stop_signal)
        for process in processes:
            process.wait()


def write_archive(command: str, output_file: str) -> None:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        subprocess.run([command, "cluster", "init", f"--data-dir={directory}/node-1"], check=True)
        positions = {}
        with run_cluster(command, directory, 1, SIGTERM):
            positions["stored"] = write_streams("stored")
        # The higher shard count makes the controller split every shard.
        with run_cluster(command, directory, 2, SIGKILL):
            positions["logged"] = write_streams("logged")
        (directory / "positions.json").write_text(json.dumps(positions))
        with zipfile.ZipFile(output_file, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            for path in sorted(directory.rglob("*")):
                # RocksDB's diagnostic logs describe the host, and are not data.
                if path.is_file() and not path.name.startswith("LOG"):
                    archive.write(path, path.relative_to(directory))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    write_archive(*sys.argv[1:])
