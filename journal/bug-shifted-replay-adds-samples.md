# Coarse rows were learned twice if their times changed

**Found by** independent tests of the site. A recording was read again in another time zone. A file with
`date,timestamp` gave 545 samples for 300 rows after an upgrade, because 0.3.0 had read only its dates.

**Cause.** The time is part of [a coarse row's identity](sample-identity.md).

**Fix.** Sixteen rows that repeat an earlier sequence, with at least 6 distinct values, are a replay.
They correct the first samples and add none. The first 15 are added, and superseded by the 16th: looking
ahead would make the blocks depend on where a call ends. A sample of 0.3.0 matches an equal row within
36 hours.

**Limit.** A shorter replay has the same bytes as rows that are equal by chance. One in another order, or
over 65,536 rows later, is not recognized either.

**Test.** `tests/unit/site/model/test_sample_identity.py`, also for 80,000 random rows that must be no
replay.
