#!/usr/bin/env python3
"""Writes the directories of three nodes after a forced recovery and a salvage of release 0.3.0.

Usage: write_recovered_fixture.py EPOCHSTREAM_COMMAND OUTPUT_ZIP

0.3.0-recovered.zip was written by bin/epochstream of commit fc6977f6. Each of the streams s0 to
s11 has the records "founded", "forced" and "salvaged", each appended after that step.
"""

import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path
from signal import SIGKILL, SIGTERM, Signals

from write_fixture import PORTS, is_settled, send_request, wait_until

STREAM_COUNT = 12
SHARD_COUNT = 6


def start_node(command: str, directory: Path, index: int) -> subprocess.Popen[bytes]:
    seeds = ",".join(f"127.0.0.1:{port}" for port in PORTS)
    return subprocess.Popen(
        [command, "server", f"--data-dir={directory}/node-{index + 1}", f"--port={PORTS[index]}"]
        + [f"--machine=machine-{index + 1}", f"--join={seeds}"]
    )


def stop_nodes(processes: list[subprocess.Popen[bytes]], stop_signal: Signals) -> None:
    for process in processes:
        process.send_signal(stop_signal)
    for process in processes:
        process.wait()


def append_records(method: str, record: str) -> None:
    for index in range(STREAM_COUNT):
        send_request(method, f"/v1/stream/s{index}", f'["{record}"]'.encode())


def force_recovery(command: str) -> bool:
    for port in PORTS[:2]:
        url_option = f"--url=http://127.0.0.1:{port}"
        subprocess.run([command, "cluster", "recover", url_option, "--accept-data-loss"], check=False)
    return send_request("GET", "/readyz").status == 200


def write_directories(command: str, directory: Path) -> None:
    subprocess.run([command, "cluster", "init", f"--data-dir={directory}/node-1"], check=True)
    processes = [start_node(command, directory, index) for index in range(3)]
    try:
        wait_until(lambda: is_settled(SHARD_COUNT))
        append_records("PUT", "founded")
        stop_nodes(processes, SIGKILL)

        processes = [start_node(command, directory, index) for index in range(2)]
        wait_until(lambda: force_recovery(command))
        append_records("POST", "forced")
        processes.append(start_node(command, directory, 2))
        wait_until(lambda: is_settled(SHARD_COUNT))
        stop_nodes(processes, SIGTERM)

        for node_directory in sorted(directory.iterdir()):
            options = [f"--data-dir={node_directory}", "--accept-data-loss"]
            subprocess.run([command, "cluster", "salvage", *options], check=True)
        processes = [start_node(command, directory, index) for index in range(3)]
        wait_until(lambda: is_settled(SHARD_COUNT))
        append_records("POST", "salvaged")
    finally:
        stop_nodes(processes, SIGTERM)


def write_archive(command: str, output_file: str) -> None:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_directories(command, directory)
        with zipfile.ZipFile(output_file, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            for path in sorted(directory.rglob("*")):
                if path.is_file() and not path.name.startswith("LOG"):
                    archive.write(path, path.relative_to(directory))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    write_archive(*sys.argv[1:])
