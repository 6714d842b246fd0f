"""The directions in which a site's rows have drifted, which the metric then discounts.

Drift has a few preferred directions. Its size at each count is unknown, so correcting for it fails,
but a count that ignores those directions does not depend on that size. See journal/drift.md.
"""

import numpy as np

from protoblend.site.arrays import Floats
from protoblend.site.model.adaptation.alignment import Sample
from protoblend.site.model.fit.curve import LabelledCurve, compute_class_positions
from protoblend.site.model.fit.labelled import ScaledSite
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import RUN_LENGTH, split_runs

# A line through fewer runs leaves residuals that say little.
_MIN_RUN_COUNT = 5


def estimate_drift_directions(
    sample: Sample,
    posteriors: Floats,
    curve: LabelledCurve,
    site: ScaledSite,
    parameters: Parameters,
) -> Floats:
    """Return rows whose outer products are the drift's covariance.

    With few labels, the error of the curve itself would look like drift, so the weights are small.
    """
    directions, label_share = [sample.rows[:0]], 1 - curve.label_deficit
    if sample.is_empty.any() and 0 in site.own_labels:
        offset = sample.rows[sample.is_empty].mean(axis=0, keepdims=True) - curve.means[0]
        directions.append(parameters.empty_drift_weight * label_share**2 * offset)
    is_occupied = ~sample.is_empty.reshape(-1, RUN_LENGTH).any(axis=1)
    if (run_count := is_occupied.sum()) >= _MIN_RUN_COUNT:
        # What a line through the runs' estimated positions does not explain is no count.
        positions = split_runs(posteriors).mean(axis=1)[is_occupied]
        positions = positions @ compute_class_positions(posteriors.shape[1])
        basis = np.vander(positions - positions.mean(), 2)
        means = split_runs(sample.rows).mean(axis=1)[is_occupied]
        residuals = means - basis @ np.linalg.lstsq(basis, means, rcond=None)[0]
        weight = parameters.run_drift_weight * label_share**3 * site.label_persistence**2
        directions.append(np.sqrt(weight / run_count) * residuals)
    return np.vstack(directions)
