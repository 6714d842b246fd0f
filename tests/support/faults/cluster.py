"""A local cluster with the operations that fault tests need. Each asserts that it took effect."""

import asyncio
import contextlib
import os
import random
import signal
import time
from pathlib import Path

from protoblend.admin.processes import list_child_pids
from protoblend.admin.provisioning.nodes import add_node
from protoblend.config.cluster import load_cluster
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.uploads import encode_upload
from protoblend.simulation.load.http_session import (
    RoundRobinSession,
    format_upload_path,
    read_problem_code,
)
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from protoblend.site.client.tls import create_ssl_context
from protoblend.storage.segments import SegmentStore
from protoblend.storage.uploads import split_by_segment
from tests.support.cluster import wait_until
from tests.support.faults import disks
from tests.support.faults.injector import Injector

PROBE_SITE_ID = "probe"


def log_step(message):
    """Print `message` with a time that can be compared with the nodes' logs."""
    now = time.time()
    print(f"{time.strftime('%H:%M:%S', time.gmtime(now))}.{int(now % 1 * 1000):03d} {message}")


def read_process_state(pid):
    """Return the state letter of proc(5), or "X" if the process is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "X"


def is_running(pid):
    return read_process_state(pid) not in "XZ"


async def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    await wait_until(lambda: read_process_state(pid) == "T", interval_seconds=0.005)


def resume_process(pid):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


class FaultCluster:
    def __init__(self, local, admin, network, seed, scaled_code=None):
        self.local = local
        self.admin = admin
        self.network = network
        self.seed = seed
        self.random = random.Random(seed)
        self.names = [node.name for node in local.cluster.aggregators]
        self._scaled_code = scaled_code
        self.injectors = {name: self._create_injector(name) for name in local.node_names}
        for name, host in network.source_hosts.items() if network else ():
            self.injectors[name].environment["FAULT_SOURCE_HOST"] = host
        self._probe_token = None
        self._upload_count = 0
        self._payload_keys_by_round = {}

    def _create_injector(self, name):
        injector = Injector(self.local.directory / "faults" / name)
        if self._scaled_code is not None:
            self.scale_thresholds(injector.environment, self._scaled_code)
        return injector

    def scale_thresholds(self, environment, scaled_code):
        scaled_code.add_to_environment(environment, self.local.directory / "thresholds")

    def list_crossed_thresholds(self):
        return set(os.listdir(self.local.directory / "thresholds"))

    def list_others(self, *names):
        return [name for name in self.names if name not in names]

    def get_data_directory(self, name):
        return self.local.cluster.get_bundle_directory(name) / "data"

    def get_etcd_pid(self, name):
        """Return the pid of the node's etcd member, or None if it has none."""
        pid = self.local.get_pid(name)
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return next(filter(is_running, map(int, children)), None)

    def add_node(self, role):
        """Write the bundle of one more node, and return its name."""
        name = add_node(self.local.cluster, role).name
        self.local.cluster = load_cluster(self.local.directory)
        self.injectors[name] = self._create_injector(name)
        return name

    def count_log_lines(self, name, text):
        return self.local.get_log_path(name).read_text(errors="replace").count(text)

    def start_nodes(self, *names):
        log_step(f"starting {names}")
        for name in names:
            with self.network.release_site_port(name) if self.network else contextlib.nullcontext():
                assert self.local.start_node(name, self.injectors[name].environment)

    async def wait_until_ready(self, *names):
        """Wait for `names`, or by default for every running node."""
        await asyncio.to_thread(self.local.wait_until_ready, names or None)
        log_step(f"ready: {names or 'all'}")
        if self._probe_token is None:
            self._probe_token = (await self.admin.change_sites([PROBE_SITE_ID]))[PROBE_SITE_ID]

    async def kill_nodes(self, *names):
        """Send SIGKILL to all of `names` at once. Their etcd members must end with them."""
        etcd_pids = list(filter(None, map(self.get_etcd_pid, names)))
        for pid in list(map(self.local.get_pid, names)):
            os.kill(pid, signal.SIGKILL)
        log_step(f"killed {names}")
        for name in names:
            await asyncio.to_thread(self.local.kill_node, name)
        await wait_until(lambda: not any(map(is_running, etcd_pids)), interval_seconds=0.01)

    async def stop_nodes(self, *names):
        log_step(f"stopping {names}")
        assert await asyncio.to_thread(self.local.stop, names) == list(names)

    @contextlib.asynccontextmanager
    async def pause_nodes(self, *names, node=True, front_ends=True, etcd=True):
        """Pause the node processes, their etcd members, or both, until the block ends."""
        pids = [self.local.get_pid(name) for name in names if node]
        pids += [child for pid in pids if front_ends for child in list_child_pids(pid)]
        pids += [self.get_etcd_pid(name) for name in names if etcd and name in self.names]
        try:
            await asyncio.gather(*map(pause_process, pids))
            log_step(f"paused {names}: node={node}, etcd={etcd}")
            yield
        finally:
            log_step(f"resuming {names}")
            for pid in pids:
                resume_process(pid)

    async def copy_data_directory(self, name):
        """Return a crash-consistent copy of a running node's data directory."""
        copy = self.local.directory / f"{name}-copy-{time.monotonic_ns()}"
        async with self.pause_nodes(name):
            await asyncio.to_thread(disks.copy_path, self.get_data_directory(name), copy)
        return copy

    async def damage_disk(self, name, damage, copy=None):
        log_step(f"damaging the disk of {name}: {damage}")
        directory = self.get_data_directory(name)
        await asyncio.to_thread(disks.DAMAGES[damage], directory, copy, self.random)

    async def get_own_summary(self, name):
        """Return what the node says about itself, or None if it does not answer."""
        with contextlib.suppress(ProblemError):
            nodes = (await self.admin.get_status(name)).nodes
            return next(node for node in nodes if node.name == name)
        return None

    async def choose_nodes(self, role, count=1):
        """Return `count` aggregators. They include the etcd leader only if `role` is "leader"."""

        async def find_leader():
            summaries = await asyncio.gather(*map(self.get_own_summary, self.names))
            leaders = [node.name for node in summaries if node and node.is_etcd_leader]
            return leaders[0] if len(leaders) == 1 else None

        leader = await wait_until(find_leader)
        followers = self.list_others(leader)
        self.random.shuffle(followers)
        return ([leader, *followers] if role == "leader" else followers)[:count]

    def create_upload(self):
        """Return an upload that differs from every earlier one."""
        self._upload_count += 1
        return generate_upload(UploadRecipe(self.seed, 10**6, self._upload_count, "typical"))

    @contextlib.asynccontextmanager
    async def open_session(self, *names):
        """Yield an HTTP session that uses the nodes `names` in rotation."""
        cluster = self.local.cluster
        urls = [cluster.get_node(name).url for name in names]
        session = RoundRobinSession(urls, create_ssl_context(cluster.ca_path), lambda attempt: None)
        try:
            yield session
        finally:
            await session.close()

    async def require_refusal(self, name, round_number, expected_code="unavailable"):
        """Send a new upload to one node, which must refuse it with 503 and Retry-After."""
        body = encode_upload(self.create_upload())
        path = format_upload_path(PROBE_SITE_ID, round_number, self._upload_count)
        async with self.open_session(name) as session:
            attempt = await session.send_request(PROBE_SITE_ID, self._probe_token, path, body, 60)
        assert (attempt.status, read_problem_code(attempt)) == (503, expected_code), attempt.body
        assert int(attempt.headers["Retry-After"]) >= 1

    async def commit_probe_upload(self, get_open_round):
        """Return the round that has acknowledged a new upload of the probe site."""
        body = encode_upload(self.create_upload())
        async with self.open_session(*self.names) as session:
            # A close can overtake the first attempt.
            for _ in range(2):
                round_number = await get_open_round()
                path = format_upload_path(PROBE_SITE_ID, round_number, self._upload_count)
                attempt = await session.send_request(
                    PROBE_SITE_ID, self._probe_token, path, body, 60
                )
                if attempt.status == 201:
                    return round_number
        raise AssertionError(attempt.body)

    async def fetch_probe_blend(self, name, round_number, wait_seconds=0):
        """Return the probe site's blend of `round_number` or later, which the node must serve."""
        path = f"/v1/sites/{PROBE_SITE_ID}/blend?after={round_number - 1}&wait={wait_seconds}"
        async with self.open_session(name) as session:
            attempt = await session.send_request(PROBE_SITE_ID, self._probe_token, path, None, 60)
        assert attempt.status == 200, attempt.body
        return attempt.body

    async def wait_for_replica(self, name):
        """Wait until the node's disk holds every upload of the retained, closed rounds."""
        closed = [row.round for row in await self.admin.list_rounds() if row.state == "closed"]
        directory = self.get_data_directory(name) / "segments"
        await wait_until(directory.is_dir)
        store, found_keys = SegmentStore(directory), set()
        for round_number in closed:
            # Rounds keep closing meanwhile, so fetching every manifest again for each node would
            # take exponential time in the node count.
            if round_number not in self._payload_keys_by_round:
                manifest = await self.admin.get_manifest(round_number)
                self._payload_keys_by_round[round_number] = set(manifest.iterate_payload_keys())
            keys = self._payload_keys_by_round[round_number] - found_keys
            found_keys |= keys
            for key, expected in split_by_segment(keys, len(keys)):

                def holds_payloads(expected=expected, key=key):
                    return store.list_digests(key).issuperset(expected)

                await wait_until(holds_payloads, interval_seconds=0.5)
