import asyncio
import contextlib

import numpy as np
import pytest

from protoblend import AsyncSiteClient, Site, create_encoder, create_upload
from protoblend.cli.main import create_app
from protoblend.errors import ExpectedError
from protoblend.site.encoder import is_untrained_encoder
from tests.support.mock_cluster import SITE_ID, TOKEN, MockCluster, write_server_certificates


@pytest.fixture(scope="session")
def certificate_directory(tmp_path_factory):
    return write_server_certificates(tmp_path_factory.mktemp("certificates"))


@pytest.fixture
async def cluster(certificate_directory):
    async with MockCluster(certificate_directory) as cluster:
        yield cluster


@pytest.fixture
def call_agent(cluster, tmp_path, capsys):
    """An async function that runs the agent in this process, and returns its output."""

    async def call(text, *options, state="state", expected_error=None):
        (tmp_path / "rows.csv").write_text(text)
        arguments = ["site", "run", tmp_path / "rows.csv", "--state", tmp_path / state, *options]
        arguments += ["--site-id", SITE_ID, "--url", ",".join(cluster.urls)]
        arguments += ["--ca", cluster.ca_path, "--token-file", tmp_path / "token"]
        if isinstance(expected_error, str):
            expected_error = pytest.raises(ExpectedError, match=expected_error)
        capsys.readouterr()
        with expected_error or contextlib.nullcontext():
            await asyncio.to_thread(
                create_app(has_cluster_commands=False),
                list(map(str, arguments)),
                standalone_mode=False,
            )
        return capsys.readouterr().out

    (tmp_path / "token").write_text(TOKEN)
    return call


@pytest.fixture
def create_site(cluster, tmp_path):
    with contextlib.ExitStack() as stack:

        def create(**overrides):
            options = {"encoder": create_encoder(8), "state_directory": tmp_path} | overrides
            if is_untrained_encoder(options["encoder"]):
                names = [f"f{index}" for index in range(options["encoder"].feature_count)]
                options.setdefault("feature_names", names)
            site = Site(SITE_ID, TOKEN, cluster.urls, ca=cluster.ca_path, **options)
            return stack.enter_context(site)

        yield create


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
async def client(create_client, cluster):
    """A client that knows the open round, and is connected to its owner, `cluster.nodes[0]`."""
    client = create_client()
    await client.schedule.probe_current_round(cluster.urls[0])
    return client


@pytest.fixture
def uploads():
    """Uploads that all differ."""
    return [create_upload("space", [0, 5], [3, 9], np.full((2, 4), value)) for value in range(8)]


@pytest.fixture
def disable_noise(monkeypatch):
    """Noise would hide from a test that two blocks overlap."""
    monkeypatch.setattr("protoblend.site.samples.prototypes.mask_sum", lambda total, *_: total)
