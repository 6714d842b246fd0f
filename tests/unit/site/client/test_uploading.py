import asyncio
import time

import msgspec
import pytest
from aiohttp import web

from protoblend import (
    Acknowledged,
    AuthenticationError,
    ClusterUnavailableError,
    Discarded,
    Receipt,
    RequestRefusedError,
)
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import HIGHEST_SEQUENCE_HEADER
from protoblend.protocol.uploads import compute_upload_digest
from protoblend.site.client import timing
from protoblend.site.client.state_file import StateFile
from tests.support.cluster import wait_until
from tests.support.mock_cluster import (
    SITE_ID,
    TOKEN,
    answer_with,
    build_message_response,
    build_problem_response,
    lose_upload_request,
    lose_upload_response,
    never_answer,
)


async def interrupt_upload(cluster, client, upload, fault):
    """Leave `upload` with an unknown outcome."""
    cluster.set_fault(fault)
    with pytest.raises(ClusterUnavailableError):
        await client.send_upload(upload, timeout_seconds=0.5)
    await client.close()
    cluster.set_fault(None)


async def test_each_new_content_gets_the_next_sequence(cluster, client, uploads):
    receipts = [await client.send_upload(upload) for upload in (uploads[0], uploads[1], uploads[0])]
    assert [receipt.sequence for receipt in receipts] == [1, 2, 3]
    assert receipts[2] == Receipt(SITE_ID, 1, 3, compute_upload_digest(uploads[0]))
    assert cluster.nodes[0].count_requests("PUT") == 3


async def test_acknowledged_upload_is_not_sent_again_after_restart(cluster, create_client, uploads):
    receipt = await create_client().send_upload(uploads[0])
    assert await create_client().send_upload(uploads[0]) == receipt
    assert cluster.count_requests("PUT") == 1


@pytest.mark.parametrize("is_key_taken", [False, True])
async def test_receipt_of_a_replaced_cluster_is_not_reused(
    cluster, create_client, uploads, is_key_taken
):
    await create_client().send_upload(uploads[0])
    cluster.uploads = {(1, 1): uploads[1]} if is_key_taken else {}
    receipt = await create_client().send_upload(uploads[0])
    assert cluster.uploads.get((receipt.round, receipt.sequence)) == uploads[0]


async def test_outbox_is_on_disk_before_the_upload_arrives(cluster, client, create_client, uploads):
    outcomes = []

    async def restart_site(request, handler):
        cluster.set_fault(None)
        outcomes.append(await create_client().flush_outbox())
        return await handler(request)

    cluster.set_fault(restart_site)
    receipt = await client.send_upload(uploads[0])
    assert outcomes == [Acknowledged(receipt)]
    assert cluster.uploads == {(1, 1): uploads[0]}


async def test_lost_response_is_resolved_by_lookup(cluster, client, create_client, uploads):
    await interrupt_upload(cluster, client, uploads[0], lose_upload_response)
    cluster.close_round()
    put_count = cluster.count_requests("PUT")
    restarted = create_client()
    outcome = await restarted.flush_outbox()
    assert outcome == Acknowledged(Receipt(SITE_ID, 1, 1, compute_upload_digest(uploads[0])))
    assert cluster.count_requests("PUT") == put_count
    assert await restarted.flush_outbox() is None
    assert (await restarted.wait_for_blend()).round == 1


async def test_lost_request_is_resent_under_its_key(cluster, client, create_client, uploads):
    await interrupt_upload(cluster, client, uploads[0], lose_upload_request)
    assert (await create_client().send_upload(uploads[0])).sequence == 1


async def test_key_of_unknown_outcome_is_never_reused(cluster, client, create_client, uploads):
    await interrupt_upload(cluster, client, uploads[0], lose_upload_request)
    assert (await create_client().send_upload(uploads[1])).sequence == 2


async def test_stale_upload_is_discarded(cluster, client, create_client, uploads):
    await interrupt_upload(cluster, client, uploads[0], lose_upload_request)
    cluster.close_round()
    assert await create_client().flush_outbox() == Discarded(1, 1, "round_closed")
    assert cluster.uploads == {}


async def test_offline_rounds_build_no_backlog(cluster, client, create_client, uploads):
    await interrupt_upload(cluster, client, uploads[0], lose_upload_request)
    put_count = cluster.count_requests("PUT")
    cluster.round += 48
    await create_client().send_upload(uploads[1])
    assert cluster.uploads == {(49, 1): uploads[1]}
    assert cluster.count_requests("PUT") == put_count + 1


async def test_round_closed_sends_current_prototypes_to_the_open_round(cluster, client, uploads):
    cluster.close_round()
    receipt = await client.send_upload(iter(uploads).__next__)
    assert (receipt.round, receipt.sequence) == (2, 1)
    assert cluster.uploads == {(2, 1): uploads[1]}


async def test_missed_rounds_cause_no_backoff(cluster, client, uploads, monkeypatch):
    retry_counts = []
    monkeypatch.setattr(
        timing, "draw_backoff_seconds", lambda count, cap: retry_counts.append(count) or 0.0
    )

    def build_late_upload():
        if cluster.round < 6:
            cluster.close_round()
        return uploads[0]

    assert (await client.send_upload(build_late_upload)).round == 6
    assert retry_counts == []


@pytest.mark.parametrize("used_sequences", [(1, 2, 3), (3,)])
async def test_lost_outbox_continues_above_the_highest_sequence(
    cluster, client, uploads, used_sequences
):
    cluster.uploads = {(1, sequence): uploads[sequence] for sequence in used_sequences}
    assert (await client.send_upload(uploads[0])).sequence == 4
    assert cluster.uploads[1, 4] == uploads[0]


async def test_duplicate_below_the_highest_sequence_is_sent_again(cluster, client, uploads):
    cluster.uploads = {(1, 1): uploads[0], (1, 2): uploads[1]}
    assert (await client.send_upload(uploads[0])).sequence == 3


async def test_clones_each_get_a_true_receipt(cluster, create_client, uploads):
    clones = [create_client(state_path=None) for _ in range(3)]
    receipts = await asyncio.gather(*map(lambda c, upload: c.send_upload(upload), clones, uploads))
    assert [cluster.uploads[1, receipt.sequence] for receipt in receipts] == uploads[:3]


async def test_lookup_detects_that_a_clone_took_the_key(cluster, client, create_client, uploads):
    await interrupt_upload(cluster, client, uploads[0], lose_upload_request)
    cluster.uploads[1, 1] = uploads[1]
    assert await create_client().flush_outbox() == Discarded(1, 1, "sequence_conflict")


@pytest.mark.parametrize(
    "build_response",
    [
        lambda digest: web.Response(text="<html>Log in</html>", content_type="text/html"),
        lambda digest: web.Response(status=403, text="<html>Pay first</html>"),
        lambda digest: web.Response(status=410, text="Gone"),
        lambda digest: web.Response(status=204),
        lambda digest: build_message_response(Receipt(SITE_ID, 1, 1, "0" * 64), 201),
        lambda digest: build_message_response(Receipt(SITE_ID, 2, 1, digest), 201),
        lambda digest: build_message_response(Receipt(SITE_ID, 1, 2, digest), 201),
        lambda digest: build_message_response(Receipt("bus-18", 1, 1, digest), 201),
    ],
    ids=["portal", "portal-403", "proxy-410", "empty", "digest", "round", "sequence", "site"],
)
async def test_only_a_matching_receipt_acknowledges(cluster, client, uploads, build_response):
    fault = answer_with(lambda: build_response(compute_upload_digest(uploads[0])))
    await interrupt_upload(cluster, client, uploads[0], fault)
    assert client.last_receipt is None
    assert isinstance(await client.flush_outbox(), Acknowledged)


async def test_wall_clock_in_1970_changes_nothing(cluster, create_client, uploads, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 5.0)
    cluster.round = 2**41
    cluster.schedule_close(1)
    receipt, blend = await create_client().run_round(uploads[0])
    assert receipt.round == blend.round == 2**41


async def test_refused_upload_does_not_block_the_outbox(cluster, client, uploads):
    cluster.set_fault(answer_with(lambda: build_problem_response(ErrorCode.INVALID_UPLOAD)))
    with pytest.raises(RequestRefusedError, match="422 invalid_upload: mock") as caught:
        await client.send_upload(uploads[0])
    assert caught.value.code == "invalid_upload"
    assert await client.flush_outbox() is None


async def test_upload_survives_a_token_rotation(cluster, client, create_client, uploads):
    cluster.set_fault(answer_with(lambda: build_problem_response(ErrorCode.UNAUTHORIZED)))
    with pytest.raises(AuthenticationError):
        await client.send_upload(uploads[0])
    cluster.set_fault(None)
    assert isinstance(await create_client().flush_outbox(), Acknowledged)


async def test_unchanged_upload_follows_an_early_close(cluster, client, uploads):
    await client.send_upload(uploads[0])
    cluster.close_round()
    assert (await client.send_upload(uploads[0])).round == 2


async def test_replaced_upload_is_reported_and_sent_again(cluster, client, uploads, caplog):
    await client.send_upload(uploads[0])
    assert not caplog.text
    cluster.uploads[1, 2] = uploads[1]
    cluster.extra_round_headers = {HIGHEST_SEQUENCE_HEADER: "2"}
    assert (await client.send_upload(uploads[0])).sequence == 3
    assert caplog.text.count("another device has uploaded with this site id") == 1


async def test_token_function_is_called_for_every_request(create_client, uploads, tmp_path):
    path = tmp_path / "token"
    client = create_client(token=path.read_text)
    with pytest.raises(AuthenticationError, match="cannot read the token"):
        await client.send_upload(uploads[0])
    path.write_text("rotated")
    with pytest.raises(AuthenticationError, match="mock unauthorized"):
        await client.send_upload(uploads[0])
    path.write_text(TOKEN + "\n")
    assert (await client.send_upload(uploads[0])).sequence == 1


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_an_offline_upload_stays_in_the_outbox(cluster, create_client, uploads, is_replaced):
    # It does not know the open round.
    client = create_client()
    cluster.set_fault(never_answer)
    with pytest.raises(ClusterUnavailableError):
        await client.send_upload(uploads[0], timeout_seconds=0.2)
    cluster.set_fault(None)
    restarted = create_client()
    if is_replaced:
        await restarted.send_upload(uploads[1])
    assert isinstance(await restarted.flush_outbox(), Acknowledged) != is_replaced
    assert await restarted.flush_outbox() is None
    assert list(cluster.uploads.values()) == [uploads[is_replaced]]


async def test_an_offline_upload_survives_the_end_of_its_process(cluster, create_client, uploads):
    client = create_client()
    cluster.set_fault(never_answer)
    with pytest.raises(ClusterUnavailableError):
        await client.send_upload(uploads[0], timeout_seconds=0.2)
    request_count = cluster.count_requests("GET")
    await client.close()
    task = asyncio.create_task((client := create_client()).send_upload(uploads[1]))
    await wait_until(lambda: cluster.count_requests("GET") > request_count + 1)
    task.cancel()
    await client.close()
    cluster.set_fault(None)
    assert isinstance(await create_client().flush_outbox(), Acknowledged)
    assert list(cluster.uploads.values()) == [uploads[1]]


async def test_a_timeout_is_raised_only_once_the_upload_is_saved(
    cluster, create_client, uploads, monkeypatch
):
    saved_uploads = []

    def write_slowly(_, outbox):
        time.sleep(0.3)
        saved_uploads.append(outbox.queued)

    client = create_client()
    monkeypatch.setattr(StateFile, "write_outbox", write_slowly)
    cluster.set_fault(never_answer)
    with pytest.raises(ClusterUnavailableError):
        await client.send_upload(uploads[0], timeout_seconds=0.01)
    assert saved_uploads == [uploads[0]]


async def test_an_upload_to_a_known_round_is_saved_once_before_its_receipt(
    client, uploads, monkeypatch
):
    outboxes = []
    monkeypatch.setattr(StateFile, "write_outbox", lambda _, outbox: outboxes.append(outbox))
    await client.send_upload(uploads[0])
    assert [(item.queued, item.pending) for item in outboxes] == [(None, uploads[0]), (None, None)]


async def test_a_value_of_another_type_leaves_the_outbox_unchanged(cluster, create_client, uploads):
    client = create_client()
    cluster.set_fault(never_answer)
    with pytest.raises(ClusterUnavailableError):
        await client.send_upload(uploads[0], timeout_seconds=0.2)
    cluster.set_fault(None)
    for value in (None, {"space": "space"}, [[1.0]]):
        with pytest.raises(TypeError, match="upload must come from create_upload"):
            await client.send_upload(value)
    with pytest.raises(AttributeError):
        await client.send_upload(msgspec.structs.replace(uploads[1], tags={"floor": 1}))
    assert isinstance(await create_client().flush_outbox(), Acknowledged)
    assert list(cluster.uploads.values()) == [uploads[0]]


async def test_flush_does_not_send_a_queued_upload_after_a_newer_one(
    cluster, create_client, uploads
):
    client = create_client()
    cluster.set_fault(never_answer)
    with pytest.raises(ClusterUnavailableError):
        await client.send_upload(uploads[0], timeout_seconds=0.2)
    cluster.set_fault(None)
    _, outcome = await asyncio.gather(client.send_upload(uploads[1]), client.flush_outbox())
    assert outcome is None
    assert list(cluster.uploads.values()) == [uploads[1]]


async def test_an_earlier_call_keeps_a_newer_queued_upload(cluster, client, uploads):
    is_building, can_finish = asyncio.Event(), asyncio.Event()

    async def build_upload():
        is_building.set()
        await can_finish.wait()
        return uploads[0]

    task = asyncio.create_task(client.send_upload(build_upload))
    await is_building.wait()
    with pytest.raises(ClusterUnavailableError):
        await client.send_upload(uploads[1], timeout_seconds=0.2)
    can_finish.set()
    await task
    assert isinstance(await client.flush_outbox(), Acknowledged)
    assert list(cluster.uploads.values()) == [uploads[0], uploads[1]]
