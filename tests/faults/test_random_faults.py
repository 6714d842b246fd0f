"""Seeded sequences of faults on a minority. Each step starts as soon as every node is ready."""

import asyncio
import contextlib
import random

import pytest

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


@pytest.mark.parametrize(("node_count", "run"), create_matrix((3, 5), range(2), quick=["3-0"]))
async def test_random_faults(create_cluster, node_count, run):
    cluster = await create_cluster(node_count, has_proxies=True)

    async def inject_fault(name, fault, delay_seconds, duration_seconds):
        await asyncio.sleep(delay_seconds)
        async with FAULTS[fault](cluster, name):
            await asyncio.sleep(duration_seconds)

    async with run_load(cluster) as load:
        generator = random.Random(cluster.seed)
        for _ in range(STEP_COUNT):
            steps = [
                (name, generator.choice(list(FAULTS)), generator.random(), generator.uniform(0, 4))
                for name in generator.sample(cluster.names, node_count // 2)
            ]
            log_step(f"injecting {steps}")
            await asyncio.gather(*(inject_fault(*step) for step in steps))
            await cluster.wait_until_ready()
            await wait_until(lambda: all(map(cluster.get_etcd_pid, cluster.names)))
        await load.wait_for_full_round()
        for name in cluster.names:
            await cluster.wait_for_replica(name)
