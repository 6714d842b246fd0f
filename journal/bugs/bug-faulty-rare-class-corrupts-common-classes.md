# A wrong rare class corrupted the common ones

**Found by** an independent test of blends. One of two holders uploaded -9999, and classes with 40
healthy holders were off by 459.

**Cause.** The lower median of two rows was the wrong one. The alignment took the healthy holder's
distance from it for an offset.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). The row of a much steeper holder is removed,
and two holders that still disagree are not aligned.

**Test.** `test_wrong_value_in_a_rare_class_leaves_the_common_classes_correct` in
`tests/unit/aggregation/test_faulty_sites.py`.
