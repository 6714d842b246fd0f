import asyncio
import contextlib

import numpy as np
import pytest

from protoblend import ClusterUnavailableError, Site, SiteModel, StateError, create_encoder
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.uploads import MODE_TAG
from protoblend.site import site as site_module
from tests.support.cluster import wait_until
from tests.support.mock_cluster import (
    SITE_ID,
    TOKEN,
    answer_with,
    build_problem_response,
    lose_upload_response,
)
from tests.support.toy_site import FEATURE_COUNT, ToySite

LABELS = np.repeat([0, 1, 2, 3], [9, 6, 4, 2])
FEATURES = np.float32(LABELS[:, None] + np.random.default_rng(0).normal(0, 0.05, (len(LABELS), 8)))


@pytest.fixture
def create_site(cluster, tmp_path):
    with contextlib.ExitStack() as stack:

        def create(**overrides):
            options = {"encoder": create_encoder(8), "state_directory": tmp_path} | overrides
            site = Site(SITE_ID, TOKEN, cluster.urls, ca=cluster.ca_path, **options)
            return stack.enter_context(site)

        yield create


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
    stale_mae = np.abs(SiteModel.load(tmp_path / "a/model.npz").predict(rows) - labels).mean()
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
    assert SiteModel.load(tmp_path / "model.npz").build_upload() == cluster.uploads[1, 1]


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
    monkeypatch.setattr(site_module, "ERROR_DELAY_SECONDS", 0.05)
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


async def test_corrupt_model_is_refused_and_releases_the_directory(create_site, tmp_path):
    (tmp_path / "model.npz").write_text("corrupt")
    with pytest.raises(StateError, match=r"model\.npz"):
        create_site()
    (tmp_path / "model.npz").unlink()
    assert not create_site().can_predict


async def test_invalid_tags_are_refused_at_once(create_site):
    with pytest.raises(ValueError, match="the limit is 128"):
        create_site(tags={"room_type": "x" * 129})
