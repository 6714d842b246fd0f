"""A node's only compute process fails, and its sites still get the right blends."""

import asyncio
import contextlib
import os
import re
import signal
from pathlib import Path

import pytest

from protoblend.admin.processes import is_process_alive
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.protocol.uploads import compute_digest
from tests.cluster.test_front_ends import read_metric
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import find_children, wait_until

RESTART_METRIC = "protoblend_compute_restarts_total"


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(1, node_options={"front_end_count": 2})


@pytest.fixture(scope="module")
def api(local):
    return ApiClient(local.cluster)


@pytest.fixture(scope="module")
def sites(api):
    return [api.enroll_site() for _ in range(4)]


def get_compute_pid(local):
    (pid,) = find_children(local.get_pid("node1"), "compute")
    return pid


def upload_all(api, sites):
    number = api.get_open_round()
    for index, site in enumerate(sites):
        assert api.put_upload(site, number, 1, create_upload_body(number + index / 9)).status == 201
    return number


def fetch_digest(api, site, after):
    response = api.get_blend(site, f"after={after}&wait=60", headers={"Accept": MSGPACK_MEDIA_TYPE})
    assert response.status == 200
    return compute_digest(response.body).hex()


def recompute_digests(api, number, sites):
    return api.call_admin("POST", f"/v1/admin/rounds/{number}/blend-digests", {"site_ids": sites})


def count_boards(pid):
    inodes = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if "memfd:blends-" in os.readlink(path):
                inodes.add(path.stat().st_ino)
    return len(inodes)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_waiting_sites_get_their_blends_from_the_next_process(
    local, api, sites, signal_number
):
    number, pid = upload_all(api, sites), get_compute_pid(local)
    restart_count = read_metric(api, RESTART_METRIC)
    polls = asyncio.gather(*(asyncio.to_thread(fetch_digest, api, s, number - 1) for s in sites))
    await asyncio.sleep(0.2)
    os.kill(pid, signal_number)
    api.close_round()
    assert dict(zip(sites, await polls, strict=True)) == recompute_digests(api, number, sites)
    assert (is_process_alive(pid), read_metric(api, RESTART_METRIC)) == (False, restart_count + 1)


async def test_a_computed_blend_is_served_while_the_process_is_paused(local, api, sites):
    number, pid = upload_all(api, sites), get_compute_pid(local)
    api.close_round()
    expected = [fetch_digest(api, site, number - 1) for site in sites]
    os.kill(pid, signal.SIGSTOP)
    assert [fetch_digest(api, site, number - 1) for site in sites] == expected
    assert get_compute_pid(local) == pid
    os.kill(pid, signal.SIGCONT)


async def test_every_process_releases_the_boards_of_earlier_rounds(local, api, sites):
    for _ in range(5):
        number = upload_all(api, sites)
        api.close_round()
        fetch_digest(api, sites[0], number - 1)
    pids = get_compute_pid(local), *find_children(local.get_pid("node1"), "frontend")
    await wait_until(lambda: list(map(count_boards, pids)) == [1, 1, 1])


async def test_blends_computed_before_a_scheduled_close_equal_a_recomputation(local, api, sites):
    api.call_admin("PATCH", "/v1/admin/settings", {"round_interval_seconds": 3})
    api.close_round()
    number = upload_all(api, sites)
    api.change_sites(sites[:1], "exclude")
    digests = {site: fetch_digest(api, site, number - 1) for site in sites}
    pattern = rf"blends of round {number} .* starting ([0-9.]+) s early"
    await wait_until(lambda: re.search(pattern, local.get_log_path("node1").read_text()))
    assert float(re.search(pattern, local.get_log_path("node1").read_text())[1]) > 0
    # A new process computes the round from its closed record.
    os.kill(pid := get_compute_pid(local), signal.SIGKILL)
    await wait_until(lambda: not is_process_alive(pid))
    await wait_until(lambda: api.send_request("GET", "/readyz").status == 200)
    assert digests == recompute_digests(api, number, sites)


async def test_the_process_ends_with_the_state_process(local):
    os.kill(pid := get_compute_pid(local), signal.SIGSTOP)
    os.kill(local.get_pid("node1"), signal.SIGKILL)
    await wait_until(lambda: not is_process_alive(pid))
