# After a node's pause, a step of the clocks closed a round early

**Found by** an independent test of the fixes for wrong clocks. One node was paused until 7 s into a
round of 30 s, and all clocks then stepped forward. The round closed after 11 s.

**Cause.** A node that misses a round's opening has only the wall clocks, as after a restart, and any
one node may close.

**Fix.** None yet. The README lists it.

**Test.** `test_round_is_not_due_when_clocks_step_forward_after_a_restart` in
`tests/unit/node/state/rounds/test_stepped_clocks.py` is expected to fail, for the same cause.
