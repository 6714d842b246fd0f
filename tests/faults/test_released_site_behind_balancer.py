"""Sites with the SDK of 0.3.0 behind the documented HAProxy, while one node is paused."""

import asyncio
import json
import subprocess
import sys

import pytest

from protoblend.admin.provisioning.nodes import change_public_url
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.config.cluster import load_cluster
from tests.support.balancer import read_documented_configuration, run_balancer
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.released import create_released_environment

SITES_PROGRAM = """
import asyncio, json, sys, protoblend
tokens, url, ca = sys.argv[1:]
async def run_sites():
    clients = [
        protoblend.AsyncSiteClient(site_id, token, url, ca=ca, state_path=None)
        for site_id, token in json.loads(tokens).items()
    ]
    for client in clients:
        await client.send_upload(protoblend.create_upload("test", [0], [30], [[0.0, 1.0]]))
    print("uploaded", flush=True)
    await asyncio.to_thread(sys.stdin.read)
    await asyncio.gather(*(client.wait_for_blend() for client in clients))
    print("received", flush=True)
asyncio.run(run_sites())
"""


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="released_site_polls_paused_node: only the balancer's timeout ends a poll of 0.3.0, "
    "and it counts from the start of the poll",
)
async def test_a_late_poll_leaves_a_paused_node_within_60_seconds_of_the_close(create_cluster):
    cluster, port = await create_cluster(start=False, round_interval_seconds=600), allocate_ports(1)
    change_public_url(cluster.local.cluster, [], f"https://127.0.0.1:{port}")
    config = load_cluster(cluster.local.directory)
    cluster.start_nodes(*cluster.names)
    await cluster.wait_until_ready()
    tokens = await cluster.admin.change_sites([f"bus-{index}" for index in range(40)], "enroll")
    async with run_balancer(config, port, read_documented_configuration(config, port)) as url:
        sites = await asyncio.create_subprocess_exec(
            *(sys.executable, "-c", SITES_PROGRAM, json.dumps(tokens), url, config.ca_path),
            env=create_released_environment("0.3.0"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        try:
            assert await sites.stdout.readline() == b"uploaded\n"
            await cluster.admin.close_round()
            async with cluster.pause_nodes("node1"):
                await asyncio.sleep(15)
                sites.stdin.close()
                with check_promise(TimeoutError):
                    line = await asyncio.wait_for(sites.stdout.readline(), 45)
                assert line == b"received\n"
        finally:
            if sites.returncode is None:
                sites.kill()
            await sites.wait()
