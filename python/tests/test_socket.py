"""The writer's WebSocket, behind nginx and with tokens and TLS."""

import asyncio
import contextlib
import secrets
import ssl
import subprocess

import pytest
from attempts import commit_records, open_attempt
from local_services import (
    REPOSITORY_DIRECTORY,
    find_free_ports,
    is_listening,
    is_ready,
    require_program,
    run_process,
    wait_until,
)

from epochstream import Client, EpochStreamError, Grant, create_token
from epochstream._node_pool import NodePool


@pytest.fixture
def request_paths(monkeypatch):
    """The paths of the HTTP requests of attempts."""
    paths, send_copy = [], NodePool.send_copy

    def record_copy(pool, target, timeout_seconds, method, path, *arguments):
        paths.extend([path] if path.startswith("/v1/attempts/") else [])
        return send_copy(pool, target, timeout_seconds, method, path, *arguments)

    monkeypatch.setattr(NodePool, "send_copy", record_copy)
    return paths


@contextlib.contextmanager
def run_nginx(directory, cluster, *, passes_upgrade):
    require_program("nginx")
    [port] = find_free_ports(1)
    text = (REPOSITORY_DIRECTORY / "packaging/nginx.conf").read_text().replace(":4480", f":{port}")
    for index, url in enumerate(cluster.urls):
        text = text.replace(f"127.0.0.1:{4437 + index} ", url.removeprefix("http://") + " ")
    if not passes_upgrade:
        text = text.replace("proxy_set_header Upgrade $http_upgrade;", "")
    names = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = " ".join(f"{name}_temp_path {name};" for name in names)
    (directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {} "
        f"http {{ access_log off; {temporary_paths}\n{text} }}"
    )
    command = ["nginx", "-p", directory, "-c", "nginx.conf"]
    with run_process(command, directory / "nginx.log"):
        wait_until(lambda: is_listening(port), "nginx listens")
        yield f"http://127.0.0.1:{port}"


@pytest.mark.parametrize("fault", ["pause_node", "kill_node"])
async def test_writers_behind_nginx_survive_failure_of_their_node(
    cluster, stream, tmp_path, request_paths, fault
):
    names = [f"{stream}/{index}" for index in range(8)]
    with run_nginx(tmp_path, cluster, passes_upgrade=True) as url:
        async with Client(url) as client:
            # nginx sends the first connection to the first node.
            writers = [await open_attempt(client, name) for name in names]
            for writer in writers:
                await writer.append("before")
            with getattr(cluster, fault)(0):
                for writer in writers:
                    await writer.append("after")
                await asyncio.gather(*(writer.prepare() for writer in writers))
                await asyncio.gather(*(writer.commit() for writer in writers))
            for name in names:
                assert (await client.read_records(name)).records == ["before", "after"]
    # A new connection that nginx sends to the paused node makes the client use requests.
    assert "/v1/attempts/open" not in request_paths


async def test_proxy_without_upgrade_gets_requests(cluster, stream, tmp_path, request_paths):
    with run_nginx(tmp_path, cluster, passes_upgrade=False) as url:
        async with Client(url) as client:
            await commit_records(client, stream, [1, 2])
            assert (await client.read_records(stream)).records == [1, 2]
    assert request_paths[-1] == "/v1/attempts/commit"


async def test_only_large_append_takes_a_request(client, stream, request_paths):
    await commit_records(client, stream, ["x" * 70_000])
    assert set(request_paths) == {"/v1/attempts/append"}


@pytest.fixture(scope="module")
def secured_node(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tls-cluster")
    for name in ("token", "cluster"):
        (directory / name).write_text(secrets.token_hex(32))
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 "
        "-subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    [port] = find_free_ports(1)
    launcher = REPOSITORY_DIRECTORY / "bin/epochstream"
    subprocess.run(
        [launcher, "cluster", "init", "--replication-factor=1", "--data-dir=data"],
        cwd=directory,
        check=True,
    )
    options = (
        f"server --data-dir data --port {port} --token-audience test --token-secret-file token "
        "--cluster-secret-file cluster --tls-certificate tls.crt --tls-key tls.key --tls-ca tls.crt"
    )
    url = f"https://127.0.0.1:{port}"
    context = ssl.create_default_context(cafile=directory / "tls.crt")
    with run_process([launcher, *options.split()], directory / "node.log", cwd=directory):
        wait_until(lambda: is_ready(url, context), "the node is ready")
        yield url, context, (directory / "token").read_text()


async def test_writer_outlasts_its_token_over_tls(secured_node, stream, request_paths):
    urls, context, secret = secured_node
    tokens = []

    def get_token():
        options = {"ttl_seconds": 600 if tokens else 5, "grants": [Grant("write", stream=stream)]}
        tokens.append(create_token(secret=secret, audience="test", **options))
        return tokens[-1]

    async with Client(urls, token=get_token, ssl_context=context) as client:
        writer, append_count = await open_attempt(client, stream), 0
        while len(tokens) < 2:
            await writer.append(append_count)
            append_count += 1
            await asyncio.sleep(0.02)
        await writer.prepare()
        assert (await writer.commit()).record_count == append_count
        with pytest.raises(EpochStreamError, match="FORBIDDEN"):
            await open_attempt(client, stream + "/other")
    assert request_paths == []


@pytest.mark.parametrize("token", [None, "invalid", lambda: "invalid"])
async def test_invalid_token_fails_an_open(secured_node, stream, token):
    async with Client(secured_node[0], token=token, ssl_context=secured_node[1]) as client:
        with pytest.raises(EpochStreamError, match="UNAUTHENTICATED"):
            await open_attempt(client, stream)
