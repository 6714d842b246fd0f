# A correction without the same time added a second sample

**Found by** an independent test of the recent fixes to the site. With 16 integer features, 30 wrong
labels stayed beside their corrections.

**Cause.** The digest of a coarse row covered its time, so one row had two identities.

**Fix.** A missing or rounded time [matches a sample with the same values](../sample-identity.md).

**Tests.** `tests/unit/site/samples/test_sample_identity.py`.
