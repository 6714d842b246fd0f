# The screening rejected healthy holders of a saturating curve

**Found by** an independent test of [algorithm version 4](../algorithm-version-4.md), before its release.
Ten shops held the counts 10 to 14, and lost all other classes of two fully labelled shops. Their MAE was
1.64, against 0.65 in 0.3.0.

**Cause.** The step of the first person was compared with steps at ten people, where the signal has
saturated. It did not matter that both holders agreed.

**Fix.** Below the neighbours' first class, the limit grows like the step of a logarithmic curve. It is
eight times as high for a row on which two holders agree, and not infinite, since two sites can have one
fault. Such holders are still not aligned, so the wider limits cannot affect other classes. The MAE is 0.24.

**Open.** A sole holder with a still steeper curve [loses the rows past that step](bug-steep-sole-holder-is-rejected.md). Its rows equal those of a site with one
wrong class.

**Test.** `test_healthy_holders_of_a_saturating_curve_are_kept` in
`tests/unit/aggregation/test_faulty_sites.py`.
