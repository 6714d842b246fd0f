"""Seeded sequences of faults on a minority. Each step starts as soon as every node is ready."""

import asyncio
import contextlib
import random

import pytest

from tests.faults.conftest import derive_seed
from tests.support.cluster import wait_until
from tests.support.faults.cluster import log_step
from tests.support.faults.load import run_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix

STEP_COUNT = 12


@contextlib.asynccontextmanager
async def isolate_node(cluster, name):
    cluster.network.partition_nodes([name], cluster.list_others(name))
    yield
    cluster.network.heal_links()


@contextlib.asynccontextmanager
async def fail_fsync(cluster, name):
    await cluster.injectors[name].inject_faults(fsync_error="EIO")
    yield
    cluster.injectors[name].set_faults()


def create_disk_loss(damage):
    @contextlib.asynccontextmanager
    async def lose_disk(cluster, name):
        copy = await cluster.copy_data_directory(name)
        await asyncio.sleep(cluster.random.uniform(0, 2))
        async with PROCESS_FAULTS["kill"](cluster, name):
            await cluster.damage_disk(name, damage, copy)
            yield

    return lose_disk


FAULTS = PROCESS_FAULTS | {
    "isolate": isolate_node,
    "failed-fsync": fail_fsync,
    "empty": create_disk_loss("empty"),
    "old-copy": create_disk_loss("old-copy"),
}
_FIRST_NAMES = [
    *("kill", "restart", "pause", "pause-node", "pause-etcd", "kill-etcd", "pause-state"),
    "kill-front-ends",
]
_STORAGE_NAMES = ["kill-storage", "pause-storage"]
_COMPUTE_NAMES = ["kill-compute", "pause-compute"]
_LAST_NAMES = ["pause-front-ends", "isolate", "failed-fsync", "empty", "old-copy"]
# A seed selects faults by index, so any change to a list changes its sequences. Add a new list.
FAULT_LISTS = {
    "base": _FIRST_NAMES + _LAST_NAMES,
    "storage": _FIRST_NAMES + _STORAGE_NAMES + _LAST_NAMES,
    "compute": _FIRST_NAMES + _STORAGE_NAMES + _COMPUTE_NAMES + _LAST_NAMES,
}


@pytest.fixture
def seed(node_count, run):
    """The same for each list of faults."""
    return derive_seed(f"test_random_faults[{node_count}-{run}]")


def test_every_fault_is_in_a_list():
    assert set().union(*FAULT_LISTS.values()) == FAULTS.keys()


@pytest.mark.parametrize(
    ("list_name", "node_count", "run"),
    create_matrix(FAULT_LISTS, (3, 5), range(2), quick=["base-3-0", "compute-3-0"]),
)
async def test_random_faults(create_cluster, list_name, node_count, run):
    fault_names = FAULT_LISTS[list_name]
    cluster = await create_cluster(node_count, has_proxies=True)

    async def inject_fault(name, fault, delay_seconds, duration_seconds):
        await asyncio.sleep(delay_seconds)
        async with FAULTS[fault](cluster, name):
            await asyncio.sleep(duration_seconds)

    async with run_load(cluster) as load:
        generator = random.Random(cluster.seed)
        for _ in range(STEP_COUNT):
            steps = [
                (name, generator.choice(fault_names), generator.random(), generator.uniform(0, 4))
                for name in generator.sample(cluster.names, node_count // 2)
            ]
            log_step(f"injecting {steps}")
            await asyncio.gather(*(inject_fault(*step) for step in steps))
            await cluster.wait_until_ready()
            await wait_until(lambda: all(map(cluster.get_etcd_pid, cluster.names)))
        await load.wait_for_full_round()
        for name in cluster.names:
            await cluster.wait_for_replica(name)
