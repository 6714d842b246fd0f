import contextlib

import numpy as np
import pytest

from protoblend import AsyncSiteClient, create_upload
from tests.support.mock_cluster import SITE_ID, TOKEN, MockCluster, write_server_certificates


@pytest.fixture(scope="session")
def certificate_directory(tmp_path_factory):
    return write_server_certificates(tmp_path_factory.mktemp("certificates"))


@pytest.fixture
async def cluster(certificate_directory):
    async with MockCluster(certificate_directory) as cluster:
        yield cluster


@pytest.fixture
def attempts():
    return []


@pytest.fixture
async def create_client(cluster, attempts, tmp_path):
    """A function that returns a client. By default they share a state file, as across restarts."""
    async with contextlib.AsyncExitStack() as stack:

        def create(**overrides):
            arguments = {
                "site_id": SITE_ID,
                "token": TOKEN,
                "urls": cluster.urls,
                "ca": cluster.ca_path,
                "state_path": tmp_path / "client.sqlite",
                "observer": attempts.append,
            }
            client = AsyncSiteClient(**arguments | overrides)
            stack.push_async_exit(client)
            return client

        yield create


@pytest.fixture
async def client(create_client):
    """A client that knows the open round and its owner, `cluster.nodes[0]`."""
    client = create_client()
    await client.get_current_round()
    return client


@pytest.fixture
def uploads():
    """Uploads that all differ."""
    return [create_upload("space", [0, 5], [3, 9], np.full((2, 4), value)) for value in range(8)]
