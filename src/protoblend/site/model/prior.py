"""The prior probability of each count, from the site's labels and its peers' frequencies."""

import numpy as np

from protoblend.site.model.arrays import ClassMeans, Floats, Integers, compute_softmax

# Of the kernels that smooth the site's histogram, in counts.
_BANDWIDTHS = np.array([0.01, 1.5, 4.0])
_ITERATION_COUNT = 10
# The candidate that needs no labels starts with the weight of this many runs.
_PEER_RUN_COUNT = 2.0
# Occupancy changes, so no count in the range is ruled out however many samples lack it.
_UNIFORM_SHARE = 0.12
# Above the room's likely capacity, that share fades once the site has this many samples.
_FLOOR_SAMPLE_COUNT = 100.0
# The prior probability that the site's room holds as many people as its peers' rooms.
_FULL_RANGE_PROBABILITY = 0.8


def estimate_class_prior(labels: Integers, blend: ClassMeans | None, class_count: int) -> Floats:
    """Mix smoothed histograms and the blend's support by leave-one-out likelihood.

    A run of equal `labels` counts once, so a staged recording says little about frequencies.
    """
    runs = labels[np.diff(labels, prepend=-1) != 0]
    counts = np.bincount(runs, minlength=class_count)[:class_count]
    uniform = np.full(class_count, 1 / class_count)
    candidates = uniform[None]
    if blend is not None:
        support = np.bincount(blend.labels, blend.counts, class_count)[:class_count]
        # Peers in smaller rooms lack the higher counts that the site itself has seen.
        support[blend.labels[-1] + 1 :] = blend.counts[-1]
        candidates = (support[None] + 1e-9) / (support + 1e-9).sum()
    in_range = _estimate_range_weights(candidates[0], counts)
    held_out = candidates = candidates * in_range
    run_count = counts.sum()
    # A visit that stages each count once says nothing about their frequencies.
    if counts.max() > 1:
        classes = np.arange(class_count)
        gaps = (classes[:, None] - classes) / _BANDWIDTHS[:, None, None]
        smoothers = np.exp(-np.square(gaps) / 2)
        # The empty room is no neighbour of any count.
        smoothers[:, 0, 1:] = smoothers[:, 1:, 0] = 0
        smoothers *= np.maximum(in_range[:, None] / in_range[0], 1e-9)
        smoothers /= smoothers.sum(axis=1, keepdims=True)
        sums = smoothers @ counts
        others = np.maximum(sums - np.diagonal(smoothers, axis1=1, axis2=2), 0) / (run_count - 1)
        candidates = np.concatenate([candidates, sums / run_count])
        held_out = np.concatenate([held_out, others])
    weights = np.ones(len(candidates))
    for _ in range(_ITERATION_COUNT):
        weights *= held_out @ (counts / (weights @ held_out + 1e-12))
        weights += np.append(_PEER_RUN_COUNT, np.full(len(weights) - 1, 0.5))
        weights /= weights.sum()
    floor = np.maximum(in_range / in_range[0], 1 / (1 + len(labels) / _FLOOR_SAMPLE_COUNT) ** 2)
    prior = (1 - _UNIFORM_SHARE) * (weights @ candidates) + _UNIFORM_SHARE * uniform * floor
    return np.asarray(prior / prior.sum())


def _estimate_range_weights(frequencies: Floats, run_counts: Integers) -> Floats:
    """Return the factors that average `frequencies` over the room's unknown capacity."""
    if not run_counts[1:].any():
        return np.ones_like(frequencies)
    is_possible = np.arange(len(frequencies)) >= np.flatnonzero(run_counts)[-1]
    log_posterior = np.log((1 - _FULL_RANGE_PROBABILITY) / len(frequencies)) * is_possible
    log_posterior[-1] = np.log(_FULL_RANGE_PROBABILITY)
    totals = np.cumsum(frequencies)
    log_posterior -= run_counts.sum() * np.log(totals)
    posterior = compute_softmax(np.where(is_possible, log_posterior, -np.inf)) * is_possible
    return np.asarray(np.cumsum((posterior / totals)[::-1])[::-1])
