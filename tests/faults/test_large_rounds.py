"""Faults during the preload and the single-pass read, which only a large fleet's restart runs."""

import re

import pytest

from tests.support.cluster import wait_until
from tests.support.faults.load import run_delta_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix

STEPS = {"preload": True, "single_pass": True}
CASES = create_matrix(
    STEPS,
    ("kill", "pause", "kill-compute", "kill-storage"),
    ("segments-corrupt", "segments-deleted"),
    quick=["preload-kill-segments-corrupt", "single_pass-pause-segments-deleted"],
)


async def wait_for_preload(cluster, name):
    """Return how many uploads the node has preloaded. At its first start, it selects none."""
    path = cluster.local.get_log_path(name)
    match = await wait_until(lambda: re.search(r"preloaded (\d+) of [1-9]", path.read_text()))
    return int(match[1])


@pytest.mark.parametrize(("step", "fault", "damage"), CASES)
async def test_blends_are_right_after_a_fault_in_the_first_load(
    create_cluster, step, fault, damage
):
    """One node has damaged uploads, and another fails while `step` waits for its disk."""
    cluster = await create_cluster(start=False, parameters={"reference_count": 12})
    for injector in cluster.injectors.values():
        injector.environment["FAULT_LARGE_ROUNDS"] = "1"
    cluster.start_nodes(*cluster.names)
    await cluster.wait_until_ready()
    damaged_name, faulty_name, healthy_name = cluster.random.sample(cluster.names, 3)
    faulty_injector = cluster.injectors[faulty_name]
    async with run_delta_load(cluster) as load:
        await load.wait_for_full_round()
        await load.wait_for_moment("before-close")
        with load.declare_outage():
            async with PROCESS_FAULTS["kill"](cluster, *cluster.names):
                await cluster.damage_disk(damaged_name, damage)
                for name, injector in cluster.injectors.items():
                    stall = {"upload_read_stall": True} if name == faulty_name else {}
                    injector.set_faults(replay_stall=True, **STEPS, **stall)
            assert await wait_for_preload(cluster, healthy_name) > 0
            await wait_until(lambda: faulty_injector.was_triggered("preload"))
            for name in damaged_name, healthy_name:
                cluster.injectors[name].set_faults(**STEPS)
        if step == "single_pass":
            await faulty_injector.inject_faults(single_pass=True, upload_read_stall=True)
        async with PROCESS_FAULTS[fault](cluster, faulty_name):
            faulty_injector.set_faults(**STEPS)
            # The damaged disk may have held the only other copy of an upload, so no blend is due.
            await wait_until(lambda: cluster.injectors[damaged_name].was_triggered("single_pass"))
        await cluster.wait_until_ready()
        await load.wait_for_full_round()
