"""A small cohort that the room type classifier has not seen keeps its tags."""

import numpy as np

from tests.unit.aggregation.fleets import build_uploads, format_site_id, prepare_round


def test_cohort_outside_the_sample_keeps_its_type_and_a_wrong_tag_does_not():
    rng, site_count, cohort = np.random.default_rng(0), 6000, np.arange(3, 9)
    is_large = np.arange(site_count) % 2 == 1
    is_large[cohort] = False
    means = 0.3 * rng.normal(size=(site_count, 16))
    means[:, :4] += is_large[:, None]
    # Other hardware moves these small rooms past the large ones.
    means[cohort, :4] += 3
    sample_counts = 30 * (np.arange(21) <= np.where(is_large, 20, 4)[:, None])
    sample_counts[[1, 3]] = 0
    tags = [{"room_type": "large" if value else "small"} for value in is_large]
    tags[1] = {"room_type": "small"}
    prototypes = means[:, None] + 0.1 * rng.normal(size=(site_count, 21, 16))
    uploads = build_uploads(prototypes, sample_counts, "a", tags, dict(enumerate(means)))

    def count_classes(**fields):
        blends = prepare_round(uploads, **fields).compute_blends([*map(format_site_id, (1, 3))])
        return [len(blend.classes) for blend in blends]

    assert count_classes() == [21, 5]
    assert count_classes(algorithm_version=2) == [21, 21]
