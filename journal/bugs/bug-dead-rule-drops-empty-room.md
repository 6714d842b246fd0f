# Three wrong labels disabled an all-zero empty room

**Found by** an independent test of the recent fixes to the site. With 60 correct labels 0 and 3
wrong ones, every row of the empty room was `stuck`.

**Cause.** Any 3 samples of class 0 that were not flat outweighed all flat ones.

**Fix.** Flat samples with label 0 are used if they outnumber the class's others by more than 4 to
1. The ratio exceeds the 3 samples of a dead sensor's run with 6 or more features, and was not
tuned.

**Open.** Late labels can be the majority, because a run gives few samples. The room is then `stuck`.

**Failed attempt.** A ratio of 1 to 10 was enough if the class's other samples had an occupied room's
distance from the flat row. That passed with 20 and 50 wrong labels, but let a dead sensor's three rows
[make 50 of 50 counts wrong](bug-three-zero-rows-replace-empty-room.md), and was undone.

**Tests.** `tests/unit/site/samples/test_sample_identity.py`.
