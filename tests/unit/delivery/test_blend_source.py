"""One script for each race between a request for a blend, its owner and a close."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from protoblend.delivery import blend_source
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.blends import Blend
from protoblend.rounds.board import Board
from protoblend.rounds.job import RoundJob
from protoblend.storage.blend_cache import AsyncBlendCache, BlendCache
from tests.support.cluster import wait_until
from tests.support.scripted import Clock, Gate

OWNER = NodeAddress(name="owner", host="owner", port=1, peer_port=2)


def create_blend(round_number, site_id, origin):
    return Blend(site_id, round_number, origin, "", (), b"", ())


class Job(RoundJob):
    """Computes each requested blend at once."""

    def __init__(self, round_number):
        self.round, self.task = round_number, asyncio.Future()
        self.board = Board(round_number, np.array(["a", "absent", "b", "c", "present"], np.bytes_))
        self.is_finished = self._is_first_pass_over = asyncio.Event()
        self._listener, self._plan_signal, self._hold_count = Mock(), Mock(), 0

    def request_blends(self, site_ids):
        self.publish_blends([create_blend(self.round, site_id, "job") for site_id in site_ids])


class Node:
    """Stands in for everything around a `BlendSource`. A blend's space names its origin."""

    def __init__(self, directory):
        self.job, self.retired_jobs, self.computed_round = Job(1), [], 1
        self.state = SimpleNamespace(newest_closed_round=1, oldest_upload_round=1, latest_rounds={})
        self.owner = SimpleNamespace(address=OWNER, computed_round=1)
        self.serving_nodes = {"node": self, "owner": self.owner}
        self.owner_blends, self.sent_blends = {}, []
        cache = AsyncBlendCache(BlendCache(directory / "cache", str))
        self.owners = self
        self.source = blend_source.BlendSource("node", self, self, self, cache, self)

    def close_round(self):
        self.retired_jobs.append(self.job)
        if not self.job._hold_count:
            self.job.task.cancel()
        self.job = Job(self.job.round + 1)
        self.computed_round = self.state.newest_closed_round = self.job.round

    async def request_blend(self, round_number, site_id):
        """Ask as a front end does: for the round's board if that is open, or else by a lookup."""
        if (job := self.find_job(round_number)) is None or job.task.done():
            return await self.source.find_blend(blend_source.BlendKey(round_number, site_id))
        self.source.request_blends(round_number, [site_id])
        await wait_until(lambda: job.board.find_blend(site_id), interval_seconds=0.001)
        return job.board.find_blend(site_id)

    def compute_blend(self, site_id):
        self.job.request_blends([site_id])
        return self.job.board.find_blend(site_id)

    def get_live_job(self):
        return self.job

    def find_job(self, round_number):
        return next(
            (job for job in (*self.retired_jobs, self.job) if job.round == round_number), None
        )

    def get_owner_name(self, site_id):
        return "owner"

    def list_retired_jobs(self):
        return list(self.retired_jobs)

    def release_retired_job(self, job):
        self.retired_jobs.remove(job)

    def get_owners(self, site_id):
        return [self.owner]

    async def get_blend(self, round_number, site_id):
        return create_blend(round_number, site_id, "recomputer")

    async def call(self, address, method, request, response_type, timeout_seconds):
        if method == "cache-blends":
            return self.sent_blends.extend(request)
        return [self.owner_blends.get((key.round, key.site_id)) for key in request]


@pytest.fixture
async def node(tmp_path):
    return Node(tmp_path)


async def test_an_owner_is_asked_once_it_or_this_node_has_computed_its_sites(node):
    node.owner_blends = {(1, site): create_blend(1, site, "owner") for site in "ab"}
    assert (await node.request_blend(1, "a")).space == "owner"
    node.owner.computed_round = 0
    requests = [asyncio.create_task(node.request_blend(1, site_id)) for site_id in "bc"]
    assert not (await asyncio.wait(requests, timeout=0.05))[0]
    node.job.is_finished.set()
    assert [(await request).space for request in requests] == ["owner", "job"]


@pytest.mark.parametrize("timeout_seconds", [0, 60])
async def test_an_owner_waits_briefly_for_its_own_job(node, monkeypatch, timeout_seconds):
    monkeypatch.setattr(blend_source, "_LATE_OWNER_TIMEOUT_SECONDS", timeout_seconds)
    keys = [blend_source.BlendKey(1, site_id) for site_id in ("unknown", "a", "b")]
    call = asyncio.create_task(node.source.read_blends(keys))
    await asyncio.wait([call], timeout=0.05 if timeout_seconds else 60)
    blend = node.compute_blend("a")
    node.job.is_finished.set()
    expected = [None, blend if timeout_seconds else None, None]
    assert msgspec.msgpack.encode(await call) == msgspec.msgpack.encode(expected)


async def test_a_lookup_of_an_own_site_awaits_the_live_job(node):
    node.get_owner_name = lambda site_id: "node"
    keys = [blend_source.BlendKey(1, site_id) for site_id in "ab"]
    lookups = [asyncio.create_task(node.source.find_blend(key)) for key in keys]
    assert not (await asyncio.wait(lookups, timeout=0.05))[0]
    node.compute_blend("a")
    node.job.is_finished.set()
    assert [(await lookup).space for lookup in lookups] == ["job", "recomputer"]


async def test_a_job_that_ends_before_a_fetch_starts_gets_no_request(node):
    gate, job = Gate(node, "call"), node.job
    node.source.request_blends(1, ["a"])
    node.close_round()
    await gate.wait_until_reached()
    gate.open()
    await wait_until(lambda: not job._hold_count, interval_seconds=0.001)
    assert job.board.find_blend("a") is None


async def test_a_close_during_a_failed_fetch_does_not_change_the_round(node):
    gate = Gate(node, "call")
    request = asyncio.create_task(node.request_blend(1, "a"))
    await gate.wait_until_reached()
    node.close_round()
    gate.open()
    assert await request == create_blend(1, "a", "job")


async def test_the_previous_round_stays_in_memory_while_sites_ask_for_it(node, monkeypatch):
    monkeypatch.setattr(blend_source, "time", clock := Clock())
    absent_blend, _ = [node.compute_blend(site_id) for site_id in ("absent", "present")]
    node.close_round()
    node.state.latest_rounds = {"absent": 1, "present": 2}
    assert await node.request_blend(1, "absent") == absent_blend
    await node.source.cache_absent_site_blends()
    assert node.retired_jobs
    clock.seconds += 2
    await node.source.cache_absent_site_blends()
    assert (node.retired_jobs, node.sent_blends) == ([], [absent_blend])


async def test_blends_are_cached_although_two_rounds_close_before_that(node):
    absent_blend = node.compute_blend("absent")
    node.state.latest_rounds = {"absent": 1}
    node.close_round()
    node.close_round()
    await node.source.cache_absent_site_blends()
    assert (node.retired_jobs, node.sent_blends) == ([], [absent_blend])


async def test_a_node_that_cannot_compute_waits_only_for_the_owner(node):
    node.serving_nodes, node.owner.computed_round = {"owner": node.owner}, 0
    request = asyncio.create_task(node.request_blend(1, "a"))
    assert not (await asyncio.wait([request], timeout=0.05))[0]
    node.owner_blends, node.owner.computed_round = {(1, "a"): create_blend(1, "a", "owner")}, 1
    assert (await asyncio.wait_for(request, 10)).space == "owner"
