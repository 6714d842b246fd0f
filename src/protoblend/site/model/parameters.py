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
    fleet_weight: float = 4.0
    session_weight: float = 6.0
    # The weight of each feature's squared offset since the labels; see drift.py.
    drift_weight: float = 0.3
    # The standard deviation of the logarithm of the receiver's gain.
    gain_deviation: float = 0.06
    # As samples of the noise: a difference of consecutive rows, and a row's residual.
    difference_weight: float = 0.5
    residual_weight: float = 0.6

    # The empty room, in natural logarithms of a variance. Quiet rows are within `quiet_range` of
    # the quietest. They are empty if the others are louder by `min_quiet_gap` and they lie at the
    # low end of the curve, or by `wide_quiet_gap` anywhere.
    quiet_range: float = 1.2
    min_quiet_gap: float = 1.35
    wide_quiet_gap: float = 2.3
    # Empty rows are within this share of the first person's step from each other.
    max_empty_motion: float = 0.65
    # The greatest log likelihood ratio of an empty room that a row's quietness gives.
    quiet_evidence: float = 4.0

    # The error that all samples of one recording share, if their noise is fully autocorrelated.
    session_variance: float = 0.5
    # The labelled curve keeps this share of the slope of the site's own class means.
    min_slope_share: float = 0.7
    # The curve's error. An offset of this variance counts as half of the greatest drift.
    half_drift: float = 1.2
    # The variance of a smooth deformation, at the greatest drift.
    deformation_variance: float = 2.3
    # The relative variance of the curve's first step, and of its last.
    end_step_variance: float = 0.2
    # The error across the curve, relative to that along it, at a label deficit of 1.
    turn_weight: float = 3.0

    # The alignment. An anchor is the mean of this share of the occupied rows.
    anchor_share: float = 0.08
    # The variance of an anchor around the mean of its count, at the greatest drift.
    anchor_variance: float = 1.4
    # Within a block, noise moves rows by up to this share of the curve from one person on.
    max_slow_noise: float = 0.2
    # Errors are correlated, so all dimensions together count as this many observations.
    effective_dimension: float = 13.0
    # The weight of the anchors' positions, beside their differences.
    position_weight: float = 0.8
    # The log odds that the highest rows are of a full room, against an empty one.
    span_log_odds: float = 6.0
    # Without labels, rows whose positions change by less than this are probably of a vacant room.
    vacant_step: float = 0.035
    # Each change of the count corrects the curve like this part of a labelled sample.
    refinement_weight: float = 0.14

    # The decision. Errors of the means make likelihoods overconfident, so they are tempered.
    inverse_temperature: float = 0.45
    # The prior probability of the class beyond the range.
    out_of_range_prior: float = 0.002
    # Rows are filtered if the count clearly changes less often than this, for each row.
    max_change_rate: float = 0.055
    # Noise is correlated in time, so a filtered row and an earlier one count as these parts of one.
    row_weight: float = 0.5
    history_weight: float = 0.12
    # Every interval includes a shift along the curve, with this deviation at the greatest drift.
    drift_deviation: float = 0.38
    # Without labels, it includes this share of the range that the rows were not seen to span.
    unspanned_share: float = 0.9

    # The trust in a blend; see trust.py. A class with this support has half the weight. One peer
    # adds at most 32.
    half_weight_support: float = 1.0
    # The constant term of the log odds of a move's weight, up to the highest label.
    inner_log_odds: float = 0.41
    # The constant factor of the margin by which a move above that label is shortened, in counts.
    fuller_margin: float = 6.0
    # A count that the site has not labelled gets the full weight as the row's misfit without the
    # blend grows from the first to the second of these multiples of that with it. A curve from few
    # labels fits badly by chance, so both rise by the third at a label deficit of 1.
    min_misfit_ratio: float = 1.1
    max_misfit_ratio: float = 1.35
    chance_misfit_ratio: float = 0.9

    # The status `ok`; support.py has the fitted risks.
    # A signal is clear if adjacent counts are this far apart; see `CurveFit.compute_step_sizes`.
    clear_step_size: float = 8.0
    # This many samples may stand for one more period than the site has labelled counts.
    period_sample_count: float = 50.0
    # Beside its period, each sample counts as this part of one.
    sample_evidence: float = 0.12
