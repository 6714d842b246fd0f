import asyncio
import errno
import os
import shutil
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from protoblend import ClusterUnavailableError, StateError, create_encoder
from protoblend.protocol.blends import request_compact_blend
from protoblend.protocol.deltas import DELTA_UPLOADS_HEADER
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.site_settings import SiteConfiguration, SiteSettings
from protoblend.protocol.uploads import MODE_TAG
from protoblend.site import rounds
from protoblend.site.client import connections, polling, schedule
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features
from tests.support.cluster import wait_until
from tests.support.mock_cluster import (
    answer_with,
    build_message_response,
    build_problem_response,
    delay_responses,
    lose_upload_response,
)
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import FEATURE_COUNT, ToySite, create_blend

LABELS = np.repeat([0, 1, 2, 3], [9, 6, 4, 2])
FEATURES = np.float32(LABELS[:, None] + np.random.default_rng(0).normal(0, 0.05, (len(LABELS), 8)))


def load_saved_model(directory):
    """Read a copy, because the site holds the directory's lock."""
    with SiteStore(shutil.copytree(directory, directory / "copy")) as store:
        return store.model


def fail_sync(descriptor):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def get_latest_upload(cluster):
    return cluster.uploads[max(cluster.uploads)]


async def test_site_counts_offline_and_after_a_restart(cluster, create_site):
    await cluster.__aexit__()
    with create_site() as site:
        with pytest.raises(ValueError, match="neither a labelled sample nor a blend"):
            site.predict(FEATURES)
        site.add_samples(FEATURES, LABELS)
        with pytest.raises(ClusterUnavailableError):
            site.run_round(timeout_seconds=0.2)
    assert create_site().predict(FEATURES).tolist() == LABELS.tolist()


async def test_site_adapts_to_the_rows_that_it_counts(create_site, tmp_path):
    toy = ToySite()
    encoder, samples = create_encoder(FEATURE_COUNT), toy.draw(150)
    sites = [create_site(encoder=encoder, state_directory=tmp_path / name) for name in "abc"]
    for site in sites:
        site.add_samples(*samples)
    toy.means += 3 * toy.rng.normal(size=FEATURE_COUNT) + toy.means[11] - toy.means[9]
    rows, labels = toy.draw(150)
    stale_mae = np.abs(load_saved_model(tmp_path / "a").predict(rows) - labels).mean()
    assert np.abs(sites[0].predict(rows) - labels).mean() < 0.7 * stale_mae
    single_counts = [sites[1].predict(row[None])[0] for row in rows]
    assert sites[2].predict_in_order(rows).tolist() == single_counts


async def test_no_raw_sample_reaches_the_wire(cluster, create_site):
    site = create_site()
    for features, label in zip(FEATURES, LABELS, strict=True):
        site.add_samples([features], [label])
        await asyncio.to_thread(site.send_upload)
    wire_bytes = b"".join(cluster.bodies)
    latest_upload = cluster.uploads[max(cluster.uploads)]
    assert latest_upload.prototypes in wire_bytes
    assert latest_upload.classes == (0, 1, 2)
    for sample in np.float32(np.concatenate([FEATURES, site.encoder.encode(FEATURES)])):
        assert sample[:2].tobytes() not in wire_bytes


async def test_model_is_saved_before_its_upload_is_sent(cluster, create_site, tmp_path):
    site = create_site()
    site.add_samples(FEATURES, LABELS, save=False)
    cluster.set_fault(lose_upload_response)
    with pytest.raises(ClusterUnavailableError):
        await asyncio.to_thread(site.send_upload, 1)
    saved_upload = load_saved_model(tmp_path).build_upload()
    del cluster.uploads[1, 1].tags["protoblend.agent"]
    assert request_compact_blend(saved_upload, None) == cluster.uploads[1, 1]


async def test_round_after_a_restart_first_fetches_the_missed_blend(cluster, create_site):
    with create_site() as site:
        site.add_samples(FEATURES, LABELS)
        await asyncio.to_thread(site.send_upload)
    cluster.close_round()
    site = create_site()
    site.start()
    await wait_until(lambda: (2, 1) in cluster.uploads)
    assert site.last_blend == cluster.build_blend(1)


async def test_background_rounds_outlast_a_refusal(cluster, create_site, monkeypatch, caplog):
    monkeypatch.setattr(rounds, "ERROR_DELAY_SECONDS", 0.05)
    cluster.set_fault(answer_with(lambda: build_problem_response(ErrorCode.UNAUTHORIZED)))
    site = create_site(mode="shadow", tags={"room_type": "bus"})
    site.start()
    await wait_until(lambda: "401 unauthorized" in caplog.text)
    cluster.set_fault(None)
    await wait_until(lambda: (1, 1) in cluster.uploads)
    cluster.close_round()
    cluster.close_time = 0
    await wait_until(lambda: (2, 1) in cluster.uploads)
    assert site.last_blend.round == 1
    assert cluster.uploads[2, 1].tags.items() >= {("room_type", "bus"), (MODE_TAG, "shadow")}


async def test_background_upload_has_the_settings_that_changed_during_its_delay(
    cluster, create_site, monkeypatch
):
    settings = SiteSettings()

    async def add_configuration(request, handler):
        response = await handler(request)
        if request.path != "/v1/rounds/current":
            return response
        current = msgspec.msgpack.decode(response.body, type=CurrentRound)
        current = msgspec.structs.replace(current, configuration=SiteConfiguration(settings))
        return build_message_response(current)

    def draw_delay(_, max_seconds):
        """The longer delay is that before the upload."""
        nonlocal settings
        if max_seconds <= 1:
            return 0
        settings = SiteSettings(room_type="tram")
        return 1.01

    monkeypatch.setattr(rounds, "random", SimpleNamespace(uniform=draw_delay))
    cluster.set_fault(add_configuration)
    create_site(tags={"room_type": "bus"}).start()
    await wait_until(lambda: (1, 1) in cluster.uploads)
    cluster.close_round()
    await wait_until(lambda: (2, 1) in cluster.uploads)
    assert [cluster.uploads[number, 1].tags["room_type"] for number in (1, 2)] == ["bus", "tram"]


@pytest.mark.parametrize("is_closed", [False, True])
async def test_site_notices_an_early_close_before_its_upload_time(
    cluster, create_site, monkeypatch, is_closed
):
    delays = []

    def draw_delay(_, max_seconds):
        delays.append(max_seconds if max_seconds > 300 else 0)
        return delays[-1]

    monkeypatch.setattr(rounds, "random", SimpleNamespace(uniform=draw_delay))
    monkeypatch.setattr(rounds, "_CHECK_INTERVAL_SECONDS", 0.05, raising=False)
    create_site().start()
    await wait_until(lambda: (1, 1) in cluster.uploads)
    cluster.close_round()
    cluster.close_time += 3000
    await wait_until(lambda: any(delays))
    if is_closed:
        cluster.close_round()
    else:
        cluster.close_time = 0
    await wait_until(lambda: (2 + is_closed, 1) in cluster.uploads)


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="early_close_is_noticed_late")
async def test_site_notices_an_early_close_of_a_default_round(cluster, create_site, monkeypatch):
    delays = []

    def draw_delay(_, max_seconds):
        delays.append(max_seconds if max_seconds > 100 and (1, 1) in cluster.uploads else 0)
        return delays[-1]

    monkeypatch.setattr(rounds, "random", SimpleNamespace(uniform=draw_delay))
    monkeypatch.setattr(rounds, "_CHECK_INTERVAL_SECONDS", 0.05)
    create_site().start()
    await wait_until(lambda: (1, 1) in cluster.uploads)
    cluster.close_round()
    await wait_until(lambda: any(delays))
    cluster.close_round()
    with check_promise():
        await wait_until(lambda: (3, 1) in cluster.uploads, 1)


async def test_starting_agent_needs_one_connection_and_repeats_no_request(cluster, create_site):
    cluster.set_fault(delay_responses(0.05))
    site = create_site()
    await asyncio.to_thread(site.fetch_blend)
    site.start()
    await wait_until(lambda: cluster.uploads)
    (node,) = (node for node in cluster.nodes if node.count_requests("PUT", "/uploads/"))
    paths = [path.rpartition("/")[2] for _, path in node.requests]
    assert paths[:4] == ["blend", "current", "space-definition", "1"]


async def test_site_of_a_large_fleet_reads_the_open_round_once_for_each_upload(
    cluster, create_site, monkeypatch
):
    monkeypatch.setattr(
        rounds, "random", SimpleNamespace(uniform=lambda _, limit: min(limit, 1.01))
    )
    monkeypatch.setattr(connections.ConnectionOpener, "start_opening", lambda self: None)
    monkeypatch.setattr(schedule.RoundSchedule, "get_request_window", lambda self: (0, 300))
    create_site().start()
    await wait_until(lambda: (1, 1) in cluster.uploads)
    request_count = cluster.count_requests("GET", "/current")
    cluster.close_round()
    await wait_until(lambda: (2, 1) in cluster.uploads)
    assert cluster.count_requests("GET", "/current") == request_count + 1


async def test_late_blend_causes_no_request_beside_its_poll(cluster, create_site, monkeypatch):
    """The site uploads 0.5 s before the close of a round of 600 s."""
    monkeypatch.setattr(polling, "MIN_HEDGE_DELAY_SECONDS", 30)
    monkeypatch.setattr(polling, "MAX_WATCH_DELAY_SECONDS", 30)
    cluster.close_round()
    cluster._previous_close_time -= 600
    cluster.schedule_close(0.5)
    cluster.set_fault(delay_responses(2, "/blend"))
    site = create_site()
    await asyncio.to_thread(site.fetch_blend)
    site.start()
    await wait_until(lambda: cluster.round == 3)
    request_count = cluster.count_requests("GET", "/current")
    await asyncio.sleep(1.5)
    assert cluster.count_requests("GET", "/current") == request_count


async def test_site_reports_the_samples_that_it_does_not_use(create_site, caplog):
    features, labels = ToySite().draw(60)
    site = create_site(encoder=create_encoder(FEATURE_COUNT))
    site.add_samples(features[1:], labels[1:])
    site.predict(features)
    assert "samples are not used" not in caplog.text
    site.add_samples(features[:1] + 1e9, labels[:1], ids=[1])
    site.add_samples(*ToySite().draw(20))
    site.predict(features)
    assert "samples are not used" in caplog.text


async def test_unlabelled_site_names_shadow_mode_as_the_cause_of_no_count(create_site, caplog):
    toy = ToySite()
    site = create_site(encoder=create_encoder(FEATURE_COUNT), mode="shadow")
    with site._state.lock_model() as model:
        model.apply_blend(create_blend(model.encoder, toy.means))
    with pytest.raises(ValueError, match="has a blend but no label"):
        site.predict(toy.draw(4)[0])
    assert "in shadow mode" in caplog.text


async def test_new_encoder_keeps_the_samples(cluster, create_site):
    with create_site() as site:
        site.add_samples(FEATURES, LABELS)
    encoder = create_encoder(8, dimension=16, seed=1)
    await asyncio.to_thread(create_site(encoder=encoder).send_upload)
    upload = cluster.uploads[1, 1]
    assert (upload.space, upload.classes) == (encoder.space, (0, 1, 2))


async def test_state_directory_has_one_user(create_site):
    create_site()
    with pytest.raises(StateError, match="in use by another site"):
        create_site()


async def test_refused_encoder_releases_the_directory(create_site):
    with create_site() as site:
        site.add_samples(FEATURES, LABELS)
    with pytest.raises(StateError, match="feature_count 9"):
        create_site(encoder=create_encoder(9))
    assert create_site().can_predict


@pytest.mark.parametrize("is_background", [False, True])
async def test_blend_that_cannot_be_fetched_stops_no_upload(
    cluster, create_site, monkeypatch, is_background
):
    async def refuse_blends(request, handler):
        is_blend = request.path.endswith("/blend")
        return build_problem_response(ErrorCode.UNAVAILABLE) if is_blend else await handler(request)

    monkeypatch.setattr(rounds, "MISSED_BLEND_TIMEOUT_SECONDS", 0.1)
    cluster.set_fault(refuse_blends)
    site = create_site()
    if is_background:
        cluster.close_time = 0
        site.start()
        for round_number in (1, 2, 3):
            await wait_until(lambda key=(round_number, 1): key in cluster.uploads)
            cluster.round += 1
    else:
        task = asyncio.create_task(asyncio.to_thread(site.run_round))
        await wait_until(lambda: cluster.uploads)
        cluster.set_fault(None)
        cluster.close_round()
        assert (await task).blend.round == 1


async def test_repeated_samples_change_no_upload(cluster, create_site):
    features, labels = draw_features([2, 2, 2, 2, 7], seed=0, feature_count=8), [2, 2, 2, 2, 7]
    for times in (None, None, np.arange(5), None):
        with create_site() as site:
            site.add_samples(features, labels, times)
            await asyncio.to_thread(site.send_upload)
    assert len(cluster.uploads) == 1
    assert cluster.uploads[1, 1].sample_counts == (3,)


async def test_full_disk_stops_neither_counts_nor_rounds(cluster, create_site, monkeypatch):
    site = create_site()
    site.add_samples(FEATURES[:15], LABELS[:15])
    await asyncio.to_thread(site.send_upload)
    cluster.close_round()
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_sync)
        with pytest.raises(StateError, match="No space left"):
            site.add_samples(FEATURES[15:], LABELS[15:])
        assert site.predict(FEATURES).tolist() == LABELS.tolist()
        await asyncio.to_thread(site.send_upload)
        assert cluster.uploads[2, 1].prototypes == cluster.uploads[1, 1].prototypes
        assert (await asyncio.to_thread(site.fetch_blend)).round == 1
    await asyncio.to_thread(site.send_upload)
    assert get_latest_upload(cluster).classes == (0, 1, 2)
    site.close()
    assert create_site().add_samples(FEATURES, LABELS) == 0


async def test_labelled_row_appends_a_few_kilobytes(create_site, tmp_path):
    labels = np.arange(2100) % 21
    features = draw_features(labels, seed=0, feature_count=256)
    site = create_site(encoder=create_encoder(256))
    site.add_samples(features[:-1], labels[:-1])
    contents = {path: path.read_bytes() for path in tmp_path.glob("*.log")}
    site.add_samples(features[-1:], labels[-1:])
    for path, content in contents.items():
        assert path.read_bytes().startswith(content)
        assert 1024 < path.stat().st_size - len(content) < 10_000


async def test_round_writes_little_more_than_its_blend_and_a_crash_keeps_it(
    cluster, create_site, tmp_path
):
    site = create_site(encoder=create_encoder(256))
    site.add_samples(draw_features(LABELS, seed=0, feature_count=256), LABELS)
    sizes = []
    for seed in range(1, 4):
        site.estimate_counts(draw_features(np.arange(200) // 20 % 3, seed, feature_count=256))
        await asyncio.to_thread(site.send_upload)
        cluster.close_round()
        blend = await asyncio.to_thread(site.fetch_blend)
        sizes.append((tmp_path / "state-a.log").stat().st_size)
    assert 0 < sizes[-1] - sizes[-2] - len(blend.prototypes) < 8000
    with SiteStore(shutil.copytree(tmp_path, tmp_path / "crashed")) as store:
        assert store.blend == blend


async def test_crash_after_an_empty_blend_keeps_the_previous_one(cluster, create_site, tmp_path):
    peer, site = (create_site(state_directory=tmp_path / name) for name in "ab")
    peer.add_samples(FEATURES, LABELS)
    # The mock answers the round's last upload, which is the peer's.
    await asyncio.to_thread(site.send_upload)
    for sender in peer, site:
        await asyncio.to_thread(sender.send_upload)
        cluster.close_round()
        blend = await asyncio.to_thread(site.fetch_blend)
    assert blend.classes == ()
    assert load_saved_model(tmp_path / "b").can_predict


async def test_unchanged_prototypes_are_sent_as_a_delta(cluster, create_site):
    cluster.extra_round_headers = {DELTA_UPLOADS_HEADER: "1"}
    site = create_site(encoder=create_encoder(256))
    site.add_samples(draw_features(LABELS, seed=0, feature_count=256), LABELS)
    for _ in range(2):
        await asyncio.to_thread(site.send_upload)
        cluster.close_round()
    assert cluster.uploads[2, 1] == cluster.uploads[1, 1]
    assert len(cluster.bodies[-1]) < 200
    cluster.uploads.clear()
    await asyncio.to_thread(site.send_upload)
    assert len(cluster.bodies[-1]) > len(cluster.uploads[3, 1].prototypes) == 3 * 1024


async def test_second_device_with_the_id_tells_its_user_and_the_operator(
    cluster, create_site, tmp_path, caplog
):
    first, second = (create_site(state_directory=tmp_path / name) for name in "ab")
    first.add_samples(FEATURES, LABELS)
    for site in (first, second):
        await asyncio.to_thread(site.send_upload)
    assert "another device has uploaded with this site id" in caplog.text
    assert get_latest_upload(cluster).tags[MODE_TAG] == "duplicate"
    cluster.close_round()
    await asyncio.to_thread(second.send_upload)
    assert get_latest_upload(cluster).tags[MODE_TAG] == "sharing"


async def test_capacity_limits_counts_and_intervals(create_site):
    site = create_site(capacity=2)
    site.add_samples(FEATURES, LABELS)
    low, high = site.predict_interval(FEATURES)
    counts = site.predict(FEATURES)
    assert counts.tolist() == np.minimum(LABELS, 2).tolist()
    assert ((low <= counts) & (counts <= high) & (high <= 2)).all()


async def test_dead_sensor_gets_no_count_and_one_warning(create_site, caplog):
    site = create_site()
    features = FEATURES + np.arange(20, 28)
    site.add_samples(features, LABELS)
    for _ in range(2):
        assert site.predict(np.zeros((3, 8))).tolist() == 3 * [None]
    assert caplog.text.count("stuck or dead") == 1
    assert site.predict(features[-1:]).tolist() == [3]


async def test_invalid_tags_are_refused_at_once(create_site):
    with pytest.raises(ValueError, match="the limit is 128"):
        create_site(tags={"room_type": "x" * 129})
