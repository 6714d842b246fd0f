"""Real `Site` objects and agent processes on three nodes, under device and node faults."""

import asyncio
import contextlib
import itertools
import signal
import sys
from asyncio.subprocess import PIPE

import numpy as np
import pytest

from protoblend import Site, create_encoder
from protoblend.admin.client.api import AdminClient
from protoblend.protocol.uploads import MODE_TAG
from protoblend.site.state.record_log import FILE_NAMES
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows, parse_counts
from tests.support.cluster import wait_until
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix

ROUND_INTERVAL_SECONDS = 2.0
LABELS = [0, 1, 2, 3] * 6
COUNTS = [3, 1, 0, 2]
_seeds = itertools.count()


class Device:
    """One enrolled site, with the files of its agent."""

    def __init__(self, cluster, site_id, directory):
        self.site_id = site_id
        self.state_directory = directory / "state"
        self.token_path = directory / "token"
        self.log_path = directory / "log"
        self._cluster = cluster

    def open_site(self, **options):
        options = {"state_directory": self.state_directory, "ca": self._cluster.ca_path} | options
        options["feature_names"] = [f"f{index}" for index in range(FEATURE_COUNT)]
        token, encoder = self.token_path.read_text, create_encoder(FEATURE_COUNT)
        return Site(self.site_id, token, self._cluster.urls, encoder=encoder, **options)

    @contextlib.asynccontextmanager
    async def run_agent(self, fault="none"):
        """Yield the process, and kill it at the end, as a power loss would."""
        command = [sys.executable, "-m", "tests.support.faults.faulty_agent", fault, "site", "run"]
        command += ["--site-id", self.site_id, "--url", ",".join(self._cluster.urls)]
        command += ["--ca", self._cluster.ca_path, "--token-file", self.token_path]
        process = await asyncio.create_subprocess_exec(
            *command, "--state", self.state_directory, stdin=PIPE, stdout=PIPE, stderr=PIPE
        )
        process.stdin.write(format_rows(draw_features([], 0)).encode())
        try:
            await process.stdout.readline()
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            log = (await process.communicate())[1].decode()
            self.log_path.write_text(log)
            print(log)
            assert "Traceback" not in log


async def count_rows(process, labels=()):
    """Send new samples with `labels`, then rows of `COUNTS`. Returns their counts, if any came."""
    features = draw_features([*labels, *COUNTS], next(_seeds))
    text = format_rows(features, [*labels, *[None] * len(COUNTS)], has_header=False)
    process.stdin.write(text.encode())
    lines = [(await process.stdout.readline()).decode() for _ in COUNTS]
    return parse_counts("".join(["row,time,count\n", *lines]))


async def wait_for_upload(admin, site_id, condition=lambda upload: True):
    """Return the site's first upload that meets `condition`, in a round that opens from now on."""
    first_round = (await admin.get_current_round()).round + 1

    async def find_upload():
        closed_round = (await admin.get_current_round()).round - 1
        if closed_round >= first_round:
            upload = (await admin.get_uploads(closed_round, [site_id])).get(site_id)
            return upload if upload and condition(upload) else None
        return None

    return await wait_until(find_upload, 30, 0.3)


async def enroll_device(cluster, admin, site_id, directory):
    directory.mkdir()
    device = Device(cluster, site_id, directory)
    device.token_path.write_text((await admin.change_sites([site_id]))[site_id])
    return device


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(3, round_interval_seconds=ROUND_INTERVAL_SECONDS)


@pytest.fixture
async def admin(local):
    async with AdminClient(local.cluster) as admin:
        yield admin


@pytest.fixture
async def device(local, admin, tmp_path):
    """A device that has saved `LABELS`, and is off."""
    device = await enroll_device(local.cluster, admin, f"bus-{next(_seeds)}", tmp_path / "device")
    async with device.run_agent() as process:
        assert await count_rows(process, LABELS) == COUNTS
    return device


@pytest.mark.parametrize("moment", create_matrix(("running", "restart"), quick=["restart"]))
async def test_token_is_rotated(admin, device, moment):
    async def rotate_token():
        return (await admin.change_sites([device.site_id], "rotate"))[device.site_id]

    token = moment == "restart" and await rotate_token()
    async with device.run_agent() as process:
        token = token or await rotate_token()
        while b"401 unauthorized" not in await process.stderr.readline():
            assert process.returncode is None
        assert await count_rows(process, [0] * 3) == COUNTS
        device.token_path.write_text(token)
        assert (await wait_for_upload(admin, device.site_id)).sample_counts == (9, 6, 6, 6)


@pytest.mark.parametrize("fault", create_matrix(("full", "read-only")))
async def test_disk_cannot_be_written(admin, device, fault):
    async with device.run_agent(fault) as process:
        assert await count_rows(process, [0] * 3) == COUNTS
        assert (await wait_for_upload(admin, device.site_id)).sample_counts in [(), (6,) * 4]
        process.send_signal(signal.SIGUSR1)
        await wait_for_upload(admin, device.site_id, lambda upload: 9 in upload.sample_counts)
    assert "cannot write state file" in device.log_path.read_text()
    async with device.run_agent():
        assert (await wait_for_upload(admin, device.site_id)).sample_counts == (9, 6, 6, 6)


@pytest.mark.parametrize("name", create_matrix(FILE_NAMES))
async def test_state_file_is_zeroed(admin, device, name):
    path = device.state_directory / name
    path.write_bytes(zeros := bytes(path.stat().st_size))
    async with device.run_agent() as process:
        assert await count_rows(process) == COUNTS
        assert (await wait_for_upload(admin, device.site_id)).sample_counts == (6,) * 4
    assert path.with_name(f"{name}.damaged-1").read_bytes() == zeros


@pytest.mark.fault_matrix
async def test_agent_is_killed_during_every_write(admin, device):
    """Each run repairs a deleted copy, learns three samples and takes part in a round."""
    confirmed_count = sent_count = 6
    for write_index in range(24):
        (device.state_directory / FILE_NAMES[write_index % 2]).unlink()
        async with device.run_agent(f"kill-{write_index}") as process:
            sent_count += 3
            confirmed_count += 3 * (await count_rows(process, [0] * 3) == COUNTS)
            assert await asyncio.wait_for(process.wait(), 60) == -signal.SIGKILL
        async with device.run_agent() as process:
            assert await count_rows(process) == COUNTS
    async with device.run_agent() as process:
        upload = await wait_for_upload(admin, device.site_id)
        process.stdin.close()
        assert await process.wait() == 0
    assert 6 < confirmed_count <= upload.sample_counts[0] <= sent_count
    names = {path.name for path in device.state_directory.iterdir()}
    assert names == {"lock", "rows.bin", *FILE_NAMES}


@pytest.mark.fault_matrix
async def test_serial_garbage_without_a_line_end(device):
    async with device.run_agent() as process:
        for _ in range(200):
            process.stdin.write(b"\xfe" * 2**20)
            await process.stdin.drain()
        process.stdin.write(b"\n")
        assert await count_rows(process) == COUNTS


@pytest.mark.fault_matrix
async def test_two_devices_share_an_id(admin, device, tmp_path, caplog):
    async with device.run_agent() as process:
        with device.open_site(state_directory=tmp_path / "clone") as clone:
            clone.start()
            await wait_for_upload(admin, device.site_id, lambda u: u.tags[MODE_TAG] == "duplicate")
            await wait_until(lambda: "another device" in caplog.text)
            while b"another device" not in await process.stderr.readline():
                assert process.returncode is None
        await wait_for_upload(admin, device.site_id, lambda u: u.tags[MODE_TAG] != "duplicate")


@pytest.mark.parametrize(
    ("fault", "faulty_nodes"), create_matrix(("kill", "pause"), ("leader", "all"))
)
async def test_nodes_fail_under_sites_and_agents(create_cluster, tmp_path, fault, faulty_nodes):
    cluster = await create_cluster(round_interval_seconds=ROUND_INTERVAL_SECONDS)
    devices = [
        await enroll_device(cluster.local.cluster, cluster.admin, name, tmp_path / name)
        for name in map("bus-{}".format, range(6))
    ]
    async with contextlib.AsyncExitStack() as stack:
        agents = [await stack.enter_async_context(device.run_agent()) for device in devices[:2]]
        sites = [stack.enter_context(device.open_site()) for device in devices[2:]]
        versions = []

        async def teach_devices():
            for agent in agents:
                assert await count_rows(agent, LABELS) == COUNTS
            for site in sites:
                site.add_samples(draw_features(LABELS, next(_seeds)), LABELS)
                assert site.predict(draw_features(COUNTS, next(_seeds))).tolist() == COUNTS
            versions.append([site.last_blend.round if site.last_blend else 0 for site in sites])

        for site in sites:
            site.start()
        await teach_devices()
        await wait_until(lambda: all(site.last_blend for site in sites))
        names = cluster.names if faulty_nodes == "all" else await cluster.choose_nodes("leader")
        async with PROCESS_FAULTS[fault](cluster, *names):
            await teach_devices()
            await asyncio.sleep(2 * ROUND_INTERVAL_SECONDS)
        await cluster.wait_until_ready()
        await teach_devices()
        for device in devices:
            upload = await wait_for_upload(cluster.admin, device.site_id)
            assert upload.sample_counts == (18,) * 4
        open_round = (await cluster.admin.get_current_round()).round
        await wait_until(lambda: all(site.last_blend.round >= open_round for site in sites))
        assert (np.diff(versions, axis=0) >= 0).all()
