"""The three strategies in plain float64 NumPy. Each returns blends and support."""

import numpy as np

from protoblend.aggregation.rule import PeerParameters


def compute_support(weights, sample_counts):
    return 1 / np.sum(weights**2 / np.minimum(sample_counts, 1000), axis=-1)


def compute_lower_median(values):
    return np.sort(values, axis=0)[(len(values) - 1) // 2]


def blend_fedproto(prototypes, sample_counts):
    blends, support = np.zeros(prototypes.shape), np.zeros(sample_counts.shape)
    for label in np.flatnonzero(sample_counts.any(axis=0)):
        holders = np.flatnonzero(sample_counts[:, label])
        blends[:, label] = prototypes[holders, label].mean(axis=0, dtype=np.float64)
        support[:, label] = compute_support(1 / len(holders), sample_counts[holders, label])
    return blends, support


def blend_fedapa(prototypes, sample_counts, temperature=0.5):
    blends, support = blend_fedproto(prototypes, sample_counts)
    for label in np.flatnonzero(sample_counts.any(axis=0)):
        holders = np.flatnonzero(sample_counts[:, label])
        rows = prototypes[holders, label].astype(np.float64)
        directions = rows / np.linalg.norm(rows, axis=1, keepdims=True)
        weights = np.exp(directions @ directions.T / temperature)
        weights /= weights.sum(axis=1, keepdims=True)
        blends[holders, label] = weights @ rows
        support[holders, label] = compute_support(weights, sample_counts[holders, label])
    return blends, support


def compute_pooled_distances(prototypes, reliabilities, overlap_penalty):
    distances = np.full((len(prototypes),) * 2, np.inf)
    for site, rows in enumerate(prototypes):
        terms = reliabilities[site] * reliabilities
        evidence = terms.sum(axis=1)
        peers = np.flatnonzero(evidence)
        peers = peers[peers != site]
        squared = ((prototypes[peers] - rows) ** 2).sum(axis=2)
        penalty = 1 + overlap_penalty * (1 - evidence[peers] / reliabilities[site].sum())
        distances[site, peers] = (terms[peers] * squared).sum(axis=1) / evidence[peers] * penalty
    return distances


def blend_peer(prototypes, sample_counts, **overrides):
    """Requires that every site shares a class with at least three others."""
    parameters = PeerParameters(**overrides)
    prototypes = prototypes.astype(np.float64)
    site_count = len(prototypes)
    reliabilities = sample_counts / (sample_counts + parameters.half_weight_samples)
    distances = compute_pooled_distances(prototypes, reliabilities, parameters.overlap_penalty)
    bandwidths = np.sort(distances)[:, 2]
    sample_size = min(96, site_count)
    fleet_scale = compute_lower_median(
        bandwidths[np.arange(sample_size) * site_count // sample_size]
    )
    blends, support = np.zeros(prototypes.shape), np.zeros(sample_counts.shape)
    for label in np.flatnonzero(sample_counts.any(axis=0)):
        holders = np.flatnonzero(sample_counts[:, label])
        sample_size = min(31, len(holders))
        sample = holders[-(-np.arange(sample_size) * len(holders) // sample_size)]
        center = compute_lower_median(prototypes[sample, label])
        magnitudes = ((prototypes[:, label] - center) ** 2).sum(axis=1)
        for site in range(site_count):
            order = np.argsort(distances[site], kind="stable")
            order = order[distances[site, order] <= parameters.abstention_ratio * fleet_scale]
            peers = order[sample_counts[order, label] > 0][: int(parameters.peer_count)]
            if len(peers) == 0:
                continue
            bandwidth = distances[site, order[:3][-1]]
            excess = distances[site, peers] - distances[site, peers[0]]
            exponents = parameters.sharpness * excess / bandwidth
            weights = reliabilities[peers, label] * np.exp(-exponents) * (exponents <= 12)
            typical = compute_lower_median(magnitudes[peers[:5]])
            limit = parameters.outlier_ratio * (typical + bandwidth)
            weights *= limit / np.maximum(magnitudes[peers], limit)
            weights /= weights.sum()
            blends[site, label] = weights @ prototypes[peers, label]
            support[site, label] = compute_support(weights, sample_counts[peers, label])
    return blends, support
