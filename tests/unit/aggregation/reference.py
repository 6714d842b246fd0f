"""The three strategies in plain float64 NumPy. Each returns blends and support."""

import numpy as np

from protoblend.aggregation.peer.rule import PeerParameters


def compute_support(weights, sample_counts):
    """`weights` is `[..., holder]`, and `sample_counts` is `[holder, class]`."""
    means = np.minimum(sample_counts, 1000).sum(axis=1) / np.count_nonzero(sample_counts, axis=1)
    return 1 / np.sum(weights**2 / 2 ** np.floor(np.log2(np.minimum(means, 32))), axis=-1)


def round_support(support):
    mantissas, exponents = np.frexp(support)
    return np.ldexp(np.floor(8 * mantissas + 0.5) / 8, exponents)


def compute_lower_median(values):
    return np.sort(values, axis=0)[(len(values) - 1) // 2]


def blend_fedproto(prototypes, sample_counts):
    blends, support = np.zeros(prototypes.shape), np.zeros(sample_counts.shape)
    for label in np.flatnonzero(sample_counts.any(axis=0)):
        holders = np.flatnonzero(sample_counts[:, label])
        blends[:, label] = prototypes[holders, label].mean(axis=0, dtype=np.float64)
        support[:, label] = compute_support(1 / len(holders), sample_counts[holders])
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
        support[holders, label] = compute_support(weights, sample_counts[holders])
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


def compute_class_medians(prototypes, sample_counts):
    medians = np.zeros(prototypes.shape[1:])
    for label in np.flatnonzero(sample_counts.any(axis=0)):
        holders = np.flatnonzero(sample_counts[:, label])
        sample_size = min(31, len(holders))
        sample = holders[-(-np.arange(sample_size) * len(holders) // sample_size)]
        medians[label] = compute_lower_median(prototypes[sample, label])
    return medians


def compute_variances(prototypes, reliabilities, overlap_penalty):
    nearest = compute_pooled_distances(prototypes, reliabilities, overlap_penalty).argmin(axis=1)
    terms = reliabilities * reliabilities[nearest]
    squares = np.einsum("ic,icd->id", terms, (prototypes - prototypes[nearest]) ** 2)
    return compute_lower_median(squares / terms.sum(axis=1, keepdims=True))


def compute_offset_shares(scaled, scaled_medians, reliabilities):
    center = compute_lower_median(scaled_medians)
    typical = compute_lower_median(np.abs(scaled_medians - center).max(axis=1))
    magnitudes = np.where(reliabilities > 0, np.abs(scaled - center).max(axis=2), np.inf)
    limits = 4 * np.maximum(magnitudes.min(axis=1, keepdims=True), typical)
    shares = reliabilities * (magnitudes <= limits)
    return shares / shares.sum(axis=1, keepdims=True)


def weigh_peers(distances, limit, fleet_scale, reliabilities, magnitudes, parameters):
    """Return one site's `[peer, class]` weights."""
    weights = np.zeros(reliabilities.shape)
    order = np.argsort(distances, kind="stable")
    order = order[distances[order] <= limit]
    if len(order) == 0:
        return weights
    bandwidth = distances[order[:3][-1]]
    reference = max(distances[order[0]], 0.5 * min(bandwidth, fleet_scale))
    exponents = parameters.sharpness * np.maximum(distances - reference, 0) / bandwidth
    order = order[exponents[order] <= parameters.max_exponent]
    for label in np.flatnonzero(reliabilities[order].any(axis=0)):
        peers = order[reliabilities[order, label] > 0][: int(parameters.peer_count)]
        typical = compute_lower_median(magnitudes[peers[:5], label])
        cap = parameters.outlier_ratio * (typical + bandwidth)
        column = reliabilities[peers, label] * np.exp(-exponents[peers])
        column *= cap / np.maximum(magnitudes[peers, label], cap)
        weights[peers, label] = column / column.sum()
    return weights


def calibrate_blend(blend, support, rows, counts, reliabilities, feature_scales, is_offset_only):
    own = np.flatnonzero((counts > 0) & (support > 0))
    residuals = rows[own] - blend[own]
    mean = np.average(residuals, axis=0, weights=reliabilities[own])
    if is_offset_only or len(own) < 2:
        return blend + mean
    scaled = (residuals - mean) / feature_scales
    labels = np.arange(len(blend))
    trend = np.outer(labels, labels) / 400 + np.minimum.outer(labels, labels) / 20
    fits = []
    for trend_variance in (0.02, 0.3, 5, 100):
        prior = trend_variance * trend + np.diag(1 / np.where(support > 0, support, 1)) + 1e4
        covariance = prior[own][:, own] + np.diag(1 / np.minimum(counts[own], 1000))
        misfit = np.sum(scaled * np.linalg.solve(covariance, scaled))
        cost = np.linalg.slogdet(covariance)[1] + (len(own) - 1) * np.log(misfit)
        fits.append((cost, prior[:, own] @ np.linalg.solve(covariance, residuals - mean)))
    return blend + mean + min(fits, key=lambda fit: fit[0])[1]


def compute_mask_variances(weights, scaled, sample_counts, fleet_scale, min_shares):
    """Return the noise variance of each class and scaled feature, given one site's `weights`."""
    variances = np.zeros(scaled.shape[1:])
    for holder, label in np.argwhere(weights > 0.5):
        held = np.flatnonzero(sample_counts[holder])
        adjacent = [*held[held < label][-1:], *held[held > label][:1]]
        squares = (scaled[holder, adjacent] - scaled[holder, label]) ** 2
        steps, shares = squares.sum(axis=1), min_shares
        if adjacent:
            shares = np.maximum(shares, squares[steps.argmin()] * len(shares) / steps.min())
        norm = (weights[holder, label] - 0.5) ** 2 * steps.min(initial=fleet_scale)
        variances[label] = norm * np.minimum(shares, 1) / len(shares)
    return variances


def blend_peer(prototypes, sample_counts, is_offset_only=False, **overrides):
    """Return blends without the masking noise, support, and each coordinate's noise variance.

    Requires that every site shares a class with at least three others.
    """
    parameters = PeerParameters(**overrides)
    prototypes = prototypes.astype(np.float64)
    site_count, class_count = sample_counts.shape
    sample_size = min(96, site_count)
    sample = np.arange(sample_size) * site_count // sample_size
    reliabilities = sample_counts / (sample_counts + parameters.half_weight_samples)
    penalty = parameters.overlap_penalty
    variances = compute_variances(prototypes[sample], reliabilities[sample], penalty)
    feature_scales = np.sqrt(variances + compute_lower_median(variances))
    scaled = prototypes / feature_scales
    medians = compute_class_medians(scaled, sample_counts)
    magnitudes = ((scaled - medians) ** 2).sum(axis=2)
    distances = compute_pooled_distances(scaled, reliabilities, penalty)
    fleet_scale = compute_lower_median(np.sort(distances)[sample, 2])
    pairs = distances[np.ix_(sample, sample)]
    separation = compute_lower_median(pairs[np.isfinite(pairs)]) / fleet_scale
    exponent = parameters.sharpness * (separation / 4 - 1)
    exponent = np.clip(exponent, parameters.max_exponent, 2.5 * parameters.max_exponent)
    parameters = parameters._replace(max_exponent=exponent)
    capped_counts = np.clip(sample_counts, 1, 1000)
    noise = np.average(1 / capped_counts, axis=1, weights=reliabilities)
    ratios = np.maximum(
        parameters.abstention_ratio, 1 + noise / compute_lower_median(noise[sample])
    )
    shares = compute_offset_shares(scaled, medians[sample_counts.any(axis=0)], reliabilities)
    site_means = np.einsum("jc,jcd->jd", shares, prototypes)
    blends, support = np.zeros(prototypes.shape), np.zeros(sample_counts.shape)
    mask_variances = np.zeros(prototypes.shape)
    for site in range(site_count):
        limit = ratios[site] * fleet_scale
        weights = weigh_peers(
            distances[site], limit, fleet_scale, reliabilities, magnitudes, parameters
        )
        is_filled = weights.any(axis=0)
        if not is_filled.any():
            continue
        support[site, is_filled] = compute_support(weights.T[is_filled], sample_counts)
        coupling = parameters.alignment * weights.T
        targets = np.einsum("jc,jcd->cd", weights, prototypes) - coupling @ site_means
        blend = np.linalg.solve(np.eye(class_count) - coupling @ shares, targets)
        own = prototypes[site], sample_counts[site], reliabilities[site]
        blend = calibrate_blend(blend, support[site], *own, feature_scales, is_offset_only)
        blends[site, is_filled] = blend[is_filled]
        mask_variances[site] = feature_scales**2 * compute_mask_variances(
            weights, scaled, sample_counts, fleet_scale, 5 * variances / feature_scales**2
        )
    return blends, round_support(support), mask_variances
