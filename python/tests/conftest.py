import uuid

import pytest
from local_services import run_cluster, run_temporal

from epochstream import Client


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--nodes", "3") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def temporal_address(tmp_path_factory):
    with run_temporal(tmp_path_factory.mktemp("temporal")) as address:
        yield address


@pytest.fixture(scope="session")
def temporal_cluster(tmp_path_factory, temporal_address):
    """A node with a resolver."""
    options = ("--nodes", "1", "--temporal-address", temporal_address)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *options) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with Client(cluster.urls) as client:
        yield client


@pytest.fixture
def stream():
    return f"test/{uuid.uuid4()}"
