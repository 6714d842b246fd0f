# A wrong class became noise in a correct one

**Found by** an independent test of blends. One value of 1e6 gave errors of 6,702 in other classes.

**Cause.** The noise's lower bound grew with the distance to the holder's adjacent class.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). For a suspect holder of a checked row, the
fleet scale limits that bound.

**Test.** `test_wrong_class_does_not_raise_the_masking_noise_of_the_next` in
`tests/unit/aggregation/test_faulty_sites.py`.
