"""A device's labels move to its replacement."""

import errno
import functools
import itertools
import os
import random
import shutil
import ssl

import numpy as np
import pytest

from protoblend import Site, StateError, create_encoder
from protoblend.site.state.backups import restore_backup, write_backup
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import FEATURE_COUNT, draw_features
from tests.support.cluster import run_cli

LABELS = [0, 1, 2, 3] * 6
ROWS = draw_features([3, 0, 2, 1], 1)
NAMES = [f"feature_{index}" for index in range(FEATURE_COUNT)][::-1]


def open_site(directory, site_id):
    options = {"encoder": create_encoder(FEATURE_COUNT), "feature_names": NAMES}
    options |= {"ca": ssl.create_default_context(), "state_directory": directory}
    return Site(site_id, "token", "https://127.0.0.1:1", **options)


def inject_failures(patch, is_failing):
    """Fail each write, sync or rename for which the iterator `is_failing` yields True."""

    def call_function(function, *arguments, **options):
        if next(is_failing):
            raise OSError(errno.EIO, "injected")
        return function(*arguments, **options)

    for name in ("write", "pwrite", "fsync", "fdatasync", "replace", "rename"):
        patch.setattr(os, name, functools.partial(call_function, getattr(os, name)))


def try_restore(backup_path, directory):
    """Return the number of samples, or the error's message."""
    try:
        return restore_backup(backup_path, directory)
    except StateError as error:
        return str(error)


@pytest.fixture
def backup_path(tmp_path):
    """Written while the site is open, and in a space whose columns have another order."""
    with open_site(tmp_path / "old", "old") as site:
        site.add_samples(draw_features(LABELS, 0), LABELS)
        (definition,) = site._state.list_definitions()
        site._state.set_definition(definition.key, "other columns")
        output = run_cli("site", "backup", tmp_path / "backup", "--state", tmp_path / "old").stdout
    assert "24 labelled samples" in output
    return tmp_path / "backup"


@pytest.mark.parametrize("has_started", [False, True])
def test_a_replacement_counts_with_the_labels_under_any_site_id(backup_path, tmp_path, has_started):
    assert backup_path.stat().st_mode & 0o777 == 0o600
    if has_started:
        with open_site(tmp_path / "new", "new") as site:
            site.add_unlabelled_rows(ROWS)
    run_cli("site", "restore", backup_path, "--state", tmp_path / "new")
    with open_site(tmp_path / "new", "new") as new, open_site(tmp_path / "old", "old") as old:
        assert new.predict(ROWS).tolist() == [3, 0, 2, 1]
        uploads = [site._state.build_upload({}) for site in (new, old)]
    assert uploads[0].space == uploads[1].space
    np.testing.assert_array_equal(uploads[0].get_prototypes(), uploads[1].get_prototypes())


def test_a_backup_has_the_samples_that_no_agent_has_merged_yet(backup_path, tmp_path):
    with SiteStore(directory := tmp_path / "late") as store:
        store.set_site_id("old")
        store.set_encoder(create_encoder(FEATURE_COUNT))
        store.set_feature_names(NAMES)
        store.save()
        shutil.copytree(tmp_path / "old", directory, dirs_exist_ok=True)
        store.model.add_samples(draw_features(LABELS, 5), LABELS)
        with pytest.raises(StateError, match="replaced while the site was open"):
            store.save()
    files = {path: path.read_bytes() for path in directory.iterdir()}
    assert write_backup(directory, backup_path) == 48
    assert {path: path.read_bytes() for path in directory.iterdir()} == files
    assert restore_backup(backup_path, tmp_path / "new") == 48
    with open_site(tmp_path / "new", "new") as site:
        assert [site.add_samples(draw_features(LABELS, seed), LABELS) for seed in (0, 5)] == [0, 0]


def test_a_restore_replaces_no_label(backup_path, tmp_path):
    with pytest.raises(StateError, match="has 24 labelled samples"):
        restore_backup(backup_path, tmp_path / "old")
    with open_site(tmp_path / "new", "new"), pytest.raises(StateError, match="in use"):
        restore_backup(backup_path, tmp_path / "new")


def test_a_directory_without_a_state_gets_no_backup(tmp_path):
    with pytest.raises(StateError, match="holds no site's state"):
        write_backup(tmp_path / "missing", tmp_path / "backup")
    assert list(tmp_path.iterdir()) == []


def test_a_damaged_or_truncated_backup_is_refused(backup_path, tmp_path):
    content, generator = backup_path.read_bytes(), random.Random(0)
    for offset in [*range(64), *generator.sample(range(len(content)), 64)]:
        flipped = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        for damaged in (content[:offset], flipped):
            backup_path.write_bytes(damaged)
            with pytest.raises(StateError, match=r"not a site backup|damaged or truncated"):
                restore_backup(backup_path, tmp_path / "new")


def test_a_failed_write_leaves_an_intact_backup(backup_path, tmp_path, monkeypatch):
    for index in range(3):
        is_failing = (number == index for number in itertools.count())
        with monkeypatch.context() as patch:
            inject_failures(patch, is_failing)
            with pytest.raises(OSError, match="injected"):
                write_backup(tmp_path / "old", backup_path)
        assert restore_backup(backup_path, tmp_path / f"new-{index}") == 24


def test_a_backup_holds_no_unlabelled_row(tmp_path):
    rows = np.float32(draw_features([1, 2] * 200, 7))
    with open_site(tmp_path / "old", "old") as site:
        site.add_samples(draw_features(LABELS, 0), LABELS)
        site.predict(rows)
    saved_state = (tmp_path / "old" / "state-a.log").read_bytes()
    assert any(row.tobytes() in saved_state for row in rows)
    write_backup(tmp_path / "old", tmp_path / "backup")
    content = (tmp_path / "backup").read_bytes()
    assert not any(row.tobytes() in content for row in rows)


@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_a_restore_with_a_failing_write_is_complete_or_can_be_repeated(
    backup_path, tmp_path, monkeypatch, has_started, is_persistent
):
    """A persistent failure leaves the files that a crash at that call would leave."""
    for index in itertools.count():
        directory = tmp_path / f"new-{index}"
        if has_started:
            with open_site(directory, "new") as site:
                site.add_unlabelled_rows(ROWS)
        call_indices = itertools.count()
        is_failing = (i == index or (is_persistent and i > index) for i in call_indices)
        with monkeypatch.context() as patch:
            inject_failures(patch, is_failing)
            result = try_restore(backup_path, directory)
        if result != 24:
            assert "injected" in result
            result = try_restore(backup_path, directory)
            assert result == 24 or "has 24 labelled samples" in result
        with open_site(directory, "new") as site:
            assert site.predict(ROWS).tolist() == [3, 0, 2, 1]
        if next(call_indices) <= index:
            break
    assert index >= 4
