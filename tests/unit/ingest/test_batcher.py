"""One script for each race of the batcher. The test decides when each write and append ends."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from protoblend.control.state.commands import ChangeSites, CloseRound, CommitReceipts, NewReceipt
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.receipts import UploadOutcome
from protoblend.control.state.sites import SiteRecord
from protoblend.ingest import batcher
from protoblend.ingest.write_window import MIN_WINDOW_SIZE_BYTES
from protoblend.protocol.errors import ErrorCode, UnavailableError
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.voters import Membership
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc.messages import QueueFull
from protoblend.serving.ipc.payload_buffer import PayloadBuffer
from tests.support.scripted import Clock


class Script:
    """Stands in for the replicator and the follower, with the real state machine."""

    def __init__(self):
        self.state = create_initial_state(RoundSettings(), Membership(voters={}), 0.0, None)
        self.current_state = self.state
        # The outcome or the error code of each upload, by payload.
        self.results = {}
        # (payloads, future) and (command, future)
        self.writes, self.appends = asyncio.Queue(), asyncio.Queue()
        self.batch_interval_seconds = 0.0
        self.payloads, self.handles = PayloadBuffer(), {}
        self._batcher = batcher.UploadBatcher(self, self, lambda: 0)

    def add_upload(self, payload, site_id=None, round_number=1):
        def record_failure(call_id, failure):
            self.results[payload] = failure if failure == QueueFull() else failure.code

        call = SiteCall(SimpleNamespace(send_reply=record_failure), 0, site_id or payload.decode())
        self.state.sites[call.site_id] = SiteRecord(1)
        receipt = NewReceipt(call.site_id, 1, 1, compute_digest(payload), "space/1", 0)
        self.handles[payload] = self.payloads.add_payload(payload)
        self._batcher.add_upload(
            batcher.PendingUpload(
                round_number,
                receipt,
                self.handles[payload],
                None,
                call,
                lambda outcome: self.results.update({payload: outcome}),
            )
        )
        return call

    async def finish_write(self):
        payloads, future = await self.writes.get()
        future.set_result(None)
        return payloads

    async def finish_append(self):
        (await self.appends.get())[1].set_result(None)
        await run_ready_tasks()

    def close_round(self):
        self.state.apply(CloseRound(round=self.state.round, closed_at=1.0, is_scheduled=False))

    def require_quorum(self):
        pass

    async def write(self, key, records, membership, references):
        self.writes.put_nowait((list(records.values()), future := asyncio.Future()))
        return await future or {}

    async def submit(self, command):
        self.appends.put_nowait((command, future := asyncio.Future()))
        await future
        return self.state.apply(command)


async def run_ready_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


@pytest.fixture
async def script(monkeypatch):
    monkeypatch.setattr(batcher, "_SPACING_SECONDS_PER_BATCH", 0)
    return Script()


async def test_uploads_share_a_write_and_are_answered_only_after_the_append(script):
    script.add_upload(b"a")
    script.add_upload(b"b")
    payloads, write = await script.writes.get()
    await run_ready_tasks()
    assert (payloads, script.appends.empty()) == ([b"a", b"b"], True)
    write.set_result(None)
    await run_ready_tasks()
    assert script.results == {}
    await script.finish_append()
    assert script.results == dict.fromkeys([b"a", b"b"], UploadOutcome.CREATED)


async def test_a_failed_write_appends_nothing_and_blocks_no_later_batch(script):
    script.add_upload(b"a")
    (await script.writes.get())[1].set_exception(UnavailableError("no majority"))
    await run_ready_tasks()
    assert (script.results, script.appends.empty()) == ({b"a": ErrorCode.UNAVAILABLE}, True)
    script.add_upload(b"b")
    await script.finish_write()
    await script.finish_append()
    assert script.results[b"b"] is UploadOutcome.CREATED


async def test_a_close_between_the_write_and_the_append_refuses_the_batch(script):
    script.add_upload(b"a")
    await script.finish_write()
    script.close_round()
    await script.finish_append()
    assert script.results == {b"a": UploadOutcome.ROUND_CLOSED}


async def test_a_queued_upload_of_a_closed_round_is_not_written(script):
    script.add_upload(b"a")
    script.close_round()
    script.add_upload(b"b", round_number=2)
    assert await script.finish_write() == [b"b"]
    await script.finish_append()
    assert script.results == {b"a": UploadOutcome.ROUND_CLOSED, b"b": UploadOutcome.CREATED}


async def test_a_membership_change_between_the_write_and_the_append_repeats_both(script):
    script.add_upload(b"a")
    await script.finish_write()
    script.state.membership = msgspec.structs.replace(script.state.membership, epoch=1)
    await script.finish_append()
    assert script.results == {}
    assert await script.finish_write() == [b"a"]
    await script.finish_append()
    assert script.results == {b"a": UploadOutcome.CREATED}


async def test_of_two_contents_for_one_key_the_first_append_wins(script):
    script.add_upload(b"early", "site")
    _, early_write = await script.writes.get()
    script.add_upload(b"late", "site")
    await script.finish_write()
    await script.finish_append()
    early_write.set_result(None)
    await script.finish_append()
    assert script.results == {b"late": UploadOutcome.CREATED, b"early": UploadOutcome.CONFLICT}


async def test_uploads_wait_for_a_free_batch_and_are_dropped_if_their_client_has_gone(script):
    writes = []
    for index in range(batcher._MAX_BATCHES_IN_FLIGHT):
        script.add_upload(b"%d" % index)
        writes.append((await script.writes.get())[1])
    script.add_upload(b"kept")
    script.add_upload(b"abandoned").end()
    await run_ready_tasks()
    assert script.writes.empty()
    writes.pop().set_exception(UnavailableError("no majority"))
    assert await script.finish_write() == [b"kept"]
    await script.finish_append()
    for write in writes:
        write.set_exception(UnavailableError("no majority"))
    await run_ready_tasks()
    assert b"abandoned" not in script.results


async def test_a_revocation_is_committed_before_the_batch(script):
    script.add_upload(b"a")
    script.add_upload(b"b")
    await script.finish_write()
    script.state.apply(ChangeSites(action="revoke", site_ids=["a"]))
    await script.finish_append()
    assert script.results == {b"a": UploadOutcome.TOKEN_REVOKED, b"b": UploadOutcome.CREATED}


async def test_a_payload_whose_slot_was_reused_gets_no_receipt(script):
    """Its call is still pending, because the front end's cancellation is on its way."""
    script.add_upload(b"a")
    script.payloads.release_payload(script.handles[b"a"])
    script.add_upload(b"b")
    assert await script.finish_write() == [b"b"]
    await script.finish_append()
    assert script.results == {b"a": ErrorCode.UNAVAILABLE, b"b": UploadOutcome.CREATED}
    assert set(script.state.open_round.site_ids) == {"b"}


@pytest.mark.parametrize(("interval_seconds", "expected"), [(0.1, 85), (0.3, 255)])
async def test_pacing_delays_only_a_small_batch(script, monkeypatch, interval_seconds, expected):
    monkeypatch.setattr(batcher, "time", Clock())
    script.batch_interval_seconds = interval_seconds
    script.add_upload(b"first")
    await script.finish_write()
    await script.finish_append()
    for index in range(expected):
        assert script.writes.empty()
        script.add_upload(b"site-%d" % index)
        await run_ready_tasks()
    assert len(await script.finish_write()) == expected


async def test_a_batch_in_flight_delays_the_next_only_until_its_end(script, monkeypatch):
    monkeypatch.setattr(batcher, "_SPACING_SECONDS_PER_BATCH", 3600)
    script.add_upload(b"a")
    await script.finish_write()
    for payload in b"b", b"c":
        script.add_upload(payload)
        await run_ready_tasks()
    assert script.writes.empty()
    await script.finish_append()
    assert await asyncio.wait_for(script.finish_write(), 10) == [b"b", b"c"]


async def test_a_full_batch_waits_for_no_spacing(script, monkeypatch):
    monkeypatch.setattr(batcher, "_SPACING_SECONDS_PER_BATCH", 3600)
    script.add_upload(b"first")
    await script.finish_write()
    for index in range(512):
        assert script.writes.empty()
        script.add_upload(b"site-%d" % index)
        await run_ready_tasks()
    assert len(await asyncio.wait_for(script.finish_write(), 10)) == 512


async def test_a_burst_is_written_within_the_window_of_bytes(script):
    size_bytes = MIN_WINDOW_SIZE_BYTES // 8
    for index in range(100):
        script.add_upload(bytes([index]) * size_bytes, f"site-{index}")
    for _ in range(10):
        await run_ready_tasks()
    assert script.writes.qsize() == 4
    assert [len(await script.finish_write()) for _ in range(4)] == [2, 2, 2, 2]
    assert len((await asyncio.wait_for(script.writes.get(), 10))[0]) > 2


async def test_an_upload_that_another_node_commits_meanwhile_is_not_written(script):
    script.add_upload(b"a")
    script.add_upload(b"b")
    receipt = NewReceipt("a", 1, 1, compute_digest(b"a"), "space/1", 0)
    script.state.apply(CommitReceipts(round=1, epoch=0, new=[receipt], unchanged=[]))
    assert await script.finish_write() == [b"b"]
    await script.finish_append()
    assert script.results == {b"a": None, b"b": UploadOutcome.CREATED}


async def test_the_newest_uploads_are_refused_once_a_long_queue_has_lasted(script, monkeypatch):
    monkeypatch.setattr(batcher, "time", clock := Clock())
    payloads = [bytes([index]) * (MIN_WINDOW_SIZE_BYTES // 8) for index in range(100)]
    for index, payload in enumerate(payloads):
        assert script.results == {}
        clock.seconds += index == 99
        script.add_upload(payload, f"site-{index}")
        await run_ready_tasks()
    assert script.results == dict.fromkeys(payloads[7 + 16 :], QueueFull())


async def test_a_stall_of_the_log_refuses_no_upload(script, monkeypatch):
    monkeypatch.setattr(batcher, "time", clock := Clock())
    for index in range(200):
        clock.seconds += 0.02
        script.add_upload(bytes([index]) * (MIN_WINDOW_SIZE_BYTES // 8), f"site-{index}")
        await run_ready_tasks()
        if not script.writes.empty():
            await script.finish_write()
    assert script.results == {}


async def test_a_slow_link_is_no_overload_once_the_window_has_grown(script, monkeypatch):
    """Each write takes 0.8 s, at a rate of about five minimal windows in that time."""
    monkeypatch.setattr(batcher, "time", clock := Clock())
    payloads = [index.to_bytes(2) * (MIN_WINDOW_SIZE_BYTES // 16) for index in range(500)]
    writes_by_end_step = {}
    for step, payload in enumerate(payloads):
        clock.seconds += 0.02
        script.add_upload(payload, f"site-{step}")
        for future in writes_by_end_step.pop(step, ()):
            future.set_result(None)
        for _ in range(3):
            await run_ready_tasks()
        while not script.writes.empty():
            writes_by_end_step.setdefault(step + 40, []).append(script.writes.get_nowait()[1])
        while not script.appends.empty():
            await script.finish_append()
    assert {script.results.get(payload) for payload in payloads[200:400]} == {UploadOutcome.CREATED}
