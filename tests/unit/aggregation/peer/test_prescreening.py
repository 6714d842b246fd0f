"""A class that the prescreening passes would pass the exact screening too."""

import numpy as np
import pytest

from protoblend.aggregation.peer.blending import screening, tiles
from tests.unit.aggregation.fleets import build_uploads, compute_blends, generate_fleet


def screen_exactly(references, *arguments):
    """An infinite slope in its record makes the prescreening fail for every holder."""
    records = references.holders.copy()
    records["slope"] = np.inf
    screening.screen_holders(references._replace(holders=records), *arguments)


@pytest.mark.parametrize(("site_count", "dimension"), [(60, 3), (200, 40), (600, 64)])
@pytest.mark.parametrize("offset", [0, 300], ids=["central", "distant"])
def test_blends_equal_those_of_the_exact_screening(monkeypatch, site_count, dimension, offset):
    prototypes, sample_counts = generate_fleet(site_count, dimension, cohort_count=4, seed=offset)
    prototypes[::4] += offset
    # Errors from a tenth of the limit to ten times it, in the classes that few sites share.
    rng = np.random.default_rng(dimension)
    sizes = 10 ** rng.uniform(-1, 1, (*sample_counts.shape, 1))
    is_wrong = rng.random(sizes.shape) < 0.05 * (np.arange(sizes.shape[1]) > 8)[:, None]
    prototypes += is_wrong * sizes * rng.normal(size=prototypes.shape)
    uploads = build_uploads(prototypes, sample_counts)
    actual = compute_blends(uploads)
    monkeypatch.setattr(tiles, "screen_holders", screen_exactly)
    assert actual == compute_blends(uploads)
    monkeypatch.setattr(tiles, "screen_holders", lambda *arguments: None)
    assert actual != compute_blends(uploads)
