# A step of the clocks just before a close shortened the next round

**Found by** an independent test of clocks. A round of 24 s lasted 8 s.

**Cause.** `closes_at` followed a step only while the close was over 5 s away. `closed_at` then came from the stepped clocks, and
the state machine took the difference for a late close.

**Fix.** The exception is gone: a pending shift always precedes the close. A step in the last heartbeat interval delays that close by one heartbeat.

**Test.** `test_a_step_just_before_a_close_keeps_the_next_round_whole`.
