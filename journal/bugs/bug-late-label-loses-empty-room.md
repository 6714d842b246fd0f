# Late labels lost every sample of a constant empty room

**Found by** an independent test of the recent fixes to the site. With labels 3 rows late, all 171
labels 0 of the constant row were discarded, and it was counted as 1.

**Cause.** [A run of equal rows](../sample-identity.md) gave only its first 3 samples, which still had
the previous label.

**Fix.** A run's rows with label 0 have their own limit. Restarting the limit at each change of
label was rejected: a stuck sensor could then evict real samples again.

**Tests.** `tests/unit/site/samples/test_sample_identity.py`.
