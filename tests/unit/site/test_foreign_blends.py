"""A site counts only with samples and blends of its own features, room type and hardware."""

import asyncio
import contextlib
import errno
import os

import numpy as np
import pytest

from protoblend import SiteModel, StateError, create_encoder
from protoblend.aggregation import PreparedRound
from protoblend.protocol.blends import Blend
from tests.support.agent_rows import draw_features
from tests.support.mock_cluster import SITE_ID
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.commit_log.test_withdrawals import change_site, close_round, create_fleet

LABELS = np.repeat(np.arange(8), 12)
FEATURES = 10 + draw_features(LABELS, 0, feature_count=8)
NAMES = list("abcdefgh")
BUS_TAGS, HOTEL_TAGS = {"room_type": "bus"}, {"room_type": "hotel_room"}


@pytest.fixture
def labelled_buses(cluster):
    """A bus gets the class means of `FEATURES`, in the first space. Any other site gets none."""

    def build_blend(round_number):
        upload = cluster.uploads[max(key for key in cluster.uploads if key[0] == round_number)]
        has_peers = upload.tags["room_type"] == "bus" and upload.space == create_encoder(8).space
        means = FEATURES.reshape(8, 12, 8).mean(axis=1)[: 8 * has_peers]
        classes, support = tuple(range(len(means))), (100.0,) * len(means)
        return Blend(
            SITE_ID, round_number, upload.space, "0", classes, means.tobytes(), support, "1"
        )

    cluster.build_blend = build_blend


async def run_round(cluster, site):
    await asyncio.to_thread(site.send_upload)
    cluster.close_round()
    return await asyncio.to_thread(site.fetch_blend)


async def test_renamed_feature_does_not_move_the_columns_of_saved_samples(create_site):
    with create_site(feature_names=NAMES) as site:
        site.add_samples(FEATURES, LABELS)
        assert np.array_equal(site.predict(FEATURES), LABELS)
    # The program sorts its columns, and `a` is now called `z`.
    with contextlib.suppress(StateError), create_site(feature_names=[*NAMES[1:], "z"]) as site:
        mae = np.abs(site.predict(np.roll(FEATURES, -1, axis=1)) - LABELS).mean()
        with check_promise():
            assert mae < 0.1


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="column_order_without_names: a site without names is assumed to have the first site's "
    "column order",
)
@pytest.mark.usefixtures("labelled_buses")
async def test_site_without_names_counts_with_no_blend_of_another_column_order(
    cluster, create_site, tmp_path
):
    first = create_site(feature_names=NAMES, tags=BUS_TAGS, state_directory=tmp_path / "first")
    await asyncio.to_thread(first.send_upload)
    cluster.close_round()

    async def compute_mae(name, **options):
        site = create_site(tags=BUS_TAGS, state_directory=tmp_path / name, **options)
        site.add_unlabelled_rows(10 + draw_features(np.tile(LABELS, 4), 1, 8)[:, ::-1])
        await run_round(cluster, site)
        return np.abs(site.predict(FEATURES[:, ::-1]) - LABELS).mean() if site.can_predict else 0

    assert await compute_mae("named", feature_names=NAMES[::-1]) < 0.3
    mae = await compute_mae("nameless")
    with check_promise():
        assert mae < 0.3


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="new_device_keeps_old_blend: a new state directory adopts the blend of the site id's "
    "previous tags",
)
@pytest.mark.usefixtures("labelled_buses")
async def test_new_state_directory_does_not_keep_the_blend_of_the_previous_room(
    cluster, create_site, tmp_path
):
    assert (
        await run_round(cluster, create_site(tags=BUS_TAGS, state_directory=tmp_path / "old"))
    ).classes
    site = create_site(tags=HOTEL_TAGS, state_directory=tmp_path / "new")
    await asyncio.to_thread(site.fetch_blend)
    for _ in range(2):
        assert not (await run_round(cluster, site)).classes
    with check_promise():
        assert not site.can_predict


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="retagged_site_keeps_old_blend: a restart applies a deferred blend under the tags of "
    "the latest upload",
)
@pytest.mark.usefixtures("labelled_buses")
async def test_corrected_tags_drop_a_deferred_blend_across_a_restart(cluster, create_site):
    with create_site(tags=BUS_TAGS) as site:
        for _ in range(2):
            assert (await run_round(cluster, site)).classes
    with create_site(tags=HOTEL_TAGS) as site:
        await asyncio.to_thread(site.send_upload)
    with create_site(tags=HOTEL_TAGS) as site:
        for _ in range(2):
            assert not (await run_round(cluster, site)).classes
        with check_promise():
            assert not site.can_predict


async def test_last_blend_is_no_older_after_a_restart_with_a_full_disk(
    cluster, create_site, monkeypatch
):
    def raise_full_disk(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch, create_site() as site:
        await run_round(cluster, site)
        patch.setattr("protoblend.site.state.record_log.RecordLog.save", raise_full_disk)
        with contextlib.suppress(StateError):
            await run_round(cluster, site)
        seen_round = site.last_blend.round
    restarted_round = create_site().last_blend.round
    with check_promise():
        assert restarted_round >= seen_round


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="unrelated_rotation_drops_blend: any site's withdrawal makes every site drop its "
    "retained blend",
)
def test_rotation_of_an_unrelated_token_does_not_stop_a_site_whose_peers_are_offline():
    def can_predict_after(action):
        """The state's sites `s` and `t` are never peers of these buses."""
        state, encoder, uploads = create_fleet(), create_encoder(8), {}
        for name in ("bus-0", "bus-1"):
            peer = SiteModel(encoder)
            peer.add_samples(10 + draw_features(LABELS, len(uploads), 8), LABELS)
            uploads[name] = peer.build_upload(BUS_TAGS)
        model = SiteModel(encoder)
        for number, peer_uploads in enumerate([uploads, {}], 1):
            close_round(state, "st")
            all_uploads = peer_uploads | {"new": model.build_upload(BUS_TAGS)}
            prepared = PreparedRound(state.unsealed_rounds[number].record, all_uploads, "")
            model.apply_blend(prepared.compute_blends(["new"])[0])
            if action and number == 1:
                change_site(state, action)
        return model.can_predict

    assert can_predict_after(None)
    can_predict = can_predict_after("rotate")
    with check_promise():
        assert can_predict
