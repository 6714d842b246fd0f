"""A site counts only with samples and blends of its own features, room type and hardware."""

import asyncio
import contextlib
import errno
import os

import numpy as np
import pytest

from protoblend import RequestRefusedError, SiteModel, StateError, create_encoder
from protoblend.aggregation import PreparedRound
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.rounds import RoundRecord
from protoblend.site.spaces import SpacePlan, plan_space
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features
from tests.support.mock_cluster import SITE_ID, build_problem_response, is_upload
from tests.support.offline_clusters import OfflineMachine
from tests.support.toy_site import create_blend
from tests.unit.control.state.test_withdrawals import change_site, close_round, create_fleet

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
        assert mae < 0.1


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
    mae = await compute_mae("nameless", feature_names=None)
    assert mae < 0.3


@pytest.mark.usefixtures("labelled_buses")
async def test_new_state_directory_does_not_keep_the_blend_of_the_previous_room(
    cluster, create_site, tmp_path
):
    assert (
        await run_round(cluster, create_site(tags=BUS_TAGS, state_directory=tmp_path / "old"))
    ).classes
    site = create_site(tags=HOTEL_TAGS, state_directory=tmp_path / "new")
    await asyncio.to_thread(site.fetch_blend)
    assert not site.can_predict
    for _ in range(2):
        assert not (await run_round(cluster, site)).classes
    assert not site.can_predict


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
        assert not site.can_predict


@pytest.mark.usefixtures("labelled_buses")
@pytest.mark.parametrize("name", ["room_type", "hardware", "route"])
async def test_only_another_room_type_or_hardware_stops_counts_at_once(cluster, create_site, name):
    tags = BUS_TAGS | {"hardware": "ap-1", "route": "7"}
    with create_site(tags=tags) as site:
        await run_round(cluster, site)
    for _ in range(2):
        with create_site(tags=tags | {name: "other"}) as site:
            assert site.can_predict == (name == "route")


@pytest.mark.usefixtures("labelled_buses")
@pytest.mark.parametrize("state_name", ["old", "new"])
async def test_upload_that_misses_its_round_admits_no_blend_of_the_previous_room(
    cluster, create_site, tmp_path, state_name
):
    async def refuse_upload(request, handler):
        if is_upload(request):
            return build_problem_response(ErrorCode.MALFORMED_BODY)
        return await handler(request)

    with create_site(tags=BUS_TAGS, state_directory=tmp_path / "old") as site:
        await asyncio.to_thread(site.send_upload)
    cluster.set_fault(refuse_upload)
    options = {"tags": HOTEL_TAGS, "state_directory": tmp_path / state_name}
    with create_site(**options) as site, pytest.raises(RequestRefusedError):
        await asyncio.to_thread(site.send_upload)
    cluster.set_fault(None)
    cluster.close_round()
    site = create_site(**options)
    assert (await asyncio.to_thread(site.fetch_blend)).classes
    await asyncio.to_thread(site.send_upload)
    assert not site.can_predict


@pytest.mark.usefixtures("labelled_buses")
async def test_late_blend_of_earlier_tags_is_not_kept_under_the_new_ones(cluster, create_site):
    with create_site(tags=BUS_TAGS) as site:
        await asyncio.to_thread(site.send_upload)
    cluster.close_round()
    site = create_site(tags=BUS_TAGS | {"hardware": "ap-2"})
    await asyncio.to_thread(site.send_upload)
    assert (await asyncio.to_thread(site.fetch_blend)).classes
    assert not site.can_predict
    await run_round(cluster, site)
    assert site.can_predict


def test_last_blend_expires_in_the_second_week_of_empty_blends():
    model = SiteModel(encoder := create_encoder(8))
    model.apply_blend(blend := create_blend(encoder, FEATURES[::12], range(8)))
    for week_count in 1, 2:
        round_number = blend.round + week_count * 7 * 144
        model.apply_blend(
            Blend(SITE_ID, round_number, encoder.space, "0", (), b"", (), blend.settings_digest)
        )
        assert model.can_predict == (week_count == 1)


@pytest.mark.parametrize("step", [1, -1])
async def test_sites_without_names_share_only_with_each_other(create_site, tmp_path, step):
    spaces = []
    for index, names in enumerate([None, NAMES, None, NAMES[::-1]][::step]):
        with create_site(feature_names=names, state_directory=tmp_path / str(index)) as site:
            await asyncio.to_thread(site.send_upload)
            spaces.append(site.space)
    assert spaces[0] == spaces[2] != spaces[1] == spaces[3]


def test_sites_without_names_keep_their_order_and_never_share_with_named_ones():
    """Swapped columns give the rows of a room with swapped signals, so only names show them."""
    encoder, names = create_encoder(8), NAMES[::-1]
    [definition] = plan_space(encoder, NAMES, {})[1]
    [unnamed] = plan_space(encoder, None, {})[1]
    assert plan_space(encoder, None, {unnamed.key: unnamed.value})[0] == SpacePlan(encoder.space)
    for first in definition, unnamed:
        plans = [
            plan_space(encoder, item, {first.key: first.value})[0] for item in (NAMES, names, None)
        ]
        assert plans[0].space == plans[1].space != plans[2].space
        assert plans[0].input_indices != plans[1].input_indices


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
    assert restarted_round >= seen_round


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
    assert can_predict_after("rotate")


@pytest.mark.usefixtures("labelled_buses")
async def test_other_spelling_of_a_room_type_stops_no_count(cluster, create_site):
    with create_site(tags=BUS_TAGS) as site:
        await run_round(cluster, site)
    assert create_site(tags={"room_type": "Bus"}).can_predict


def test_round_numbers_of_a_restore_do_not_age_a_blend():
    model = SiteModel(encoder := create_encoder(8))
    model.apply_blend(blend := create_blend(encoder, FEATURES[::12], range(8)))
    for week_count in range(3):
        round_number = 1_800_000_000_000 + week_count * 7 * 144
        model.apply_blend(
            Blend(SITE_ID, round_number, encoder.space, "0", (), b"", (), blend.settings_digest)
        )
        assert model.can_predict == (week_count < 2)


@pytest.mark.usefixtures("labelled_buses")
@pytest.mark.parametrize("version", ["0.3.0", "0.3.1"])
async def test_site_that_shared_swapped_columns_without_names_stops_mixing_them(
    cluster, create_site, tmp_path, monkeypatch, caplog, version
):
    order = [7, *range(1, 7), 0]
    first = create_site(feature_names=NAMES, tags=BUS_TAGS, state_directory=tmp_path / "first")
    await run_round(cluster, first)
    with monkeypatch.context() as patch:
        # Version 0.3.0 sent no definition for columns without names.
        patch.setattr("protoblend.site.spaces.is_untrained_encoder", lambda _: False)
        patch.setattr(SiteStore, "has_unnamed_columns", False)
        with create_site(tags=BUS_TAGS, feature_names=None) as site:
            site.add_unlabelled_rows(10 + draw_features(np.tile(LABELS, 4), 1, 8)[:, order])
            await run_round(cluster, site)
            assert site.space == first.space
            assert site.can_predict
            if version == "0.3.1":
                site._store.settings.definitions = dict(first._store.settings.definitions)
                site._store.settings.legacy_space = site.space
    await run_round(cluster, site := create_site(tags=BUS_TAGS, feature_names=None))
    assert site.space != first.space
    assert not site.can_predict
    assert "Pass feature_names" in caplog.text
    site.close()
    await run_round(
        cluster, site := create_site(tags=BUS_TAGS, feature_names=[NAMES[i] for i in order])
    )
    assert np.abs(site.predict(FEATURES[:, order]) - LABELS).mean() < 0.3


@pytest.mark.usefixtures("labelled_buses")
async def test_site_without_names_counts_but_shares_nothing(cluster, create_site, caplog):
    with create_site(tags=BUS_TAGS, feature_names=None) as site:
        assert "Pass feature_names" in caplog.text
        site.add_unlabelled_rows(np.tile(FEATURES, (4, 1)))
        assert (await run_round(cluster, site)).classes
        assert not site.can_predict
        site.add_samples(FEATURES, LABELS)
        await run_round(cluster, site)
        assert np.array_equal(site.predict(FEATURES), LABELS)
    assert not any(upload.classes or upload.unlabelled_mean for upload in cluster.uploads.values())
    await run_round(cluster, create_site(tags=BUS_TAGS, feature_names=NAMES))
    assert cluster.uploads[max(cluster.uploads)].sample_counts == (12,) * 8


@pytest.mark.usefixtures("labelled_buses")
async def test_site_without_names_keeps_the_blend_of_an_earlier_release(
    cluster, create_site, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr(SiteStore, "has_unnamed_columns", False)
        with create_site(tags=BUS_TAGS, feature_names=None) as site:
            site.add_unlabelled_rows(np.tile(FEATURES, (4, 1)))
            await run_round(cluster, site)
    for _ in range(2):
        with create_site(tags=BUS_TAGS, feature_names=None) as site:
            await run_round(cluster, site)
            assert np.abs(site.predict(FEATURES) - LABELS).mean() < 0.3


async def test_renaming_every_feature_does_not_move_the_columns_of_saved_samples(create_site):
    with create_site(feature_names=NAMES) as site:
        site.add_samples(FEATURES, LABELS)
    names = [f"rssi_{name}" for name in reversed(NAMES)]
    with contextlib.suppress(StateError), create_site(feature_names=names) as site:
        mae = np.abs(site.predict(FEATURES[:, ::-1]) - LABELS).mean()
        assert mae < 0.1
    assert create_site(feature_names=names[::-1]).can_predict


async def test_unrelated_names_need_a_declared_rename(create_site):
    with create_site(feature_names=NAMES) as site:
        site.add_samples(FEATURES, LABELS)
    new_names = list("stuvwxyz")
    with pytest.raises(StateError, match="Pass renamed_features"):
        create_site(feature_names=new_names)
    renamed_features = dict(zip(NAMES, new_names, strict=True))
    with pytest.raises(StateError, match="another order"):
        create_site(feature_names=new_names[::-1], renamed_features=renamed_features)
    for _ in range(2):
        with create_site(feature_names=new_names, renamed_features=renamed_features) as site:
            assert np.array_equal(site.predict(FEATURES), LABELS)


def test_site_drops_the_blend_of_revoked_peers_in_algorithm_version_1():
    def can_predict_after_revocation(version):
        state, encoder, uploads = create_fleet(algorithm_version=version), create_encoder(8), {}
        for site_id in "st":
            peer = SiteModel(encoder)
            peer.add_samples(10 + draw_features(LABELS, len(uploads), 8), LABELS)
            uploads[site_id] = peer.build_upload(BUS_TAGS)
        model = SiteModel(encoder)
        for number, peer_uploads in enumerate([uploads, {}], 1):
            close_round(state, peer_uploads)
            record = state.unsealed_rounds[number].record
            assert record.algorithm_version == version
            all_uploads = peer_uploads | {"new": model.build_upload(BUS_TAGS)}
            model.apply_blend(PreparedRound(record, all_uploads, "").compute_blends(["new"])[0])
            for site_id in peer_uploads:
                assert model.can_predict
                change_site(state, "revoke", site_id)
        return model.can_predict

    assert not can_predict_after_revocation(4)
    assert not can_predict_after_revocation(1)


def test_withdrawal_voids_a_blend_that_the_site_spoiled_without_being_a_peer():
    def create_peer(baseline, spread, slope):
        peer, offsets = SiteModel(encoder), random.normal(baseline, spread, 8)
        peer.add_samples(offsets + draw_features(LABELS, random, 8, slope), LABELS)
        return peer.build_upload()

    encoder, random = create_encoder(8), np.random.default_rng(0)
    hotels = {f"hotel-{index}": create_peer(10, 0.1, 0.3) for index in range(6)}
    # These raise the fleet scale, so that the hotels seem similar to the bus.
    faulty = {f"faulty-{index}": create_peer(300, 20, 1) for index in range(8)}
    model = SiteModel(encoder)
    model.add_unlabelled_rows(10 + draw_features(np.tile(LABELS, 6), 1, 8))
    uploads = hotels | {"bus": model.build_upload()}
    prepared = PreparedRound(RoundRecord(round=1, algorithm_version=3), uploads | faulty, "")
    peer_ids = {peer.site_id for item in prepared.explain_blend("bus") for peer in item.peers}
    assert peer_ids.isdisjoint(faulty)
    model.apply_blend(prepared.compute_blends(["bus"])[0])
    assert model.can_predict
    prepared = PreparedRound(
        RoundRecord(round=2, algorithm_version=3, first_valid_round=2), uploads, ""
    )
    model.apply_blend(prepared.compute_blends(["bus"])[0])
    assert not model.can_predict


@pytest.mark.usefixtures("labelled_buses")
@pytest.mark.parametrize("tags", [BUS_TAGS, HOTEL_TAGS])
async def test_reset_that_keeps_labels_keeps_no_blend_of_other_tags(cluster, create_site, tags):
    with create_site(tags=BUS_TAGS) as site:
        await run_round(cluster, site)
    with SiteStore(site.state_directory) as store:
        store.reset(keeps_labels=True)
        store.save()
    assert create_site(tags=tags).can_predict == (tags == BUS_TAGS)


def test_restore_after_an_unrelated_revocation_does_not_stop_a_site_whose_peers_are_offline(
    tmp_path, monkeypatch
):
    def apply_next_blend(model, state, peer_uploads):
        number = state.round
        close_round(state)
        uploads = peer_uploads | {"new": model.build_upload(BUS_TAGS)}
        prepared = PreparedRound(state.unsealed_rounds[number].record, uploads, "")
        model.apply_blend(prepared.compute_blends(["new"])[0])

    def can_predict_after_restore(is_revoked):
        """The site `hotel` is never a peer of these buses."""
        prod, model = machine.create_cluster(), SiteModel(encoder)
        prod.issue_token("hotel")
        backup = prod.create_backup()
        if is_revoked:
            prod.change_site("revoke", "hotel")
        apply_next_blend(model, prod.state, bus_uploads)
        assert model.can_predict
        prod.stop()
        apply_next_blend(model, machine.restore_backup(backup, prod).state, {})
        return model.can_predict

    machine, encoder, bus_uploads = OfflineMachine(tmp_path, monkeypatch), create_encoder(8), {}
    for index in range(2):
        peer = SiteModel(encoder)
        peer.add_samples(10 + draw_features(LABELS, index, 8), LABELS)
        bus_uploads[f"bus-{index}"] = peer.build_upload(BUS_TAGS)
    assert can_predict_after_restore(is_revoked=False)
    assert can_predict_after_restore(is_revoked=True)
