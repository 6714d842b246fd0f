"""Real agents that join from one image and take settings, while nodes and devices fail.

`FLEET_AGENT_COUNT=200` runs the first test with more agents, and longer rounds.
"""

import asyncio
import contextlib
import itertools
import os
import sys
from asyncio.subprocess import DEVNULL, PIPE

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.fleet import FleetClient
from protoblend.protocol.site_health import HealthFilter
from protoblend.protocol.site_settings import SettingsChange
from protoblend.version import __version__
from tests.support.agent_rows import draw_features, format_rows, parse_counts
from tests.support.cluster import run_cli, run_cli_json, wait_until

AGENT_COUNT = int(os.environ.get("FLEET_AGENT_COUNT", "6"))
ROUND_INTERVAL_SECONDS = max(4.0, AGENT_COUNT / 20)
LABELS = [0, 1, 2, 3] * 6


def create_image(cluster, directory, use_count):
    """Return the options that every device shares."""
    arguments = "sites", "join-token", "create", "--uses", use_count, "--mode", "shadow"
    token = run_cli(*arguments, "--cluster", cluster.directory).stdout
    (directory / "join-token").write_text(token)
    return [
        *("--url", ",".join(cluster.urls), "--ca", cluster.ca_path, "--tag", "room_type=shop"),
        *("--join-token-file", directory / "join-token"),
    ]


@contextlib.asynccontextmanager
async def run_agent(image, directory, site_id, fault="none", stdout=PIPE):
    """Yield the process after it got its labels. Kill it at the end, as a power loss would."""
    command = sys.executable, "-m", "tests.support.faults.faulty_agent", fault, "site", "run"
    options = *image, "--site-id", site_id, "--state", directory / site_id
    with (directory / f"{site_id}.log").open("a") as log:
        process = await asyncio.create_subprocess_exec(
            *command, *options, stdin=PIPE, stdout=stdout, stderr=log
        )
    process.stdin.write(format_rows(draw_features(LABELS, len(site_id)), LABELS).encode())
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()
        assert "Traceback" not in (directory / f"{site_id}.log").read_text()


async def count_three_people(process):
    process.stdin.write(format_rows(draw_features([3], 99), [None], has_header=False).encode())
    while (line := (await process.stdout.readline()).decode()).startswith("row,"):
        pass
    return parse_counts(f"row,time,count\n{line}")[0]


async def list_health(fleet):
    return [site async for page in fleet.iterate_health(HealthFilter()) for site in page]


async def test_agents_join_from_one_image_and_take_settings_while_a_node_is_killed(
    start_cluster, tmp_path
):
    local = start_cluster(3, round_interval_seconds=ROUND_INTERVAL_SECONDS)
    site_ids = [f"device-{index:03}" for index in range(AGENT_COUNT)]
    image = create_image(local.cluster, tmp_path, AGENT_COUNT)
    async with AdminClient(local.cluster) as admin, contextlib.AsyncExitStack() as stack:
        fleet = FleetClient(admin)

        async def is_fleet_reporting():
            sites = await list_health(fleet)
            return [site.version for site in sites] == [__version__] * AGENT_COUNT

        agents = [await stack.enter_async_context(run_agent(image, tmp_path, i)) for i in site_ids]
        await wait_until(admin.list_sites, 120, 0.02)
        local.kill_node("node1")
        await wait_until(is_fleet_reporting, 120, 0.5)
        assert {(site.mode, site.room_type) for site in await list_health(fleet)} == {
            ("shadow", "shop")
        }
        assert [token.use_count for token in await fleet.list_join_tokens()] == [AGENT_COUNT]
        assert await count_three_people(agents[0]) == 3

        local.start_node("node1")
        await asyncio.to_thread(local.wait_until_ready)
        change = SettingsChange("bus", mode="sharing", capacity=2)
        await fleet.configure_sites(dict.fromkeys(site_ids, change))
        first_round = (await admin.get_current_round()).round
        local.kill_node("node2")

        async def has_second_round_closed():
            return (await admin.get_current_round()).round > first_round + 1

        await wait_until(has_second_round_closed, 120)
        uploads = await admin.get_uploads(first_round + 1, site_ids)
        assert [upload.tags["room_type"] for upload in uploads.values()] == ["bus"] * AGENT_COUNT
        sites = await list_health(fleet)
        assert not any(site.has_pending_settings or site.mode == "shadow" for site in sites)
        assert await asyncio.gather(*map(count_three_people, agents)) == [2] * AGENT_COUNT

    local.stop()
    (tmp_path / "join-token").unlink()
    async with run_agent(image, tmp_path, site_ids[0]) as offline_agent:
        assert await count_three_people(offline_agent) == 2


@pytest.mark.fault_matrix
async def test_a_power_cut_at_any_write_costs_neither_a_use_nor_the_identity(
    start_cluster, tmp_path
):
    cluster = start_cluster(1).cluster
    image = create_image(cluster, tmp_path, 1000)

    async def run_until_exit(site_id, fault):
        async with run_agent(image, tmp_path, site_id, fault, DEVNULL) as process:
            process.stdin.close()
            return await process.wait()

    for index in itertools.count():
        is_killed = await run_until_exit(f"device-{index}", f"kill-{index}") != 0
        assert await run_until_exit(f"device-{index}", "none") == 0
        if not is_killed:
            break
    (token,) = run_cli_json("sites", "join-token", "list", "--cluster", cluster.directory)
    assert token["use_count"] == index + 1 > 6
