# Three rows of zeros made the empty room count as occupied

**Found by** an independent test of the recent fixes to the site. They invalidated all 24 valid samples
of class 0, and 50 of 50 empty rows had count 1 with status `ok`.

**Cause.** [A rule for late labels](bug-dead-rule-drops-empty-room.md) assumed that the first person
adds at least half of a later one's signal.

**Fix.** The rule is removed.

**Test.** `test_three_rows_of_zeros_do_not_replace_the_empty_room` in
`tests/unit/site/samples/test_sample_identity.py`.
