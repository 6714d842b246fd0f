"""The tuned constants of the site model. journal/whole-day-model.md has the effect of each."""

from typing import NamedTuple


class Parameters(NamedTuple):
    """Variances are those of one dimension, in units of the noise of one row."""

    # A site's label deficit falls from 1 to 0. It is 1/2 with this many samples of a count above 0.
    half_deficit_sample_count: float = 7.0

    # The metric. See `estimate_metric` for the weight of its diagonal.
    loading: float = 0.15
    loading_per_dimension: float = 0.7
    white_noise_loading: float = 6.0
    # The weights of the fleet's deviations at a label deficit of 1, and of session effects.
    fleet_weight: float = 3.0
    session_weight: float = 6.0
    # The standard deviation of the logarithm of the receiver's gain.
    gain_deviation: float = 0.06
    # As samples of the noise: a difference of consecutive rows, and a row's residual.
    difference_weight: float = 0.5
    residual_weight: float = 0.8

    # The empty room, in natural logarithms of a variance. Quiet rows are within `quiet_range` of
    # the quietest. They are empty if the others are louder by `min_quiet_gap` and they lie at the
    # low end of the curve, or by twice that anywhere.
    quiet_range: float = 1.3
    min_quiet_gap: float = 1.35
    # Empty rows are within this share of the first person's step from each other.
    max_empty_motion: float = 0.8
    # The greatest log likelihood ratio of an empty room that a row's quietness gives.
    quiet_evidence: float = 4.0

    # The curve's error. The drift is the variance of its offset, with this upper bound.
    max_drift: float = 0.3
    # The variance of a smooth deformation, relative to the drift.
    deformation_ratio: float = 1.8
    # The relative variance of the signal's strength, at the greatest drift and label deficit.
    strength_variance: float = 0.15
    # The relative variance of the curve's first step, and of its last.
    end_step_variance: float = 0.4

    # The alignment. An anchor is the mean of this share of the occupied rows.
    anchor_share: float = 0.11
    # The variance of an anchor around the mean of its count, relative to the drift.
    anchor_ratio: float = 3.0
    # The noise along the curve is up to this multiple of what consecutive rows show.
    slow_noise_ratio: float = 5.0
    # The curve moves in full if this share of the rows' standard deviation along it is no noise.
    full_signal_share: float = 0.75
    # Errors are correlated, so all dimensions together count as this many observations.
    effective_dimension: float = 7.0
    # The weight of the anchors' positions, at label deficits of 0 and 1.
    labelled_position_weight: float = 0.8
    unlabelled_position_weight: float = 0.17
    # The log odds that the rows reach an end of the range, against the opposite end.
    span_log_odds: float = 3.0
    # Without labels, rows whose positions change by less than this are probably of a vacant room.
    vacant_step: float = 0.035
    # The share of the curve's error that the rows' own counts may correct.
    refinement_share: float = 0.1

    # The decision. Errors of the means make likelihoods overconfident, so they are tempered.
    inverse_temperature: float = 0.5
    # The weight of the curve without the blend, for rows of a labelled count. It limits harm.
    local_weight: float = 0.5
    # The prior probability of the class beyond the range.
    out_of_range_prior: float = 0.002
    # Rows are filtered if the count clearly changes less often than this, for each row.
    max_change_rate: float = 0.06
    # Noise is correlated in time, so an earlier row counts as this part of an observation.
    history_weight: float = 0.25
    # Every interval includes a shift along the curve, with this deviation at the greatest drift.
    drift_deviation: float = 0.47
