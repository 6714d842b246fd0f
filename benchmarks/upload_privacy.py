"""How well an observer of a site's uploads can estimate its samples.

Each figure is the root mean square error in standard deviations. The class's mean has the error 1,
and the mean of a sample's block 0.82. The observer knows which samples each upload has, the
encoder and the correlations. It weighs uploads equally or by age, whichever is better.
`nan` marks a replay that the site does not publish.
"""

import argparse
import itertools
import os
from collections.abc import Iterator, Sequence
from typing import NamedTuple
from unittest import mock

import numpy as np
from numpy.typing import NDArray

from protoblend import SiteModel, create_encoder
from protoblend.site.encoder import FeatureEncoder
from protoblend.site.samples.prototypes import compute_prototypes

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
    # Whether the device keeps its secret. Otherwise each deletion wipes the device.
    keeps_secret: bool = False


HISTORIES = {
    "4 deletions": History("deletion"),
    "100 deletions": History("deletion", repeat_count=25),
    "35 deletions, 7 rows": History("deletion", row_count=7),
    "100 deletions, rerounded": History("deletion", repeat_count=25, jitter=1e-3),
    "100 deletions, changed by 3%": History("deletion", repeat_count=25, jitter=0.03),
    "100 deletions, secret kept": History("deletion", repeat_count=25, keeps_secret=True),
    "35 resets, 7 rows, rerounded": History("reset", row_count=7, jitter=1e-3),
    "100 resets, changed by 3%": History("reset", repeat_count=25, jitter=0.03),
    "100 resets, rerounded": History("reset", repeat_count=25, jitter=1e-3),
    "100 replays": History("replay", repeat_count=25),
    "100 replays in runs": History("replay", repeat_count=25, is_in_runs=True),
    "680 replays in runs": History("replay", repeat_count=170, is_in_runs=True),
    "100 replays, held row": History("replay", repeat_count=25, held_count=2),
    "100 replays, rerounded": History("replay", repeat_count=25, jitter=1e-3),
}


def create_model(encoder: FeatureEncoder, secret: object) -> SiteModel:
    with mock.patch.dict(os.environ, PROTOBLEND_MASK_SECRET=str(secret)):
        return SiteModel(encoder)


def observe_uploads(
    history: History, rows: Floats, encoder: FeatureEncoder, seed: int
) -> Observations:
    random, model = np.random.default_rng(seed), create_model(encoder, seed)
    counts = np.zeros(len(rows))
    blocks = history.repeat_count * [*itertools.combinations(range(len(rows)), 3)]
    for step, block in enumerate(sorted(blocks) if history.is_in_runs else blocks):
        if history.event == "reset":
            model = model.create_successor(encoder)
        elif history.event == "deletion":
            model = create_model(encoder, seed if history.keeps_secret else (seed, step))
        counts *= history.event == "replay"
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


def measure_identification(
    rows: Floats, encoder: FeatureEncoder, secret_count: int = 60, trial_count: int = 4
) -> tuple[float, float]:
    """Return how often the upload of a block of `rows` identifies it, and its exact mean does.

    The observer masks every block with `secret_count` secrets of its own. It takes the nearest
    of those uploads, or the likeliest block under a normal distribution, whichever is better.
    """
    blocks = np.array([*itertools.combinations(rows, 3)], np.float64)
    uploads = np.zeros((secret_count + trial_count, len(blocks), encoder.dimension))
    for secret, index in np.ndindex(uploads.shape[:2]):
        model = create_model(encoder, secret)
        model.add_samples(blocks[index], [1] * 3)
        uploads[secret, index] = compute_prototypes(model.sample_store, encoder).means[0]
    uploads /= uploads.std(axis=(0, 1))
    known, observed = uploads[:secret_count], np.concatenate(uploads[secret_count:])
    costs = []
    for own in known.swapaxes(0, 1):
        covariance = np.atleast_2d(np.cov(own.T))
        covariance = 0.7 * covariance + np.diag(0.3 * covariance.diagonal() + 1e-6)
        offsets = observed - own.mean(axis=0)
        squares = (offsets @ np.linalg.inv(covariance) * offsets).sum(axis=1)
        distances = np.square(observed[:, None] - own).sum(axis=2).min(axis=1)
        costs.append([distances, squares + np.linalg.slogdet(covariance)[1]])
    is_correct = np.argmin(costs, axis=0) == np.tile(np.arange(len(blocks)), trial_count)
    sums = np.unique((blocks.sum(axis=1) / np.ptp(rows)).round(4), axis=0)
    return float(is_correct.mean(axis=1).max()), len(sums) / len(blocks)


def list_rows(values: Sequence[float], feature_count: int) -> Floats:
    return np.array([*itertools.product(values, repeat=feature_count)], np.float64)


_PAIRS, _VALUES = list_rows([1, 2, 3], 2), list_rows(range(1, 17), 1)
GUESSABLE_ROWS = {
    "4 features of 2 values": list_rows([1, 2], 4),
    "2 features of 3 values": _PAIRS,
    "the same, times 0.371": 0.371 * _PAIRS,
    "the same, with their sum and difference": _PAIRS @ [[1, 0, 1, 1], [0, 1, 1, -1]],
    "the same, in 16 random combinations": _PAIRS @ np.random.default_rng(0).normal(size=(2, 16)),
    "16 values": _VALUES,
    "16 values in 8 proportional columns": _VALUES * np.arange(1, 9),
    "16 values in 32 proportional columns": _VALUES * np.arange(1, 33),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=8)
    parser.add_argument("--histories", nargs="+", choices=HISTORIES, default=HISTORIES)
    parser.add_argument("--guess", action="store_true", help="try every block of few values")
    options = parser.parse_args()
    if options.guess:
        for name, rows in GUESSABLE_ROWS.items():
            rate, exact_rate = measure_identification(rows, create_encoder(rows.shape[1]))
            print(f"{name}: {rate:.1%}, exact mean {exact_rate:.1%}", flush=True)
        return
    seeds = range(options.seeds)
    print(f"| | {' | '.join(SIGNALS)} |\n{'|---' * (len(SIGNALS) + 1)}|")
    for name in options.histories:
        errors = (measure_error(HISTORIES[name], signal_name, seeds) for signal_name in SIGNALS)
        print(f"| {name} | {' | '.join(f'{error:.2f}' for error in errors)} |", flush=True)


if __name__ == "__main__":
    main()
