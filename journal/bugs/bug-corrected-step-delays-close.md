# A corrected step of the clocks delays a close

**Found by** an independent test of the fix for a full restart after a step. All clocks were a day fast
for 4 s. `closes_at` then stayed a day late, and after a rolling restart a round of 90 s closed 35 s
late.

**Cause.** `ShiftDeadline` moves a deadline only forward, and a restarted node times a whole duration.

**Fix.** None. The shift stays, because without it such a round closes at once and most sites miss it.

**Tried and reverted.** A node shifted `closes_at` back if it was over 5 s later than the node's measured deadline, but
never below the deadline from before the first shift. An independent test of that fix stepped all clocks forward by an
hour, while one node could reach etcd but not the other nodes. That node extrapolated their last heartbeats, saw no step, and
undid each shift: `closes_at` changed 12 to 51 times in 100 reads. A restart of a majority just after a reversal closed a round of
1,800 s at least 1,747 s early, in 3 of 3 runs. At arbitrary times, 2 of 10 restarts did, and 0 of 18 without the fix.

**Rejected.**

- Counting only live heartbeats. One stays live for a moment after a step, so a wrong reversal would be rarer, but possible.
  An early close costs most sites their round, while a late one only delays it.
- Shifting back whenever more than a whole duration remains. It misses steps below the round's age. It also
  follows clocks that are wrongly slow, whose correction during a full restart would then close the round at once.

**Test.** `test_a_corrected_step_restores_the_deadline` is expected to fail.
`test_a_node_that_missed_a_step_does_not_undo_its_shift` fails with the reverted fix.

**Fixed in 0.4.0** by [one rule for the close](../close-rule.md).
