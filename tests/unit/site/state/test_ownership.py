"""A site writes only to the state that it has opened, and only from the process that opened it."""

import asyncio
import multiprocessing
import shutil
import threading

import numpy as np
import pytest

from protoblend import SiteClient, StateError, create_encoder
from protoblend.site.state.record_log import FILE_NAMES
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features
from tests.support.cluster import wait_until
from tests.support.mock_cluster import SITE_ID, TOKEN

LABELS = np.repeat([0, 1, 2], 9)
NAMES = list("abcdefgh")
FORK = multiprocessing.get_context("fork")


def draw_rows(seed):
    return draw_features(LABELS, seed, feature_count=8)


def count_samples(directory):
    with SiteStore(directory) as store:
        return len(store.model.get_samples()[1])


def read_files(directory):
    return {name: (directory / name).read_bytes() for name in (*FILE_NAMES, "rows.bin")}


@pytest.fixture
def volume(create_site, tmp_path):
    with create_site(state_directory=tmp_path / "volume", feature_names=NAMES) as site:
        site.add_samples(draw_rows(0), LABELS)
        site.add_unlabelled_rows(draw_rows(1), np.arange(len(LABELS)))
    return tmp_path / "volume"


@pytest.mark.parametrize("is_copy", [False, True])
async def test_state_that_appears_late_is_untouched_and_gets_the_new_samples(
    create_site, volume, tmp_path, is_copy
):
    directory, files = tmp_path / "state", read_files(volume)
    with create_site(state_directory=directory, feature_names=NAMES[::-1]) as site:
        site.add_samples(draw_rows(2)[:, ::-1], LABELS)
        # Nothing may look at the directory while it is half replaced.
        with site._state._disk_lock:
            if is_copy:
                shutil.copytree(volume, directory, dirs_exist_ok=True)
            else:
                directory.rename(tmp_path / "hidden")
                volume.rename(directory)
        site.add_unlabelled_rows(draw_rows(3), 100 + np.arange(len(LABELS)))
        with pytest.raises(StateError, match="replaced while the site was open"):
            site.add_samples(draw_rows(4)[:, ::-1], LABELS)
    assert read_files(directory) == files
    with create_site(state_directory=directory, feature_names=NAMES) as site:
        for seed in 0, 2, 4:
            assert site.add_samples(draw_rows(seed), LABELS) == 0
    assert not list(directory.glob("*.unmerged"))
    assert count_samples(directory) == 3 * len(LABELS)


async def test_periodic_sync_writes_no_row_into_a_copied_state(create_site, volume, tmp_path):
    directory, files = tmp_path / "state", read_files(volume)
    with create_site(state_directory=directory, feature_names=NAMES[::-1]) as site:
        with site._state._disk_lock:
            shutil.copytree(volume, directory, dirs_exist_ok=True)
            site.add_unlabelled_rows(draw_rows(3), 100 + np.arange(len(LABELS)))
            # The sync becomes due while the lock delays the detection of the replacement.
            await asyncio.sleep(1.5)
        await wait_until(lambda: site._store.is_replaced)
    assert read_files(directory) == files


@pytest.mark.parametrize("feature_count", [8, 9])
async def test_full_row_buffer_is_not_written_into_a_copied_state(
    create_site, volume, tmp_path, feature_count
):
    directory, files = tmp_path / "state", read_files(volume)
    rows = np.random.default_rng(0).normal(size=(5000, feature_count))
    options = {"encoder": create_encoder(feature_count)}
    with create_site(state_directory=directory, **options) as site, site._state._disk_lock:
        # `_disk_lock` delays the detection of the replacement.
        shutil.copytree(volume, directory, dirs_exist_ok=True)
        site.add_unlabelled_rows(rows, 100 + np.arange(len(rows)))
    assert read_files(directory) == files


@pytest.mark.usefixtures("disable_noise")
async def test_merged_samples_are_published_only_in_the_blocks_that_they_had(
    cluster, create_site, tmp_path
):
    directory, rows = tmp_path / "state", np.eye(8)
    with create_site(state_directory=tmp_path / "volume") as site:
        site.add_samples(rows[:1], [1])
    with create_site(state_directory=directory) as site:
        site.add_samples(rows[1:4], [1, 1, 1])
        await asyncio.to_thread(site.send_upload)
        with site._state._disk_lock:
            directory.rename(tmp_path / "hidden")
            (tmp_path / "volume").rename(directory)
    cluster.close_round()
    with create_site(state_directory=directory) as site:
        await asyncio.to_thread(site.send_upload)
    assert count_samples(directory) == 4
    assert cluster.uploads[2, 1].prototypes == cluster.uploads[1, 1].prototypes


async def test_empty_directory_that_appears_late_is_locked_and_used(create_site, tmp_path):
    with create_site(state_directory=(directory := tmp_path / "state")) as site:
        directory.rename(tmp_path / "hidden")
        directory.mkdir()
        site.add_samples(draw_rows(0), LABELS)
        with pytest.raises(StateError, match="in use by another site"):
            SiteStore(directory)
    assert count_samples(directory) == len(LABELS)


def test_files_of_the_first_release_that_appear_late_keep_their_names(tmp_path):
    with SiteStore(tmp_path) as store:
        (tmp_path / "model.npz").write_text("samples")
        store.save()
    assert (tmp_path / "model.npz").read_text() == "samples"


async def test_forked_process_counts_but_neither_saves_nor_sends(cluster, create_site, tmp_path):
    def use_site():
        for call in (
            lambda: site.add_samples(draw_rows(1), LABELS),
            lambda: site.add_labels([0], [1]),
            site.save,
            site.start,
            site.send_upload,
            client.fetch_blend,
        ):
            with pytest.raises(StateError, match="forked process"):
                call()
        assert site.predict(draw_rows(2)).tolist() == LABELS.tolist()
        site.close()
        client.close()

    site = create_site()
    site.add_samples(draw_rows(0), LABELS)
    with SiteClient(SITE_ID, TOKEN, cluster.urls, ca=cluster.ca_path, state_path=None) as client:
        process = FORK.Process(target=use_site)
        # Another thread than the forking one holds the model's lock.
        with site._state.lock_model():
            (thread := threading.Thread(target=process.start)).start()
            thread.join()
        process.join(60)
        process.kill()
        assert process.exitcode == 0
    with pytest.raises(StateError, match="in use by another site"):
        SiteStore(tmp_path)
    site.add_samples(draw_rows(3), LABELS)
    site.close()
    assert count_samples(tmp_path) == 2 * len(LABELS)


def test_forked_worker_keeps_no_lock(tmp_path):
    store = SiteStore(tmp_path)
    with FORK.Pool(1):
        store.close()
        SiteStore(tmp_path).close()


async def test_relative_paths_do_not_follow_the_working_directory(
    cluster, create_site, tmp_path, monkeypatch, uploads
):
    (tmp_path / "other").mkdir()
    monkeypatch.chdir(tmp_path)
    with (
        create_site(state_directory="state") as site,
        SiteClient(SITE_ID, TOKEN, cluster.urls, ca=cluster.ca_path, state_path="file") as client,
    ):
        monkeypatch.chdir(tmp_path / "other")
        site.add_samples(draw_rows(0), LABELS)
        await asyncio.to_thread(client.send_upload, uploads[0])
    assert count_samples(tmp_path / "state") == len(LABELS)
    assert not list((tmp_path / "other").iterdir())


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize("is_copy", [False, True])
async def test_outdated_state_under_a_mount_point_reverts_nothing(
    create_site, volume, tmp_path, is_reset, is_copy
):
    hidden = tmp_path / "hidden"

    def add_samples_before_mount(seed):
        volume.rename(tmp_path / "unmounted")
        hidden.rename(volume)
        with create_site(state_directory=volume, feature_names=NAMES) as site:
            site.add_samples(draw_rows(seed), LABELS)
            with site._state._disk_lock:
                volume.rename(hidden)
                (tmp_path / "unmounted").rename(volume)

    if is_copy:
        shutil.copytree(volume, hidden)
    else:
        hidden.mkdir()
        add_samples_before_mount(2)
    with SiteStore(volume) as store:
        store.model.add_samples(draw_rows(0 if is_copy else 2), LABELS + 5)
        if is_reset:
            store.reset(keeps_labels=False)
            store.set_site_id(SITE_ID)
            store.set_feature_names(NAMES)
        store.save()
        expected = store.model.get_samples()[1].tolist() + LABELS.tolist()
    add_samples_before_mount(3)
    with SiteStore(volume) as store:
        assert store.model.get_samples()[1].tolist() == expected
