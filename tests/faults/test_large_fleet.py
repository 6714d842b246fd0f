"""The scaled thresholds are really crossed, and change no answer."""

import asyncio
import contextlib
import functools
import os

from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import run_cli_json, wait_until
from tests.support.faults.load import run_delta_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.large_fleet.thresholds import RARELY_CROSSED_NAMES


def run_round(api):
    """Return the number of a closed round with the uploads of 40 new sites."""
    api.change_sites(f"new-{index}" for index in range(40))
    round_number = api.get_open_round()
    for index, site_id in enumerate(api.tokens):
        assert api.put_upload(site_id, round_number, 1, create_upload_body(index)).status == 201
    return api.close_round()


def do_nodes_agree(api, path):
    """A node answers with its last view while it builds that of the newest round."""
    api.call_admin("GET", "/v1/admin/dashboard/fleet")
    answers = [api.call_admin("GET", f"/v1/admin/{path}", url=url) for url in api.cluster.urls]
    is_current = path == "sites" or answers[0]["round"] == api.get_open_round() - 1
    return is_current and all(answer == answers[0] for answer in answers)


async def test_a_restart_under_load_crosses_each_threshold(create_cluster, scaled_code):
    """The worker keeps the real thresholds, so its answers are the expected ones."""
    cluster = await create_cluster(3, 1, start=False, parameters={"reference_count": 12})
    names = cluster.local.node_names
    for name in cluster.names:
        cluster.scale_thresholds(cluster.injectors[name].environment, scaled_code)
    cluster.start_nodes(*names)
    await cluster.wait_until_ready()
    async with run_delta_load(cluster) as load:
        await load.wait_for_full_round()
        await load.wait_for_moment("before-close")
        with load.declare_outage():
            async with PROCESS_FAULTS["kill"](cluster, *names):
                pass
            await cluster.wait_until_ready()
        await load.wait_for_full_round()
    await cluster.admin.update_settings({"round_interval_seconds": 3600})
    await cluster.admin.close_round()
    api = ApiClient(cluster.local.cluster)
    round_number = await asyncio.to_thread(run_round, api)

    cluster.scale_thresholds(environment := dict(os.environ), scaled_code)
    arguments = "--cluster", cluster.local.directory, "--round", round_number
    result = await asyncio.to_thread(run_cli_json, "rounds", "verify", *arguments, env=environment)
    assert result["mismatches"] == {name: [] for name in names}
    for path in "sites", "site-health", "dashboard/site-health", "dashboard/sites/silent":
        await wait_until(functools.partial(asyncio.to_thread, do_nodes_agree, api, path))
    expected_names = scaled_code.observed_names - RARELY_CROSSED_NAMES
    with contextlib.suppress(AssertionError):
        await wait_until(lambda: expected_names <= cluster.list_crossed_thresholds())
    print(f"not crossed: {sorted(scaled_code.names - cluster.list_crossed_thresholds())}")
    assert not expected_names - cluster.list_crossed_thresholds()
    assert not any(cluster.count_log_lines(name, "Traceback") for name in names)
