"""CSV input for the site agent, and the parsing of its output."""

import csv
import io

import numpy as np

FEATURE_COUNT = 12


class PipeInput(io.StringIO):
    def seekable(self):
        return False


def draw_features(labels, seed, feature_count=FEATURE_COUNT, slope=1.0):
    """Each feature grows with the count at its own rate, so the column order matters."""
    slopes = slope * np.linspace(0.2, 2, feature_count)
    noise = np.random.default_rng(seed).normal(0, 0.1, (len(labels), feature_count))
    return np.float32(np.outer(labels, slopes) + noise)


def format_rows(features, labels=None, *, has_header=True, order=None, **extra_columns):
    """Return CSV. A label may be None. `order` permutes the feature columns."""
    order = range(features.shape[1]) if order is None else order
    columns = {"label": [None] * len(features) if labels is None else labels, **extra_columns}
    columns |= {f"f{index}": features[:, index].tolist() for index in order}
    rows = [columns] * has_header + list(zip(*columns.values(), strict=True))
    return "".join(",".join("" if x is None else str(x) for x in row) + "\n" for row in rows)


def parse_counts(output):
    return [int(row["count"]) if row["count"] else None for row in csv.DictReader(output.split())]
