# Equal rows in a block revealed a raw row

**Found by** an independent test of the site. A logger wrote each integer reading three times, and the
difference of two uploads was one reading. A block with two rows of zeros revealed its third row too.

**Cause.** [Equal coarse rows at different times](bug-equal-rows-lose-labels.md) had become different
samples.

**Fix.** A block with two equal rows is not published, unless all three are flat. With 6 or more
features, a run of equal rows gives one sample, as in 0.3.0, so such a logger still shares. With fewer,
two coarse rows are often equal by chance, so their block is withheld only if they are zeros, or if the
third is equal too or not coarse. Noise was rejected: its seed would be a few integers, which an
observer can enumerate.

A first version still published the sums `2a + b`, `2b + c` and so on, which give `a`. So such a block is
also withheld if it continues a run.

**Cost.** Of 2,043 samples, three integer features with a deviation of 1 or 0.4 published 2,043 or 1,491.
Two with 0.2 published 81. All still count locally.

**Test.** `test_equal_rows_in_a_block_reveal_no_row` in `tests/unit/site/model/test_sample_identity.py`.
