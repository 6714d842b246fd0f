"""Time a million samples, recorded rows and labels at one site, and measure its peak memory.

    python benchmarks/samples.py --baseline ../released/.venv/bin/python

Each case runs in a new process, alternately in each environment, and checks its samples' labels.
"""

import argparse
import resource
import subprocess
import sys
import tempfile
import time

import numpy as np

from protoblend import create_encoder
from protoblend.site.labels import create_periods
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.store import SiteStore

ROW_COUNT, BATCH_SIZE = 1_000_000, 1000
# The rows fill a week.
STEP_SECONDS, START_TIME = 0.6, 1_800_000_000
# Name: the feature count, their decimals, whether the labels arrive after the rows, and how long
# a count lasts.
CASES = {
    "samples of 64 floats": (64, 4, False, 60),
    "samples of 8 integers": (8, 0, False, 60),
    "rows and labels, 8 integers": (8, 0, True, 60),
    "rows and labels, 256 floats": (256, 4, True, 60),
    "rows and labels, 256 floats, a new count in each": (256, 4, True, 0.5),
}


def run_case(feature_count, decimal_count, has_late_labels, count_seconds):
    """Return the CPU seconds of adding and saving everything, and of one upload afterwards."""

    def get_counts(times):
        return ((times - START_TIME) // count_seconds % 21).astype(int)

    random, times = np.random.default_rng(0), START_TIME + STEP_SECONDS * np.arange(ROW_COUNT)
    seconds = 0.0
    with tempfile.TemporaryDirectory() as directory, SiteStore(directory) as store:
        store.set_encoder(create_encoder(feature_count))
        store.save()
        for batch in times.reshape(-1, BATCH_SIZE):
            rows = 3 * get_counts(batch)[:, None] + random.normal(size=(len(batch), feature_count))
            rows, start = rows.round(decimal_count).astype(np.float32), time.process_time()
            if has_late_labels:
                store.row_history.add_rows(rows, batch)
            else:
                store.model.add_samples(rows, get_counts(batch), batch)
            seconds += time.process_time() - start
        start = time.process_time()
        if has_late_labels:
            import_labels(store, create_periods(times, get_counts(times), None, 900, "door"))
        store.save()
        seconds, start = seconds + time.process_time() - start, time.process_time()
        upload = store.model.build_upload()
        _, labels, sample_times = store.model.get_samples()
        if len(upload.classes) != 21 or not np.array_equal(labels, get_counts(sample_times)):
            raise SystemExit("the samples are wrong")
        return seconds, time.process_time() - start


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baseline", help="the Python of another environment")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--case", choices=CASES, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.case:
        seconds, upload_seconds = run_case(*CASES[options.case])
        size_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
        print(f"{seconds:.1f} s of CPU, {upload_seconds:.2f} s for an upload, {size_mb:.0f} MB")
        return
    for case in CASES:
        for python in options.repeats * [*filter(None, [options.baseline, sys.executable])]:
            result = subprocess.check_output([python, __file__, "--case", case], text=True)
            print(f"{case}, {python}: {result}", end="", flush=True)


if __name__ == "__main__":
    main()
