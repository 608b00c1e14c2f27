"""Starts real clusters and Temporal servers on the loopback interface."""

import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def wait_until(condition: Callable[[], object], description: str, timeout_seconds=100) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"timed out until {description}"
        time.sleep(0.05)


def require_program(name: str) -> None:
    if shutil.which(name) is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"the {name} command is missing")


def find_free_ports(port_count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(port_count)
        ]
        return [listener.getsockname()[1] for listener in sockets]


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def is_ready(url: str, ssl_context: ssl.SSLContext | None = None) -> bool:
    try:
        with urllib.request.urlopen(f"{url}/readyz", timeout=2, context=ssl_context):
            return True
    except urllib.error.HTTPError as error:
        error.close()
    except OSError:
        pass
    return False


@contextlib.contextmanager
def run_process(command: list, log_path: Path, **options) -> Iterator[subprocess.Popen]:
    with (
        log_path.open("ab") as log,
        subprocess.Popen(command, stdout=log, stderr=log, **options) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def run_postgres(log_path: Path) -> Iterator[str]:
    """Yields the URL of an empty database."""
    installed = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    initdb = shutil.which("initdb") or (str(installed[-1]) if installed else "initdb")
    require_program(initdb)
    programs, (port,) = Path(initdb).resolve().parent, find_free_ports(1)
    with tempfile.TemporaryDirectory(prefix="epochstream-postgres-") as directory:
        # Postgres does not run as root.
        options = {"cwd": directory, "user": "nobody" if os.getuid() == 0 else None}
        shutil.chown(directory, options["user"] or os.getuid())
        settings = ["-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"]
        subprocess.run([initdb, "-D", ".", *settings], check=True, capture_output=True, **options)
        address = ["-h", "127.0.0.1", "-p", str(port)]
        command = [programs / "postgres", "-D", ".", "-F", "-k", "", *address]
        with run_process(command, log_path, **options):
            probe = [programs / "pg_isready", "-q", *address]
            wait_until(lambda: subprocess.call(probe) == 0, "Postgres is ready")
            yield f"postgresql://postgres@127.0.0.1:{port}/postgres?sslmode=disable"


@dataclass
class LocalCluster:
    directory: Path
    nodes: list[dict]
    processes: contextlib.ExitStack

    @property
    def urls(self) -> list[str]:
        return [node["httpUrl"] for node in self.nodes]

    @contextlib.contextmanager
    def pause_node(self, index: int) -> Iterator[None]:
        os.kill(self.nodes[index]["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.nodes[index]["pid"], signal.SIGCONT)
            wait_until(lambda: is_ready(self.urls[index]), "the resumed node is ready")

    @contextlib.contextmanager
    def kill_node(self, index: int) -> Iterator[None]:
        node = self.nodes[index]
        os.kill(node["pid"], signal.SIGKILL)
        try:
            yield
        finally:
            process = run_process(node["command"], self.directory / "restarts.log")
            node["pid"] = self.processes.enter_context(process).pid
            wait_until(lambda: is_ready(self.urls[index]), "the restarted node is ready")


@contextlib.contextmanager
def run_cluster(directory: Path, *options: str) -> Iterator[LocalCluster]:
    launcher = REPOSITORY_DIRECTORY / "bin/epochstream"
    cluster_file = directory / "data/cluster.json"
    command = [launcher, "dev", "--port", "0", "--data-dir", cluster_file.parent, *options]
    with contextlib.ExitStack() as processes:
        process = processes.enter_context(run_process(command, directory / "dev.log"))
        wait_until(lambda: cluster_file.exists() or process.poll(), f"{cluster_file} exists")
        assert process.poll() is None, (directory / "dev.log").read_text()
        yield LocalCluster(directory, json.loads(cluster_file.read_text())["nodes"], processes)


@contextlib.contextmanager
def run_temporal(directory: Path) -> Iterator[str]:
    """Yields the address of a development server."""
    require_program("temporal")
    port, metrics_port, http_port = find_free_ports(3)
    command = (
        f"temporal server start-dev --headless --ip 127.0.0.1 --port {port} "
        f"--metrics-port {metrics_port} --http-port {http_port} --log-level error "
        "--dynamic-config-value frontend.enableServerVersionCheck=false"
    ).split()
    environment = os.environ | {"TEMPORAL_VERSION_CHECK_DISABLED": "1"}
    with run_process(command, directory / "temporal.log", env=environment):
        wait_until(lambda: is_listening(port), "Temporal listens")
        yield f"127.0.0.1:{port}"
