"""Blends of small cohorts in which most sites have labelled only their empty room.

Each fleet is computed once healthy, and once with one more holder whose values are wrong.
"""

import argparse
from collections import Counter

import numpy as np

from protoblend.aggregation import PreparedRound
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION, RoundRecord
from protoblend.protocol.uploads import Upload, create_upload

TAGS = {"room_type": "bus", "hardware": "ap1"}
# Errors are in units of the signal of one person. Gains alone cause up to 4.
GROSS_ERROR = 30
# The numbers of sites that have labelled only their empty room, from which each fleet draws one.
EMPTY_COUNTS = (3, 8, 25)


def draw_fleet(
    seed: int, tags: dict[str, str], empty_counts=EMPTY_COUNTS
) -> tuple[np.ndarray, dict[str, Upload], Upload]:
    """Return the true class means, the healthy uploads, and the upload of a faulty holder."""
    rng = np.random.default_rng(seed)
    dimension, has_means = rng.choice([8, 16, 64]), rng.random() < 0.5
    counts, half_count = np.arange(CLASS_COUNT), rng.choice([0.5, 3, 1000])
    signal = (1 - 0.5 ** (counts / half_count)) / (1 - 0.5 ** (1 / half_count))
    curve = rng.choice([0, -60]) + np.outer(signal, rng.normal(size=dimension))
    gain_range, noise = rng.choice([0, 0.5, 2]), rng.choice([0.02, 0.1, 0.3])

    def draw_upload(classes, rows=curve) -> Upload:
        rows = rng.normal(rows + rng.uniform(-gain_range, gain_range), noise)
        mean = {"unlabelled_mean": rows[rng.integers(3)], "unlabelled_count": 300}
        classes = list(map(int, classes))
        return create_upload(
            "default",
            classes,
            [30] * len(classes),
            rows[classes],
            tags | {"peers_only": ""},
            **mean if has_means else {},
        )

    def draw_classes():
        first = rng.choice([0, 0, rng.integers(8)])
        return range(first, first + rng.integers(1 + (first == 0), 12))

    class_lists = [[0]] * rng.choice(empty_counts) + [[]] * 2
    class_lists += [draw_classes() for _ in range(rng.integers(1, 6))]
    uploads = {f"bus-{index}": draw_upload(item) for index, item in enumerate(class_lists)}
    classes, size = draw_classes(), rng.choice([-1, 1]) * 10 ** rng.uniform(2, 4)
    is_wrong = counts[:, None] == rng.choice(classes)
    faulty_rows = [curve + size, curve * abs(size), curve + size * is_wrong][rng.integers(3)]
    return curve, uploads, draw_upload(classes, faulty_rows)


def score_fleet(
    seed: int, algorithm_version: int, has_tags: bool = True, empty_counts=EMPTY_COUNTS
) -> Counter:
    curve, uploads, faulty = draw_fleet(seed, TAGS if has_tags else {}, empty_counts)
    record, figures = RoundRecord(round=1, algorithm_version=algorithm_version), Counter()
    for name, fleet in ("healthy", uploads), ("faulty", uploads | {"bus-faulty": faulty}):
        for blend in PreparedRound(record, fleet, "").compute_blends(list(uploads)):
            errors = blend.get_prototypes() - curve[list(blend.classes)] if blend.classes else [0]
            is_wrong = np.abs(errors).max() > GROSS_ERROR
            figures[f"{name} fleets: blends"] += 1
            figures[f"{name} fleets: blends with a gross error"] += int(is_wrong)
            figures[f"{name} fleets: classes in other blends"] += len(blend.classes) * (
                not is_wrong
            )
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleets", type=int, default=500)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--versions", type=int, nargs="+", default=[NEWEST_ALGORITHM_VERSION])
    parser.add_argument("--no-tags", action="store_true")
    parser.add_argument("--empty-counts", type=int, nargs="+", default=EMPTY_COUNTS)
    options = parser.parse_args()
    for version in options.versions:
        totals = Counter()
        for seed in range(options.seed, options.seed + options.fleets):
            totals.update(score_fleet(seed, version, not options.no_tags, options.empty_counts))
        print(f"algorithm version {version}", *(f"  {k}: {v}" for k, v in totals.items()), sep="\n")


if __name__ == "__main__":
    main()
