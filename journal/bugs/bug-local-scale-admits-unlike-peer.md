# A local scale admitted an arbitrarily distant peer

**Found by** an independent test of [algorithm version 4](../algorithm-version-4.md), before its release.
The only labelled bus took its blend from an unrelated site, with errors of 33 to 11,060.

**Cause.** A local scale is the bandwidth of a site's neighbours. That of an isolated neighbour is its
distance to the site, so the limit always included it. Curves were compared only for a site without a
room type.

**Fix.** A bandwidth counts only neighbours in the same cohort, which similar curves or enough equal tags
show. A site without a cohort sets no scale. With fewer than three neighbours, an outsider would set the
cutoff, so each peer past the fleet's limit must then have a similar curve if it can be compared.

Curves alone were not enough as a rule: noise can hide a common curve from every pair. So six sites with
one room type and hardware are a cohort whatever their curves are, as they would be in a space of their own.

**Tests.** `test_two_isolated_sites_are_not_taken_for_a_cohort` and the three after it, in
`tests/unit/aggregation/test_unrelated_cohorts.py`.
