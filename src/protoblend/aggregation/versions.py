"""The table of algorithm versions. No other module of the package compares version numbers.

A version is the previous one plus some stages. They are flags, so that compiled kernels can read
them too. See docs/algorithm-reference.md for each stage.
"""

from typing import NamedTuple


class Stages(NamedTuple):
    """The optional stages of the computation. Algorithm version 1 has none."""

    reads_means: bool = False
    searches_cells: bool = False
    # The masking noise has lower bounds, and is the same in every round.
    bounds_masking: bool = False
    # Blends carry a settings digest and fleet deviations.
    describes_round: bool = False

    samples_references: bool = False
    tries_narrow_levels: bool = False
    # A room type tag stands until the signal contradicts it, and limits the site's peers.
    presumes_tags: bool = False
    # Support is rounded, and comes from each peer's mean sample count.
    hides_counts: bool = False
    compacts_blends: bool = False
    # The settings digest covers the version and `first_valid_round`, not the excluded sites.
    digests_withdrawal_round: bool = False

    screens_holders: bool = False
    refines_distances: bool = False
    raises_limits: bool = False
    # Room types apply without means, and a peer of another type needs a similar curve.
    checks_other_types: bool = False
    # Names match in case and punctuation alone. Without it, `presumes_tags` corrects misspellings.
    normalizes_names: bool = False
    # A site without an occupied class searches again among the holders of one.
    searches_occupied: bool = False
    checks_compact_steps: bool = False
    chooses_dimension_by_tags: bool = False

    checks_cohort_ranges: bool = False
    # A site whose nearest peers hold only class 0 searches again for its cohort's other classes.
    searches_wider: bool = False
    # A cold start takes nothing from a distant pair, or from a minority without a room type.
    checks_cold_start_peers: bool = False
    links_remote_sites: bool = False
    samples_highest_classes: bool = False
    digests_room_types: bool = False
    # A peer adds a limited support, so a high support needs many peers.
    caps_support: bool = False

    # A cohort of up to three sites takes no peer and no scale from distant cohorts.
    separates_small_cohorts: bool = False
    # Neither site of a pair can hide its own error in a feature weight or in the fleet scale.
    bounds_pair_scales: bool = False
    # A labelled site with enough peers of its room type takes none of another type.
    excludes_other_types: bool = False
    # A feature in small units gets masking noise of its own size, not that of the median feature.
    masks_in_own_units: bool = False


STAGES = {1: Stages()}
STAGES[2] = STAGES[1]._replace(
    reads_means=True, searches_cells=True, bounds_masking=True, describes_round=True
)
STAGES[3] = STAGES[2]._replace(
    samples_references=True,
    tries_narrow_levels=True,
    presumes_tags=True,
    hides_counts=True,
    compacts_blends=True,
    digests_withdrawal_round=True,
)
STAGES[4] = STAGES[3]._replace(
    screens_holders=True,
    refines_distances=True,
    raises_limits=True,
    checks_other_types=True,
    normalizes_names=True,
    searches_occupied=True,
    checks_compact_steps=True,
    chooses_dimension_by_tags=True,
)
STAGES[5] = STAGES[4]._replace(
    checks_cohort_ranges=True,
    searches_wider=True,
    checks_cold_start_peers=True,
    links_remote_sites=True,
    samples_highest_classes=True,
    digests_room_types=True,
    caps_support=True,
)
STAGES[6] = STAGES[5]._replace(
    separates_small_cohorts=True,
    bounds_pair_scales=True,
    excludes_other_types=True,
    masks_in_own_units=True,
)
