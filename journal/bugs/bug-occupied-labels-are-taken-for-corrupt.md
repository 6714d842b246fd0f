# Occupied labels were silently taken for corrupt

**Found by** an independent test of a site. Beside 60 empty samples, all 16 occupied ones were left out, and nothing was logged.

**Cause.** A feature's range came from all samples and from counts with at least three. Both were the empty room's.

**Fix.** Rarer counts are pooled into groups of three, which then extend the range. A count above every group gets a range that grows with its square.
If only the empty room has a group, an occupied sample may be 1,000 times as far out, so a mildly corrupt one is then learned. The site logs a warning while it leaves out a sample.

**Tests.** `tests/unit/site/samples/test_checks.py` and `test_site_reports_the_samples_that_it_does_not_use`.
