# With two labelled sites, one wrong feature of any size entered every blend

**Found** by an independent test of the blend algorithm. One of two labelled sites reported 65535 in one feature of
one class, where correct values are below 7. The other sites' blends had values of up to 47,755.

**Cause.** A feature's weight came from the difference between nearest sites. With two sites, the wrong feature was divided
by its own error, so no check saw it. A wrong mean, or a constant feature, also inflated the masking noise.

**Fix.** [Algorithm version 6](../algorithm-version-6.md#two-peers) bounds that difference by the sites' own ranges, and takes
no fleet scale from a distant pair. Such a pair gives no blend, as documented.

**Tests.** `tests/unit/aggregation/test_faulty_pairs.py`.
