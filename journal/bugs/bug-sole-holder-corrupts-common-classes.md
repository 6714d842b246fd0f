# A sole holder's huge classes corrupted every class

**Found by** an independent test of blends. Six classes of 1e12 gave errors of 24,580 in the classes of
40 healthy sites.

**Cause.** They set the space's typical magnitude, entered their holder's offset, and cancelled only to
float32 precision.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). Those rows are removed, and their holder is
not aligned.

**Test.** `test_huge_classes_of_a_sole_holder_leave_the_common_classes_correct` in
`tests/unit/aggregation/test_faulty_sites.py`.
