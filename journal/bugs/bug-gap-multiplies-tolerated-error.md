# A gap between classes multiplied the tolerated error

**Found by** an independent test of [algorithm version 4](../algorithm-version-4.md). A sole holder of the
classes 0 to 3 and 15 passed on an error of 59 people's signal.

**Cause.** Each count of a gap allowed five steps. A gap in the neighbours' classes did the same, since
their typical step was not divided by it.

**Fix.** The limit is five slopes, plus 1.5 for each missing count, or else two whole steps. Across that gap,
it falls from 60 to 21.5 people, of which a linear signal needs 12. It ignores the direction, because healthy
curves bend, so a row within it can still be wrong.

**Test.** `test_gap_between_classes_does_not_multiply_the_tolerated_error` in
`tests/unit/aggregation/test_faulty_sites.py`.
