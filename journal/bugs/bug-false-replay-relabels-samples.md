# A room that filled alike on two days lost labels

**Found by** an independent test of the recent fixes to the site. The second day lost 16 samples, and
changed 20 labels of the first. Twenty lessons with 1 to 3 integer features lost 3% to 48% of their
samples.

**Cause.** [Replay recognition](bug-shifted-replay-adds-samples.md) had been tested only with
independent random rows.

**Fix.** It is removed.

**Test.** `test_room_that_fills_alike_on_two_days_keeps_every_label` in
`tests/unit/site/samples/test_sample_identity.py`.
