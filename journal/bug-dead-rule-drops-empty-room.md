# Three wrong labels disabled an all-zero empty room

**Found by** an independent test of the recent fixes to the site. With 60 correct labels 0 and 3
wrong ones, every row of the empty room was `stuck`.

**Cause.** Any 3 samples of class 0 that were not flat outweighed all flat ones.

**Fix.** Flat samples with label 0 are used if they outnumber the class's others by more than 4 to
1. The ratio exceeds the 3 samples of a dead sensor's run with 6 or more features, and was not
tuned.

Late labels can be the majority, because a run gives few samples. So a ratio of 1 to 10 is enough if the
occupied classes grow from the flat row, and nine tenths of the class's other samples have an occupied
room's distance from it. Those samples are then not used. Either condition alone would also hold for a
dead sensor at a site with a small baseline or a weak signal.

**Tests.** `tests/unit/site/model/test_sample_identity.py`.
