"""Imports of labels, against a reference model of the rule in docs/agent.md."""

import itertools
import random
import time
from collections import Counter

import numpy as np
import pytest

from protoblend import create_encoder
from protoblend.site.labels import SAMPLES_PER_LABEL_AND_HOUR, create_periods
from protoblend.site.samples import store as samples
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.label_upgrade import ReleasedSource, upgrade_sources
from protoblend.site.state.row_history import RowHistory
from protoblend.site.state.store import SiteStore
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.samples import select_published

START = 1_800_000_000
# So few rows in an hour that each labelled one becomes a sample.
STEP_SECONDS = 300
WEEK_SECONDS = 7 * 86400


class ReferenceModel:
    """Each row has a list of (source, label). The last one holds."""

    def __init__(self):
        self.entries = {}

    def add_row(self, seconds):
        self.entries[seconds] = []

    def import_labels(self, periods, source, replace):
        for seconds, entries in self.entries.items():
            new = [
                (source, label)
                for start, end, label in periods
                if start <= seconds < end and label is not None
            ]
            if source is not None and not replace and new and new[0] in entries:
                continue
            if source is not None and (replace or periods[0][0] <= seconds < periods[-1][1]):
                entries[:] = [entry for entry in entries if entry[0] != source]
            entries += new

    def get_labels(self):
        return {seconds: entries[-1][1] for seconds, entries in self.entries.items() if entries}


def open_store(directory):
    store = SiteStore(directory)
    if not store.model:
        store.set_encoder(create_encoder(8))
        store.save()
    return store


def create_rows(store, times):
    """The first feature of a row is its time after `START`."""
    rows = np.full((len(times), store.model.encoder.feature_count), np.pi, np.float32)
    rows[:, 0] = np.subtract(times, START)
    return rows


def record_rows(store, times):
    store.row_history.add_rows(create_rows(store, times), np.array(times, np.float64))
    store.row_history.write_rows()


def add_labels(store, periods, source, replace=False):
    starts, ends, labels = zip(*periods, strict=True)
    result = import_labels(store, create_periods(starts, labels, ends, 900, source, replace))
    store.save()
    return result


def get_labels(store):
    features, labels, _ = store.model.get_samples()
    return {
        START + int(row[0]): label for row, label in zip(features, labels.tolist(), strict=True)
    }


def draw_periods(generator, end_time):
    bounds = sorted(generator.sample(range(START, end_time, 100), generator.randint(2, 7)))
    periods = [
        (start, end, generator.choice([None, *range(3)]))
        for start, end in itertools.pairwise(bounds)
    ]
    return [period for period in periods if generator.random() < 0.7] or periods


@pytest.mark.parametrize("seed", range(12))
def test_labels_follow_the_reference_model(tmp_path, monkeypatch, seed):
    generator, reference, store = random.Random(seed), ReferenceModel(), open_store(tmp_path)
    end_time, imports = START, []
    for step in range(60):
        event = generator.choice(
            ["rows", "clock", "restart", "sample", "column", *6 * ["import"]] if step else ["rows"]
        )
        if event == "rows":
            times = range(end_time, end_time := end_time + 12 * STEP_SECONDS, STEP_SECONDS)
            record_rows(store, times)
            for seconds in times:
                reference.add_row(seconds)
        elif event == "clock":
            # The sensor's clock is wrong by whole weeks, so its rows compete for the same slots.
            offset_seconds = generator.choice([-2000, -2, -1, 2, 2000]) * WEEK_SECONDS
            with monkeypatch.context() as patch:
                patch.setattr(time, "time", lambda now=end_time: now)
                record_rows(store, [seconds + offset_seconds for seconds in reference.entries])
        elif event == "restart":
            store.close()
            store = open_store(tmp_path)
        elif event == "sample":
            seconds, label = generator.choice(list(reference.entries)), 5 + step % 15
            store.model.add_samples(create_rows(store, [seconds]), [label])
            store.save()
            reference.entries[seconds].append((None, label))
        elif event == "column":
            store.select_features(range(max(store.model.encoder.feature_count - 1, 2)))
            store.save()
        else:
            arguments = (
                draw_periods(generator, end_time),
                generator.choice([None, "a", "a", "b", "b", "c"]),
                generator.random() < 0.25,
            )
            imports.append(arguments)
            arguments = generator.choice(imports) if generator.random() < 0.3 else arguments
            try:
                add_labels(store, *arguments)
                reference.import_labels(*arguments)
            except ValueError as error:
                if "the earliest label is" not in str(error):
                    raise
        assert get_labels(store) == reference.get_labels(), (step, event)
    store.close()


@pytest.fixture
def store(tmp_path):
    with open_store(tmp_path) as store:
        record_rows(store, range(START, START + 200 * 3600, 3600)[-160:])
        record_rows(store, [START + 199 * 3600 + 1])
        yield store


def create_hour(hour, label):
    return [(START + 3600 * hour, START + 3600 * hour + 1, label)]


def test_replace_reaches_the_oldest_of_many_sources(store):
    for hour in range(40, 110):
        add_labels(store, create_hour(hour, 9), f"door-{hour}.csv")
    add_labels(store, create_hour(41, 2), "door-40.csv", replace=True)
    assert START + 40 * 3600 not in get_labels(store)


def test_replace_restores_the_label_of_add_samples(store):
    store.model.add_samples(create_rows(store, [START + 50 * 3600]), [2])
    add_labels(store, create_hour(50, 9), "door.csv")
    assert get_labels(store) == {START + 50 * 3600: 9}
    add_labels(store, create_hour(51, 9), "door.csv", replace=True)
    assert get_labels(store) == {START + 50 * 3600: 2, START + 51 * 3600: 9}


def test_replace_reaches_a_sample_from_an_equal_row_at_another_time(tmp_path):
    with open_store(tmp_path) as store:
        rows = create_rows(store, [START, START])
        store.row_history.add_rows(rows, START + np.array([0.0, 3600]))
        add_labels(store, create_hour(0, 2), "staff.csv")
        add_labels(store, create_hour(1, 9), "door.csv")
        add_labels(store, create_hour(2, 9), "door.csv", replace=True)
        assert get_labels(store) == {START: 2}


def test_unchanged_import_writes_nothing(store, tmp_path):
    periods = [create_hour(hour, hour % 5)[0] for hour in range(40, 200)]
    add_labels(store, periods, "door.csv")
    content = (tmp_path / "state-a.log").read_bytes()
    add_labels(store, periods, "door.csv")
    assert (tmp_path / "state-a.log").read_bytes() == content


def test_evicted_row_is_not_learned_again_after_a_feature_is_dropped(store, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 30)
    periods = [(START, START + 200 * 3600, 1)]
    assert add_labels(store, periods, "door.csv").changed_sample_count == 161
    store.select_features([0, 1])
    assert add_labels(store, periods, "door.csv")[2:4] == (161, 0)


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("period_seconds", [0.5, 7])
@pytest.mark.parametrize("offset_seconds", [0, 3600, -12600])
def test_time_that_the_clock_passes_twice_gives_no_sample(
    tmp_path, monkeypatch, has_restart, period_seconds, offset_seconds
):
    store = open_store(tmp_path)
    for true_count, times in enumerate(
        [np.arange(0, 200, period_seconds), np.arange(103, 300, period_seconds)]
    ):
        for seconds in START + times:
            monkeypatch.setattr(time, "time", lambda now=seconds - offset_seconds: now)
            row = np.float32([[seconds - START, true_count, *range(6)]])
            store.row_history.add_rows(row, np.array([seconds]))
        if has_restart:
            store.row_history.write_rows()
            store.close()
            store = open_store(tmp_path)
    add_labels(store, [(START, START + 100, 0), (START + 103, START + 300, 1)], "door.csv")
    features, labels, _ = store.model.get_samples()
    assert set(labels) == {0, 1}
    assert features[:, 1].tolist() == labels.tolist()
    store.close()


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("is_clock_behind", [False, True])
def test_import_removes_no_label_from_before_the_last_seven_days(
    tmp_path, monkeypatch, replace, is_clock_behind
):
    monkeypatch.setattr(time, "time", lambda: START + (-1 if is_clock_behind else 23) * 86400.0)
    with open_store(tmp_path) as store:
        for hour in 0, 22 * 24, 22 * 24 + 1:
            record_rows(store, [START + 3600 * hour])
            add_labels(store, create_hour(hour, 5), "door.csv", replace)
        assert (START in get_labels(store), len(get_labels(store))) == (True, 3 - replace)


@pytest.mark.parametrize("lead_hours", [10, 72])
def test_rows_ahead_of_the_clock_do_not_extend_the_period_that_an_import_replaces(
    tmp_path, monkeypatch, lead_hours
):
    monkeypatch.setattr(time, "time", lambda: START + 3600.0 * (171 - lead_hours))
    with open_store(tmp_path) as store:
        record_rows(store, range(START, START + 160 * 3600, 3600))
        add_labels(store, create_hour(0, 9) + create_hour(5, 8), "staff.csv")
        record_rows(store, range(START + 160 * 3600, START + 172 * 3600, 3600))
        add_labels(store, create_hour(170, 3), "staff.csv", True)
        assert get_labels(store) == {START: 9, START + 170 * 3600: 3}


@pytest.mark.parametrize("lead_days", [1, 6.9])
@pytest.mark.parametrize("last_hour", [None, 158, 400])
def test_future_row_does_not_shorten_the_period_that_an_import_replaces(
    tmp_path, monkeypatch, lead_days, last_hour
):
    """Without `last_hour`, the import is that of `--undo`."""
    monkeypatch.setattr(time, "time", lambda: START + 160 * 3600.0)
    with open_store(tmp_path) as store:
        record_rows(
            store, [*range(START, START + 160 * 3600, 3600), time.time() + 86401 * lead_days]
        )
        add_labels(store, create_hour(0, 9), "staff.csv")
        assert get_labels(store) == {START: 9}
        starts = [START + 3600 * last_hour] if last_hour else []
        labels = create_periods(starts, [3] * len(starts), None, 900, "staff.csv", True)
        import_labels(store, labels)
        assert START not in get_labels(store)


def test_repeated_import_reverts_no_correction(store):
    for label, source in (7, "door.csv"), (3, "staff.csv"), (7, "door.csv"):
        add_labels(store, create_hour(50, label), source)
    assert get_labels(store) == {START + 50 * 3600: 3}


def test_frequent_imports_stay_within_the_hourly_limit(tmp_path):
    with open_store(tmp_path) as store:
        record_rows(store, range(START, START + 3600, 30))
        for start in range(START, START + 3600, 300):
            add_labels(store, [(start, start + 300, 3)], "door.csv")
        assert len(get_labels(store)) == SAMPLES_PER_LABEL_AND_HOUR


def test_equal_coarse_rows_get_their_own_labels(tmp_path):
    with open_store(tmp_path) as store:
        store.row_history.add_rows(np.ones((2, 8), np.float32), START + np.array([0.0, 3600]))
        for labels in [2, 9], [3, 9]:
            add_labels(store, create_hour(0, labels[0]) + create_hour(1, labels[1]), "door.csv")
            assert store.model.get_samples()[1].tolist() == labels


def test_site_waits_for_an_import_that_holds_the_directory(tmp_path, monkeypatch):
    importer = SiteStore(tmp_path, is_temporary=True)
    # The import ends once the site waits for it.
    monkeypatch.setattr(time, "sleep", lambda _: importer.close())
    SiteStore(tmp_path).close()
    assert importer.is_closed


@pytest.mark.parametrize("has_times", [False, True])
@pytest.mark.parametrize("step", [1, -1])
async def test_replace_keeps_direct_samples_that_agree_with_the_source(
    create_site, has_times, step
):
    site, times = create_site(), START + 10 * np.arange(60)
    rows = np.random.default_rng(0).normal(size=(60, 8))
    site.add_unlabelled_rows(rows, times)
    for add_label in [
        lambda: site.add_labels([START], [3], source="door"),
        lambda: site.add_samples(rows, 60 * [3], times if has_times else None),
    ][::step]:
        add_label()
    site.close()
    result = create_site().add_labels([START + 3600], [3], source="door", replace=True)
    assert result.changed_sample_count == 0


@pytest.mark.parametrize(("batch_size", "step_seconds"), [(30, 1), (150, 150)])
def test_overlapping_or_late_batches_are_not_ambiguous(
    tmp_path, monkeypatch, batch_size, step_seconds
):
    history = RowHistory(tmp_path, 256)
    rows = np.random.default_rng(0).normal(size=(600, 256)).astype(np.float32)
    for stop in range(batch_size, 600, step_seconds):
        monkeypatch.setattr(time, "time", lambda now=START + stop: now)
        indices = np.arange(stop - batch_size, stop)
        history.add_rows(rows[indices], np.float64(START + indices))
    assert len(times := history.read_times()) > 20
    assert not history.find_ambiguous_rows(times).any()


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("is_door_newer", [False, True])
def test_label_from_0_3_0_stays_while_a_source_may_have_given_it(store, replace, is_door_newer):
    def get_span(first_hour, last_hour):
        return START + 3600 * first_hour, START + 3600 * last_hour + 1

    times = [START + 3600 * 50]
    store.model.add_samples(create_rows(store, times), [3], times)
    door_span = get_span(49, 51) if is_door_newer else get_span(51, 51)
    upgrade_store(
        store,
        {
            "staff.csv": ReleasedSource([get_span(50, 50)], get_span(50, 50)),
            "door.csv": ReleasedSource([get_span(49, 51)], door_span),
        },
    )
    add_labels(store, create_hour(60, 1), "door.csv")
    periods = [create_hour(hour, 1)[0] for hour in (48, 49, 51)]
    add_labels(store, periods, "door.csv", replace)
    assert get_labels(store).get(times[0]) == (None if is_door_newer else 3)
    add_labels(store, create_hour(61, 1), "staff.csv", replace=True)
    assert times[0] not in get_labels(store)


def test_repeated_import_replaces_no_evicted_sample(tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 30)
    with open_store(tmp_path) as store:
        record_rows(store, range(START, START + 6 * 3600, 30))
        for hour in range(6):
            add_labels(store, periods := [(START, START + 3600 * hour + 1200, 3)], "door.csv")
        assert add_labels(store, periods, "door.csv").changed_sample_count == 0


def test_import_reports_its_labels_that_another_source_has_replaced(store, caplog):
    for label, source in (7, "own.csv"), (3, "other.csv"):
        add_labels(store, create_hour(50, label), source)
    assert not caplog.text
    add_labels(store, create_hour(50, 7), "own.csv")
    assert "--replace" in caplog.text
    add_labels(store, create_hour(50, 7), "own.csv", replace=True)
    assert get_labels(store) == {START + 50 * 3600: 7}


def test_correction_of_evicted_samples_is_learned(tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    with open_store(tmp_path) as store:
        record_rows(store, range(START, START + 30 * 3600, 60))
        add_labels(store, [(START, START + 30 * 3600, 3)], "door.csv")
        assert min(get_labels(store)) >= START + 3600
        add_labels(store, periods := [(START, START + 3600, 18)], "staff.csv")
        assert list(get_labels(store).values()).count(18) == SAMPLES_PER_LABEL_AND_HOUR
        assert add_labels(store, periods, "staff.csv").changed_sample_count == 0


@pytest.mark.parametrize("released_source_count", [1, 2])
def test_repeated_imports_keep_a_correction_through_an_upgrade(tmp_path, released_source_count):
    source_labels, span = [("door.csv", 7), ("staff.csv", 3)], (START, START + 3600)
    times = list(range(*span, STEP_SECONDS))
    with open_store(tmp_path) as store:
        record_rows(store, times)
        sources, labels = zip(*source_labels[:released_source_count], strict=True)
        add_released_labels(store, times[::2], labels[-1], sources, span)
        for source, label in source_labels[released_source_count - 1 :]:
            add_labels(store, [(*span, label)], source)
    for _ in range(3):
        with open_store(tmp_path) as store:
            for source, label in source_labels:
                add_labels(store, [(*span, label)], source)
            assert get_labels(store) == dict.fromkeys(times, 3)


def add_released_labels(store, times, label, sources, span, latest_span=None):
    """Leave the state of imports by version 0.3.0, of which the last gave `label`."""
    store.model.add_samples(create_rows(store, times), len(times) * [label], times)
    upgrade_store(store, dict.fromkeys(sources, ReleasedSource([span], latest_span or span)))


def upgrade_store(store, sources):
    store.model.sample_store.samples["is_direct"] = False
    store.label_table = upgrade_sources(sources, store.model.sample_store.samples)


@pytest.mark.parametrize(
    ("released_sources", "released_label", "sources"),
    [
        (["door"], 7, ["staff", "door", "door"]),
        (["door", "staff"], 4, ["staff", "door", "door"]),
        (["door", "staff"], 4, ["door", "staff", "door"]),
    ],
)
def test_unchanged_file_keeps_a_correction_from_after_the_upgrade(
    tmp_path, released_sources, released_label, sources
):
    span = START, START + 3600
    times = list(range(*span, STEP_SECONDS))
    with open_store(tmp_path) as store:
        record_rows(store, times)
        add_released_labels(store, times[::2], released_label, released_sources, span)
        for source in sources:
            add_labels(store, [(*span, {"door": 7, "staff": 3}[source])], source)
        assert get_labels(store) == dict.fromkeys(times, 3)
        add_labels(store, [(*span, 8)], "door")
        assert get_labels(store) == dict.fromkeys(times, 8)


def test_sample_of_an_unknown_source_marks_no_period_as_edited(tmp_path):
    span, latest_span = (START, START + 3600), (START + 3600, START + 7200)
    times = list(range(*span, STEP_SECONDS))
    with open_store(tmp_path) as store:
        record_rows(store, times)
        add_released_labels(store, times[::2], 3, ["door", "staff"], span, latest_span)
        add_labels(store, [(*span, 7)], "door")
        add_labels(store, [(*span, 3)], "staff")
        assert get_labels(store) == dict.fromkeys(times, 3)


def test_first_edit_of_a_line_from_0_3_0_overrides_a_newer_label_only_on_request(tmp_path, caplog):
    """Version 0.3.0 did not store the line, so its edit has the bytes of its repetition."""
    span = START, START + 3600
    times = list(range(*span, STEP_SECONDS))
    with open_store(tmp_path) as store:
        record_rows(store, times)
        # In 0.3.0, "door" gave the label 7, and "staff" corrected it to 4.
        add_released_labels(store, times[::2], 4, ["door", "staff"], span)
        add_labels(store, [(*span, 3)], "staff")
        assert not caplog.text
        add_labels(store, [(*span, 8)], "door")
        assert get_labels(store) == dict.fromkeys(times, 3)
        assert "12 rows keep the newer label of another source" in caplog.text
        add_labels(store, [(*span, 8)], "door", replace=True)
        assert get_labels(store) == dict.fromkeys(times, 8)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="first_edit_counts_as_repeat: version 0.3.0 did not store a line's label",
)
def test_first_edit_of_a_line_from_0_3_0_overrides_a_newer_label(tmp_path):
    span = START, START + 3600
    with open_store(tmp_path) as store:
        record_rows(store, [START])
        add_released_labels(store, [START], 4, ["door", "staff"], span)
        add_labels(store, [(*span, 3)], "staff")
        assert get_labels(store) == {START: 3}
        add_labels(store, [(*span, 8)], "door")
        with check_promise():
            assert get_labels(store) == {START: 8}


@pytest.mark.parametrize(("label", "expected_count"), [(3, 0), (18, SAMPLES_PER_LABEL_AND_HOUR)])
def test_evicted_samples_from_0_3_0_are_replaced_only_by_a_correction(
    tmp_path, monkeypatch, label, expected_count
):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    span = START, START + 30 * 3600
    times = list(range(*span, 60))
    with open_store(tmp_path) as store:
        record_rows(store, times)
        add_released_labels(store, times[::4], 3, ["door"], span)
        result = add_labels(store, [(START, START + 3600, label)], "door")
        assert result.changed_sample_count == expected_count


def test_correction_restores_evicted_samples_in_their_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    span = START, START + 40 * 3600
    times = list(range(*span, STEP_SECONDS))
    with open_store(tmp_path) as store:
        record_rows(store, times)
        add_labels(store, [(*span, 3)], "door")
        assert min(get_labels(store)) > times[11]
        add_labels(store, periods := [(times[1], times[11], 18)], "staff")
    with open_store(tmp_path) as store:
        labels = get_labels(store)
        assert [seconds for seconds in labels if labels[seconds] == 18] == times[1:11]
        published = select_published(store.model)
        assert published["time"][published["label"] == 18].tolist() == times[3:9]
        assert add_labels(store, periods, "staff").changed_sample_count == 0


def test_import_corrects_samples_before_it_evicts_any(tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    span = START + 30 * 3600, START + 31 * 3600
    with open_store(tmp_path) as store:
        record_rows(store, range(START, span[1], STEP_SECONDS))
        add_labels(store, [(*span, 3)], "door")
        add_labels(store, [(START, span[0], 3), (*span, 18)], "door")
        assert list(get_labels(store).values()).count(18) == 12


def test_repeated_import_replaces_no_evicted_sample_of_another_source(tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    with open_store(tmp_path) as store:
        record_rows(store, range(START, START + 30 * 3600, 60))
        add_labels(store, [(START, START + 1800, 3)], "staff")
        add_labels(store, periods := [(START + 1800, START + 30 * 3600, 3)], "door")
        assert add_labels(store, periods, "door").changed_sample_count == 0


def test_evicted_samples_of_another_source_limit_only_their_own_label(tmp_path, monkeypatch):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    with open_store(tmp_path) as store:
        record_rows(store, range(START, START + 30 * 3600, 60))
        add_labels(store, [(START, START + 1800, 3)], "staff")
        add_labels(store, [(START + 3600, START + 30 * 3600, 3)], "door")
        assert min(get_labels(store)) >= START + 3600
        for label, expected_count in (3, 0), (18, SAMPLES_PER_LABEL_AND_HOUR):
            result = add_labels(store, [(START + 1800, START + 3600, label)], "camera")
            assert result.changed_sample_count == expected_count


@pytest.mark.parametrize("seed", [1, 4, 43, 53])
def test_repeated_import_changes_nothing_after_corrections_and_evictions(
    tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    generator, end_time = random.Random(seed), START + 12 * 3600
    with open_store(tmp_path) as store:
        record_rows(store, range(START, end_time, 60))
        for _ in range(6):
            periods, source = draw_periods(generator, end_time), generator.choice("abc")
            add_labels(store, periods, source, replace=generator.random() < 0.15)
            assert add_labels(store, periods, source).changed_sample_count == 0


@pytest.mark.parametrize("window_size", [60, 2048])
@pytest.mark.parametrize("seed", range(3))
def test_dense_coarse_rows_follow_the_reference_model(tmp_path, monkeypatch, seed, window_size):
    monkeypatch.setattr(samples, "WINDOW_SIZE", window_size)
    generator, reference = random.Random(seed), ReferenceModel()
    times = np.arange(START, START + 5 * 3600, 20.0)
    rows = np.random.default_rng(seed).integers(2, size=(len(times), 8)).astype(np.float32)
    for seconds in times:
        reference.add_row(seconds)
    with open_store(tmp_path) as store:
        store.row_history.add_rows(rows, times)
        for _ in range(15):
            periods = draw_periods(generator, START + 5 * 3600)
            source, replace = generator.choice([None, "a", "b"]), generator.random() < 0.25
            try:
                add_labels(store, periods, source, replace)
            except ValueError as error:
                if "the earliest label is" not in str(error):
                    raise
                continue
            reference.import_labels(periods, source, replace)
            assert add_labels(store, periods, source, replace).changed_sample_count == 0
            expected = reference.get_labels()
            features, labels, sample_times = store.model.get_samples()
            assert len(set(sample_times)) == len(sample_times)
            assert labels.tolist() == [expected[seconds] for seconds in sample_times]
            assert np.array_equal(features, rows[times.searchsorted(sample_times)])
            sample_counts = Counter(zip(sample_times // 3600, labels, strict=True))
            row_counts = Counter(
                (seconds // 3600, label)
                for seconds, label in expected.items()
                if any(start <= seconds < end and new is not None for start, end, new in periods)
            )
            for group, row_count in row_counts.items() if window_size > len(times) else ():
                assert sample_counts[group] >= min(row_count, SAMPLES_PER_LABEL_AND_HOUR)
