# With up to three labelled sites in each cohort, buses learned from unlike hardware

**Found** by an independent test of the blend algorithm. With 4 room types on 5 kinds of hardware and two or three
labelled sites in each cohort, 52% or 44% of a blend's weight came from other cohorts.

**Cause.** A bandwidth is the third smallest distance, which there is one to another cohort. The fleet scale is their
median. The guard against this counted only room types.

**Fix.** In [algorithm version 6](../algorithm-version-6.md#small-cohorts), a bandwidth ends with the site's cohort, and the
fleet scale omits gaps between cohorts. Both shares are 0.

**Open.** A site without labels needs two peers. If its cohort has only one labelled site, it still takes other hardware.
Without tags, cohorts are separated only if they have two sites and are 16 times as far from each other as those are.

**Tests.** `tests/unit/aggregation/test_small_cohorts.py`.
