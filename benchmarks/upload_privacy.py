"""How well an observer of a site's uploads can estimate its samples.

Each figure is the root mean square error in standard deviations. The class's mean has the error 1,
and the mean of a sample's block 0.82. The observer knows which samples each upload has, the
encoder and the correlations. It weighs uploads equally or by age, whichever is better.
`nan` marks a replay that the site does not publish. That table also runs on version 0.3.1.
"""

import argparse
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend import SiteModel, create_encoder
from protoblend.site.encoder import FeatureEncoder

Floats = NDArray[np.float64]
# Of each upload: how often it has each row, and the sum of its samples.
Observations = Iterator[tuple[Floats, Floats]]


class Signal(NamedTuple):
    """A row is `latent @ mixing` plus `noise_scale` of noise, rounded to `step` unless it is 0."""

    mixing: Floats
    noise_scale: float = 0.0
    step: float = 0.0


class ProjectionEncoder:
    def __init__(self, weights: Floats) -> None:
        self.space, self.weights = "projection", weights
        self.feature_count, self.dimension = weights.shape

    def encode(self, features: NDArray[np.float32]) -> Floats:
        return features @ self.weights


class QuadraticEncoder(ProjectionEncoder):
    """Not affine, so the site masks its embeddings. They still decode linearly."""

    def __init__(self, weights: Floats) -> None:
        super().__init__(weights)
        self.feature_count //= 2

    def encode(self, features: NDArray[np.float32]) -> Floats:
        return super().encode(np.hstack([features, np.square(features) / 4]))


SIGNALS = {
    "64 floats": Signal(np.eye(64)),
    "32 integers": Signal(10 * np.eye(32), step=1),
    "3 integers": Signal(10 * np.eye(3), step=1),
    "common factor": Signal(np.ones((1, 100)), noise_scale=0.3),
    "common factor of integers": Signal(np.full((1, 24), 10.0), noise_scale=3, step=1),
    "8 floats in 512": Signal(np.eye(8)),
    "8 floats in 512, quadratic": Signal(np.eye(8)),
}


class History(NamedTuple):
    """Before each block of `row_count` rows is added, `event` happens."""

    event: str
    row_count: int = 4
    repeat_count: int = 1
    # New for each block, in standard deviations, as from another rounding.
    jitter: float = 0.0
    is_in_runs: bool = False
    # How often a block has its first row.
    held_count: int = 1


HISTORIES = {
    "4 deletions": History("deletion"),
    "100 deletions": History("deletion", repeat_count=25),
    "35 deletions, 7 rows": History("deletion", row_count=7),
    "100 deletions, rerounded": History("deletion", repeat_count=25, jitter=1e-3),
    "100 deletions, changed by 3%": History("deletion", repeat_count=25, jitter=0.03),
    "100 resets, rerounded": History("reset", repeat_count=25, jitter=1e-3),
    "100 replays": History("replay", repeat_count=25),
    "100 replays in runs": History("replay", repeat_count=25, is_in_runs=True),
    "100 replays, held row": History("replay", repeat_count=25, held_count=2),
    "100 replays, rerounded": History("replay", repeat_count=25, jitter=1e-3),
}


def observe_uploads(
    history: History, rows: Floats, encoder: FeatureEncoder, seed: int
) -> Observations:
    random, model, counts = np.random.default_rng(seed), SiteModel(encoder), np.zeros(len(rows))
    blocks = history.repeat_count * [*itertools.combinations(range(len(rows)), 3)]
    for step, block in enumerate(sorted(blocks) if history.is_in_runs else blocks):
        if history.event != "replay":
            is_reset = history.event == "reset"
            model = model.create_successor(encoder) if is_reset else SiteModel(encoder)
            counts[:] = 0
        indices = np.repeat(block, [history.held_count, 1, 1])
        features = rows[indices]
        features += random.normal(0, history.jitter * rows.std(), features.shape)
        model.add_samples(features, [1] * len(indices), 1000.5 * step + np.arange(len(indices)))
        upload = model.build_upload()
        if upload.classes and upload.sample_counts[0] == counts.sum() + len(indices):
            counts += np.bincount(indices, minlength=len(rows))
            yield counts.copy(), counts.sum() * upload.get_prototypes()[0].astype(np.float64)


def estimate_rows(history: History, counts: Floats, sums: Floats) -> Iterator[Floats]:
    """Yield the least-squares estimates with each weighting of the uploads."""
    systems = [(counts, sums)]
    if history.event == "replay":
        systems.append((np.diff(counts, axis=0, prepend=0), np.diff(sums, axis=0, prepend=0)))
    for (left, right), power in itertools.product(systems, (0, 0.5, 1)):
        weights = np.arange(4, len(left) + 4.0)[:, None] ** -power
        yield np.linalg.pinv(weights * left) @ (weights * right)


def measure_error(history: History, signal_name: str, seeds: Sequence[int]) -> float:
    signal, errors = SIGNALS[signal_name], []
    rank, feature_count = signal.mixing.shape
    for seed in seeds:
        random = np.random.default_rng([seed, 1])
        rows = random.normal(size=(history.row_count, rank)) @ signal.mixing
        rows += random.normal(0, signal.noise_scale, rows.shape)
        rows = signal.step * (rows / signal.step).round() if signal.step else rows
        decoding = np.linalg.pinv(signal.mixing)
        latent, encoder = rows @ decoding, create_encoder(feature_count)
        if signal_name.endswith("512"):
            encoder = ProjectionEncoder(random.normal(size=(feature_count, 512)))
            decoding = np.linalg.pinv(encoder.weights) @ decoding
        elif signal_name.endswith("quadratic"):
            encoder = QuadraticEncoder(random.normal(size=(2 * feature_count, 512)))
            decoding = np.linalg.pinv(encoder.weights)[:, :feature_count] @ decoding
        uploads = [*observe_uploads(history, rows, encoder, seed)]
        if len(uploads) < history.row_count:
            # The site recognizes the replay, and publishes nothing new.
            return np.nan
        counts, sums = map(np.array, zip(*uploads, strict=True))
        estimates = estimate_rows(history, counts, sums @ decoding)
        errors.append([np.square(estimate - latent).mean() for estimate in estimates])
    return float(np.sqrt(np.mean(errors, axis=0).min()))


def measure_identification(values: Sequence[float], encoder: FeatureEncoder) -> tuple[float, float]:
    """Return how often the upload of a block of rows of `values` identifies it, and its mean does.

    The observer tries every block. Each has one upload, so further deletions do not help.
    """
    rows = itertools.product(values, repeat=encoder.feature_count)
    blocks, prototypes = np.array([*itertools.combinations(rows, 3)], np.float64), set()
    for block in blocks:
        model = SiteModel(encoder)
        model.add_samples(block, [1] * 3)
        prototypes.add(model.build_upload().prototypes)
    sums = np.unique((blocks.sum(axis=1) / np.ptp(values)).round(4), axis=0)
    return len(prototypes) / len(blocks), len(sums) / len(blocks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=8)
    parser.add_argument("--histories", nargs="+", choices=HISTORIES, default=HISTORIES)
    parser.add_argument("--guess", action="store_true", help="try every block of few values")
    options = parser.parse_args()
    if options.guess:
        for value_count, feature_count in (2, 4), (3, 2), (3, 3), (4, 2), (6, 2), (16, 1):
            for step in 1, 0.371, 1 / 255:
                values = step * np.arange(1, 1 + value_count)
                rates = measure_identification(values, create_encoder(feature_count))
                print(f"{feature_count} of {value_count} values, step {step:.3g}: ", end="")
                print("{:.1%}, exact {:.1%}".format(*rates))
        return
    seeds = range(options.seeds)
    print(f"| | {' | '.join(SIGNALS)} |\n{'|---' * (len(SIGNALS) + 1)}|")
    for name in options.histories:
        errors = (measure_error(HISTORIES[name], signal_name, seeds) for signal_name in SIGNALS)
        print(f"| {name} | {' | '.join(f'{error:.2f}' for error in errors)} |", flush=True)


if __name__ == "__main__":
    main()
