# One huge class merged the others in a compact blend

**Found by** an independent test of blends. Four correct classes decoded to one row.

**Cause.** Levels were accepted if half of the adjacent classes differed, and one huge class is in two
pairs.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). A blend stays float32 unless the steps are
small against the distance of every pair of classes, and against each class's norm. Adjacent pairs would
not do, because huge and correct classes can alternate. `test_compaction.py` has those cases.

**Test.** `test_compact_blend_resolves_the_correct_classes_beside_a_huge_one` in
`tests/unit/aggregation/test_faulty_sites.py`.
