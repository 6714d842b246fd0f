"""Samples and imports that an earlier version began, and that this version continues."""

import pickle
import random
import subprocess
import sys

import numpy as np
import pytest

from protoblend import SiteModel
from tests.support.released import create_released_environment
from tests.unit.site.state.test_label_import import (
    START,
    STEP_SECONDS,
    ReferenceModel,
    add_labels,
    draw_periods,
    get_labels,
    open_store,
    record_rows,
)

TIMES = range(START, START + 4 * 3600, STEP_SECONDS)
_IMPORT_LABELS = """
import contextlib, pickle, sys
import numpy as np
from protoblend import create_encoder
from protoblend.site.labels import create_periods
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.store import SiteStore
accepted = []
for directory, rows, times, imports in pickle.load(sys.stdin.buffer):
    accepted.append([])
    with SiteStore(directory) as store:
        store.set_encoder(create_encoder(8))
        store.save()
        store.row_history.add_rows(rows, times)
        for periods, source, replace in imports:
            starts, ends, labels = zip(*periods)
            with contextlib.suppress(ValueError):
                import_labels(store, create_periods(starts, labels, ends, 900, source, replace))
                accepted[-1].append((periods, source, replace))
        store.save()
pickle.dump(accepted, sys.stdout.buffer)
"""
_SAVE_MODEL = """
import pickle, sys
from protoblend import SiteModel, create_encoder
path, rows, labels, times, is_reset = pickle.load(sys.stdin.buffer)
model = SiteModel(create_encoder(rows.shape[1]))
if is_reset:
    model.add_samples(rows[:500], labels[:500], times[:500])
    model = model.create_successor(model.encoder)
model.add_samples(rows, labels, times)
model.set_labels(rows[-60:], 5 * [*7 * [5], *5 * [-1]], times[-60:])
model.save(path)
upload = model.build_upload()
pickle.dump((model.get_samples(), upload.sample_counts, upload.get_prototypes()), sys.stdout.buffer)
"""


def run_released(program, argument, version="0.3.1"):
    command, environment = [sys.executable, "-c", program], create_released_environment(version)
    return pickle.loads(
        subprocess.check_output(command, input=pickle.dumps(argument), env=environment)
    )


def draw_import(generator):
    source = generator.choice([None, "a", "a", "b", "b", "c"])
    return draw_periods(generator, TIMES.stop), source, generator.random() < 0.25


@pytest.mark.parametrize("version", ["0.3.1", "0.4.0"])
def test_imports_follow_the_reference_model_through_the_upgrade(tmp_path, version):
    generator, rows = random.Random(0), np.full((len(TIMES), 8), np.pi, np.float32)
    rows[:, 0] = np.subtract(TIMES, START)
    sites = [
        (
            str(tmp_path / str(index)),
            rows,
            np.float64(TIMES),
            [draw_import(generator) for _ in range(8)],
        )
        for index in range(10)
    ]
    for (directory, *_), imports in zip(
        sites, run_released(_IMPORT_LABELS, sites, version), strict=True
    ):
        reference = ReferenceModel()
        for seconds in TIMES:
            reference.add_row(seconds)
        for arguments in imports:
            reference.import_labels(*arguments)
        for _ in range(10):
            with open_store(directory) as store:
                assert get_labels(store) == reference.get_labels()
                arguments = generator.choice([generator.choice(imports), draw_import(generator)])
                try:
                    add_labels(store, *arguments)
                    reference.import_labels(*arguments)
                except ValueError as error:
                    if "the earliest label is" not in str(error):
                        raise


@pytest.mark.parametrize("version", ["0.3.1", "0.4.0"])
def test_released_line_keeps_its_rank_for_the_rows_after_its_import(tmp_path, version):
    timetable, rows = [(START, START + 7200, 10)], np.float32([[0, *7 * [np.pi]]])
    site = str(tmp_path), rows, np.float64([START]), [(timetable, "timetable", False)]
    run_released(_IMPORT_LABELS, [site], version)
    with open_store(tmp_path) as store:
        record_rows(store, [START + 1500, START + 3000, START + 5100])
        add_labels(
            store, [(START + 1200, START + 2400, 3), (START + 4800, START + 6000, 4)], "staff"
        )
    with open_store(tmp_path) as store:
        add_labels(store, timetable, "timetable")
        expected = {START: 10, START + 1500: 3, START + 3000: 10, START + 5100: 4}
        assert get_labels(store) == expected


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize(("feature_count", "decimal_count"), [(3, 0), (8, 0), (8, 4)])
def test_full_window_keeps_every_sample_and_learns_none_again(
    tmp_path, feature_count, decimal_count, is_reset
):
    labels, times = np.arange(4000) // 25 % 4, START + 0.5 + np.arange(4000)
    rows = np.random.default_rng(0).normal(3 * labels[:, None], 0.6, (4000, feature_count))
    rows, path = (rows + 5 * np.arange(feature_count)).round(decimal_count), tmp_path / "model"
    arguments = str(path), rows, labels, times, is_reset
    expected, sample_counts, prototypes = run_released(_SAVE_MODEL, arguments)
    model = SiteModel.from_records(SiteModel.load(path).export_records())
    assert all(map(np.array_equal, model.get_samples(), expected))
    assert model.add_samples(rows[:-60], labels[:-60], times[:-60]) == 0
    upload = model.build_upload()
    assert upload.classes == (0, 1, 2, 3, 5)
    # Only the corrected samples, their blocks and the open blocks may be missing.
    assert sum(upload.sample_counts) > len(expected[1]) - 40
    if decimal_count:
        assert upload.sample_counts == sample_counts
        assert is_reset or np.array_equal(upload.get_prototypes(), prototypes)
    # The replay corrects the label 5, and restores the samples that were withdrawn.
    assert np.count_nonzero(expected[1] == 5) < model.add_samples(rows, labels, times) <= 60
    assert 5 not in model.get_samples()[1]
