import asyncio
import functools
import secrets

import pytest
from attempts import commit_records, read_state
from local_services import run_cluster

from epochstream import Client, EpochStreamError, Grant, create_token

SECRET = secrets.token_hex(32)

sign_token = functools.partial(create_token, secret=SECRET, audience="test", ttl_seconds=600)


@pytest.fixture(scope="module")
def urls(tmp_path_factory):
    directory = tmp_path_factory.mktemp("secure-cluster")
    (directory / "token.secret").write_text(SECRET)
    (directory / "cluster.secret").write_text(secrets.token_hex(32))
    server_options = (
        f"--token-secret-file={directory}/token.secret",
        f"--cluster-secret-file={directory}/cluster.secret",
        "--token-audience=test",
    )
    with run_cluster(directory, "--nodes", "1", "--", *server_options) as cluster:
        yield cluster.urls


async def test_token_allows_only_its_grants(urls, stream):
    async with Client(urls, token=sign_token(grants=[Grant("write", stream=stream)])) as client:
        await commit_records(client, stream, [1])
        with pytest.raises(EpochStreamError, match="FORBIDDEN"):
            await client.read_records(stream + "/other")


@pytest.mark.parametrize("is_function", [False, True])
async def test_token_may_end_with_line_break(urls, stream, is_function):
    token = sign_token(grants=[Grant("write", stream=stream)]) + "\r\n"
    async with Client(urls, token=(lambda: token) if is_function else token) as client:
        await commit_records(client, stream, [1])
        assert (await client.read_records(stream)).records == [1]


@pytest.mark.parametrize("token", [None, "invalid", lambda: "invalid"])
async def test_invalid_token_fails_at_once(urls, stream, token):
    async with Client(urls, token=token) as client:
        with pytest.raises(EpochStreamError, match="UNAUTHENTICATED"):
            await client.describe_stream(stream)
        with pytest.raises(EpochStreamError, match="UNAUTHENTICATED"):
            await read_state(client, stream)


async def test_reader_renews_expired_token(urls, stream):
    tokens = []
    is_renewed = asyncio.Event()

    async def get_token():
        if tokens:
            is_renewed.set()
        ttl_seconds = 600 if tokens else 2
        tokens.append(sign_token(grants=[Grant("write", prefix="test/")], ttl_seconds=ttl_seconds))
        return tokens[-1]

    async with Client(urls, token=get_token) as client:
        reader = asyncio.create_task(read_state(client, stream))
        await is_renewed.wait()
        await commit_records(client, stream, [1], close=True)
        assert (await reader).get_committed_records() == [1]
    assert len(tokens) == 2


def test_refuses_invalid_token_options():
    with pytest.raises(ValueError, match="exactly one of stream and prefix"):
        Grant("read")
    with pytest.raises(ValueError, match="secret has 5 bytes"):
        sign_token(secret="short", grants=[])
