"""A `SyncClient` at its process's exit and across a fork. Each program is its own process."""

import subprocess
import sys

import pytest

PROLOGUE = """
import os, signal, sys
from epochstream import SyncClient
stream = sys.argv[2]
client = SyncClient(sys.argv[1])
"""
FORK = """
if os.fork() == 0:
    signal.alarm(60)
    try:
        client.create_stream(stream, records=[1])
        print(client.read_records(stream).records)
    except RuntimeError as error:
        print(error)
    client.close()
    sys.exit()
assert os.wait()[1] == 0
assert client.describe_stream(stream + "/absent") is None
"""


def run_program(cluster, stream: str, program: str) -> str:
    command = [sys.executable, "-c", PROLOGUE + program, ",".join(cluster.urls), stream]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=90).stdout


@pytest.mark.parametrize(
    "call", ["read_events(stream)", "follow_feed(prefix=stream)", "list_streams(prefix=stream)"]
)
def test_process_exits_with_unfinished_read(cluster, stream, call):
    program = f"client.create_stream(stream, records=[1])\nitems = client.{call}\nnext(items)\n"
    assert run_program(cluster, stream, program + "print('end')") == "end\n"


def test_child_uses_client_that_was_unused_before_fork(cluster, stream):
    assert run_program(cluster, stream, FORK) == "[1]\n"


def test_child_is_refused_client_that_was_used_before_fork(cluster, stream):
    assert "before a fork" in run_program(cluster, stream, "client.describe_stream(stream)" + FORK)
