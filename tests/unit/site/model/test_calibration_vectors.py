"""The published vectors match the site model and the steps in docs/algorithm-reference.md."""

import json
from pathlib import Path

import numpy as np
import pytest

from protoblend.site.arrays import ClassMeans
from protoblend.site.model.fit.calibration import fit_calibration

DOCUMENT = json.loads((Path(__file__).parents[4] / "docs/vectors/calibration.json").read_text())


def calibrate_with_site_model(own, blend, scales):
    def whiten(rows):
        return rows / scales

    return fit_calibration(own, np.zeros(len(own.labels)), blend, whiten).estimate_means(whiten)


def build_documented_kernels():
    c = np.arange(21)
    u, v = np.log(1 + c / 5) / np.log(5), 1 - np.exp(-c / 8)
    gaps = np.subtract.outer(u, u) ** 2
    kernels = [np.outer(c, c), np.outer(v, v), np.exp(-gaps / 0.5), np.exp(-gaps / 0.08)]
    kernels += [np.minimum.outer(u, u), np.outer(c == 0, c == 0), np.eye(21)]
    centered = [(np.eye(21) - 1 / 21) @ kernel @ (np.eye(21) - 1 / 21) for kernel in kernels]
    return [21 * kernel / np.trace(kernel) for kernel in centered]


def calibrate_as_documented(own, blend, scales):
    k, m = len(own.labels), len(blend.labels)
    blocks = [(rows - rows.mean(axis=0)) / scales for rows in (own.means, blend.means) if len(rows)]
    values = np.vstack(blocks)
    scatter = values @ values.T / len(scales)
    a, b = 1 + np.diag(scatter)[:k].mean(), 1 + np.diag(scatter)[k:].sum() / max(m, 1)

    labels = np.r_[own.labels, blend.labels, 0:21].astype(int)
    is_peer = np.r_[np.zeros(k), np.ones(m), np.zeros(21)]
    site, peer = np.outer(1 - is_peer, 1 - is_peer), np.outer(is_peer, is_peer)
    kernels = [kernel[np.ix_(labels, labels)] for kernel in build_documented_kernels()]
    sampling = np.diag(np.r_[1 / own.counts, np.zeros(m + 21)])
    q = min(k / 20, 1) ** 2
    factors = [q * a * site, q * b * peer, min(100 * a, b)] if m else [a * site]
    terms = [factor * kernel for factor in factors for kernel in kernels] + [sampling]
    if m:
        terms.append(np.diag(np.r_[np.zeros(k), 7 / blend.counts, np.zeros(21)]))
    fixed = 1000 * (a * site + b * peer) + 1e-8 * np.diag(np.where(is_peer, b, a)) + sampling

    terms, weights, seen = np.array(terms), np.full(len(terms), 1 / len(terms)), slice(k + m)
    for iteration in range(16):
        covariance = fixed + np.tensordot(weights, terms, 1)
        precision = np.linalg.inv(covariance[seen, seen])
        for index, term in enumerate(terms[:, seen, seen]):
            ratio = np.trace(precision @ scatter @ precision @ term) / np.trace(precision @ term)
            weights[index] *= np.clip(ratio, 0.01, 100) ** (2 if iteration < 12 else 1)
    gains = covariance[k + m :, seen] @ precision
    means = gains @ values
    if m >= 2:
        peers = slice(k, k + m)
        shape = covariance[:, peers] @ np.linalg.solve(covariance[peers, peers], values[k:])
        information = np.sum(shape[:k] * (precision[:k, :k] @ shape[:k])) + 25
        strength = np.sum(shape[:k] * (precision @ values)[:k]) / information
        means += strength * (shape[k + m :] - gains[:, :k] @ shape[:k])
    return means * scales + own.means.mean(axis=0)


@pytest.mark.parametrize("calibrate", [calibrate_with_site_model, calibrate_as_documented])
@pytest.mark.parametrize("vector", DOCUMENT["vectors"], ids=lambda vector: vector["name"])
def test_calibration_matches_the_vector(calibrate, vector):
    scales = np.array(vector["noise_scales"])
    own, blend = (
        ClassMeans(
            np.array(rows["classes"], int),
            np.array(rows[count_name], float),
            np.reshape(rows["prototypes"], (-1, len(scales))),
        )
        for rows, count_name in ((vector["own"], "sample_counts"), (vector["blend"], "support"))
    )
    means = calibrate(own, blend, scales)
    np.testing.assert_allclose(means, vector["means"], rtol=0, atol=DOCUMENT["tolerance"])
