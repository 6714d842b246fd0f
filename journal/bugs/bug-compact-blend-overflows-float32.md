# A compact blend decoded to infinity

**Found by** an independent test of blends. Classes from -2e38 to 2e38 overflowed in a client that
decodes in float32.

**Cause.** The range, and so `level * step`, could exceed the float32 maximum.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). Such a blend stays float32.

**Test.** `test_compact_blend_of_extreme_values_decodes_in_float32` in
`tests/unit/aggregation/test_faulty_sites.py`.
