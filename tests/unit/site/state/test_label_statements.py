"""Statements and rows, against a reference model that knows nothing of samples or of files."""

import contextlib
import errno
import itertools
import os
import random
import shutil

import msgspec
import numpy as np
import pytest

from protoblend import StateError, create_encoder
from protoblend.site.labels import create_periods
from protoblend.site.state.backups import restore_backup, write_backup
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.label_update import label_new_rows
from protoblend.site.state.store import SiteStore
from tests.unit.site.state.test_label_import import (
    START,
    STEP_SECONDS,
    add_labels,
    create_rows,
    get_labels,
    open_store,
    record_rows,
)

# Each bound is one of these. A row is in the middle between two.
BOUNDS = range(START, START + 60 * STEP_SECONDS, STEP_SECONDS)
ROW_OFFSET_SECONDS = 100


class ReferenceModel:
    """Each of `BOUNDS` has a list of (source, label), until the next bound. The last holds."""

    def __init__(self):
        self.statements = {seconds: [] for seconds in BOUNDS}
        self.answers, self.requests = set(), set()
        # The rows in the site's file, and the samples whose rows are on another disk.
        self.rows, self.carried_rows = set(), set()

    def import_labels(self, periods, source, *, replace=False, is_pipe=False):
        is_answer = [
            end - start == STEP_SECONDS and start in self.requests for start, end, _ in periods
        ]
        if 2 * sum(is_answer) >= len(periods) > 0:
            is_pipe, is_answer = True, len(periods) * [True]
        for seconds, entries in self.statements.items():
            index = next((i for i, (x, y, _) in enumerate(periods) if x <= seconds < y), None)
            new = (source, None if index is None else periods[index][2])
            is_gap = not is_pipe and periods and periods[0][0] <= seconds < periods[-1][1]
            is_gap = is_gap and (source, seconds) not in self.answers
            if new not in entries or replace or source is None:
                if source is not None and (replace or index is not None or is_gap):
                    entries[:] = [entry for entry in entries if entry[0] != source]
                    self.answers.discard((source, seconds))
                entries += [new] * (new[1] is not None)
            if new[1] is not None and is_answer[index]:
                self.answers.add((source, seconds))
        self.carried_rows &= self.get_labels().keys()

    def get_labels(self):
        return {
            seconds: entries[-1][1]
            for seconds in self.rows | self.carried_rows
            if (entries := self.statements[seconds - ROW_OFFSET_SECONDS])
        }


class Device:
    """Applies each random event both to a real state directory and to the reference model."""

    def __init__(self, root, seed):
        self.root, self.random, self.reference = root, random.Random(seed), ReferenceModel()
        self.directory, self.store = root / "state", open_store(root / "state")
        self.unused_times = [seconds + ROW_OFFSET_SECONDS for seconds in BOUNDS[:-1]]
        self.imports, self.now_sources = [], []
        self.record_rows()

    def record_rows(self):
        """Some rows arrive after later ones, as from a backlog."""
        start = self.random.choice([0, 0, 3])
        times, self.unused_times[start : start + 4] = self.unused_times[start : start + 4], []
        record_rows(self.store, times)
        history = self.store.row_history
        label_new_rows(self.store, history, history.take_new_hours(0))
        self.reference.rows.update(times)

    def import_file(self):
        source, replace = self.random.choice([None, "a", "a", "b"]), self.random.random() < 0.2
        self._import_labels(self._draw_periods(), source, replace=replace)

    def import_pipe(self):
        self._import_labels(self._draw_periods(), "-", is_pipe=True)

    def repeat_import(self):
        for periods, source, options in self._choose_some(self.imports):
            self._import_labels(periods, source, **options)

    def correct_line(self):
        for periods, source, options in self._choose_some([x for x in self.imports if x[0]]):
            periods, index = [*periods], self.random.randrange(len(periods))
            periods[index] = *periods[index][:2], self.random.randrange(3, 6)
            self._import_labels(periods, source, **options)

    def answer_requests(self):
        starts = sorted(self.random.sample(BOUNDS[:-1], 5))
        requests = self.random.sample(starts, self.random.randint(1, 5))
        self.store.requested_starts = [*map(float, requests), *self.store.requested_starts]
        self.reference.requests.update(requests)
        periods = [(start, start + STEP_SECONDS, self.random.randrange(6, 9)) for start in starts]
        self._import_labels(periods, "answers")

    def label_now(self):
        start = max(self.reference.rows, default=START + ROW_OFFSET_SECONDS) - ROW_OFFSET_SECONDS
        self.now_sources.append(source := f"--now {len(self.imports)}")
        self._import_labels([(start, start + STEP_SECONDS, self.random.randrange(9, 12))], source)

    def undo_now(self):
        for source in self._choose_some(self.now_sources):
            self._import_labels([], source, replace=True)

    def restart(self):
        self.store.save()
        self.store.close()
        self.store = open_store(self.directory)

    def fill_disk(self):
        def fail_write(*_):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        with pytest.MonkeyPatch.context() as patch:
            for name in ("pwrite", "fsync"):
                patch.setattr(os, name, fail_write)
            self.record_rows()
            with contextlib.suppress(StateError):
                self.import_file()
            assert get_labels(self.store) == self.reference.get_labels()
        self.store.row_history.write_rows()
        self.restart()

    def replace_device(self):
        self.store.save()
        self.store.close()
        write_backup(self.directory, self.root / "backup")
        shutil.rmtree(self.directory)
        restore_backup(self.root / "backup", self.directory)
        self.store = open_store(self.directory)
        self.reference.carried_rows, self.reference.rows = {*self.reference.get_labels()}, set()

    def mount_late(self):
        """The site starts in the empty mount point, and labels its rows there."""
        self.store.save()
        self.store.close()
        disk = self.directory.rename(self.root / "disk")
        with SiteStore(self.directory) as store:
            store.set_site_id("bus")
            store.set_encoder(create_encoder(8))
            store.save()
            times, self.unused_times[:2] = self.unused_times[:2], []
            record_rows(store, times)
            starts = [seconds - ROW_OFFSET_SECONDS for seconds in times]
            for periods in ([(start, start + STEP_SECONDS, 12)] for start in starts):
                add_labels(store, periods, source := f"staff-{periods[0][0]}")
                self.reference.import_labels(periods, source)
                self.imports.append((periods, source, {}))
            shutil.rmtree(self.directory)
            disk.rename(self.directory)
            with pytest.raises(StateError, match="replaced while the site was open"):
                store.save()
        self.store = open_store(self.directory)
        self.reference.carried_rows.update(times)

    def _choose_some(self, items):
        return self.random.sample(items, min(len(items), 1))

    def _draw_periods(self):
        bounds = sorted(self.random.sample(BOUNDS, self.random.randint(2, 7)))
        pairs = [pair for pair in itertools.pairwise(bounds) if self.random.random() < 0.7]
        return [(*pair, self.random.choice([None, *range(3)])) for pair in pairs or [bounds[:2]]]

    def _import_labels(self, periods, source, *, replace=False, is_pipe=False):
        starts, ends, labels = zip(*periods, strict=True) if periods else ([], [], [])
        new = create_periods(starts, labels, ends, 900, source, replace)
        try:
            import_labels(self.store, msgspec.structs.replace(new, clears_gaps=not is_pipe))
        except ValueError as error:
            if "the earliest label is" not in str(error):
                raise
            return
        self.imports.append((periods, source, options := {"replace": replace, "is_pipe": is_pipe}))
        self.reference.import_labels(periods, source, **options)
        self.store.save()


EVENTS = [
    *2 * [Device.record_rows, Device.import_file, Device.repeat_import],
    *[Device.import_pipe, Device.correct_line, Device.answer_requests, Device.label_now],
    *[Device.undo_now, Device.restart, Device.fill_disk, Device.replace_device, Device.mount_late],
]


@pytest.mark.parametrize("seed", range(int(os.environ.get("LABEL_SEED_COUNT", "10"))))
def test_samples_follow_the_reference_model(tmp_path, seed):
    device = Device(tmp_path, seed)
    for step in range(60):
        (event := device.random.choice(EVENTS))(device)
        assert get_labels(device.store) == device.reference.get_labels(), (step, event.__name__)
    device.store.close()


@pytest.fixture
def store(tmp_path):
    with open_store(tmp_path) as store:
        yield store


def test_unchanged_line_keeps_its_rank_for_later_rows(store):
    record_rows(store, [START])
    add_labels(store, timetable := [(START, START + 3600, 10)], "timetable")
    record_rows(store, [START + 1500, START + 3000])
    add_labels(store, [(START + 1200, START + 2400, 3)], "staff")
    add_labels(store, timetable, "timetable")
    assert get_labels(store) == {START: 10, START + 1500: 3, START + 3000: 10}


def test_last_line_keeps_its_rank_when_a_next_line_makes_it_hold_longer(store):
    record_rows(store, [START, START + 400, START + 700])
    import_labels(store, create_periods([START - 60, START], [4, 5], None, 900, "door"))
    add_labels(store, [(START + 300, START + 800, 2)], "staff")
    times = [START - 60, START, START + 600]
    import_labels(store, create_periods(times, [4, 5, 6], None, 900, "door"))
    assert get_labels(store) == {START: 5, START + 400: 2, START + 700: 6}


def test_added_line_in_a_file_of_answers_removes_no_earlier_answer(store):
    record_rows(store, starts := range(START, START + 3000, 300))
    store.requested_starts = [START + 1200.0, START + 1800.0]
    for indices in [4], [0, 2, 6, 8]:
        add_labels(store, [(starts[n], starts[n] + 300, n) for n in indices], "answers")
    assert sorted(get_labels(store).values()) == [0, 2, 4, 6, 8]


def test_correction_frees_the_hourly_limit_for_another_source(store):
    record_rows(store, range(START, START + 3600, 20))
    for start, label, source in (0, 3, "door"), (1800, 3, "staff"), (0, 7, "door"):
        add_labels(store, [(START + start, START + start + 600, label)], source)
    assert sorted(get_labels(store).values()) == 15 * [3] + 15 * [7]


def test_coarse_sample_with_an_identifier_is_no_equal_row(store):
    rows = np.arange(8, dtype=np.float32)[None]
    store.model.add_samples(rows, [1], ids=["visit"])
    store.row_history.add_rows(rows, np.float64([START]))
    add_labels(store, [(START, START + 60, 4)], "door")
    assert store.model.get_samples()[1].tolist() == [1, 4]
    store.model.add_samples(rows, [1])
    store.model.add_samples(rows, [6])
    assert store.model.get_samples()[1].tolist() == [1, 6]


def test_import_that_requires_a_match_changes_nothing_without_one(store):
    record_rows(store, [START])
    add_labels(store, [(START, START + 60, 2)], "door")
    labels = create_periods([START + 3600], [9], None, 900, "door", True)
    result = import_labels(store, msgspec.structs.replace(labels, requires_match=True))
    record_rows(store, [START + 3600])
    label_new_rows(store, store.row_history, store.row_history.take_new_hours(0))
    assert (result.has_no_match, get_labels(store)) == (True, {START: 2})


def test_statements_leave_with_their_rows(store):
    for day in range(12):
        record_rows(store, [start := START + 86400 * day])
        add_labels(store, [(start, start + 60, day)], f"door-{day}")
    assert [*store.label_table.statements] == [f"door-{day}" for day in range(4, 12)]
    assert len(get_labels(store)) == 12


def test_import_rewrites_only_the_statements_of_changed_hours(store):
    periods = [(start, start + 60, start // 60 % 5) for start in range(START, START + 86400, 60)]
    add_labels(store, periods[:-1], "door")
    keys = set(store.export_records())
    add_labels(store, periods, "door")
    assert sum("label_statements" in key for key in store.export_records().keys() - keys) == 1


def test_labels_of_a_late_mount_reach_a_state_without_a_model(tmp_path):
    with SiteStore(tmp_path / "disk") as other:
        other.save()
    with open_store(directory := tmp_path / "state") as store:
        store.set_site_id("bus")
        store.model.add_samples(create_rows(store, [START]), [2])
        shutil.copytree(tmp_path / "disk", directory, dirs_exist_ok=True)
        with pytest.raises(StateError, match="replaced while the site was open"):
            store.save()
    for _ in range(2):
        with SiteStore(directory) as store:
            assert get_labels(store) == {START: 2}
            store.save()


def test_labels_of_a_late_mount_reach_a_state_without_a_site_id(tmp_path):
    with open_store(tmp_path / "disk") as other:
        other.model.add_samples(create_rows(other, [START]), [1])
        other.save()
    with open_store(directory := tmp_path / "state") as store:
        store.set_site_id("bus")
        store.model.add_samples(create_rows(store, [START + 1]), [2])
        shutil.copytree(tmp_path / "disk", directory, dirs_exist_ok=True)
        with pytest.raises(StateError, match="replaced while the site was open"):
            store.save()
    with SiteStore(directory) as store:
        assert get_labels(store) == {START: 1, START + 1: 2}
