# A corrected step of the clocks delays a close

**Found by** an independent test of the fix for a full restart after a step. All clocks were a day fast
for 4 s. `closes_at` then stayed a day late, and after a rolling restart a round of 90 s closed 35 s
late.

**Cause.** `ShiftDeadline` moves a deadline only forward, and a restarted node times a whole duration.

**Fix.** The state keeps the deadline from before the first shift. If `closes_at` is over 5 s later than the deadline
that a node has measured, by a majority's clocks, the node shifts it back, but never below that first deadline.

**Rejected.** Shifting back whenever more than a whole duration remains. It misses steps below the round's age. It also
follows clocks that are wrongly slow, whose correction during a full restart would then close the round at once.

**Cost.** The state has the new field `unshifted_closes_at`, at feature level 4.

**Open.** A round that opens while the clocks are fast has no earlier deadline, so its `closes_at` stays late. The nodes
cannot tell this case from slow clocks. It closes in time unless every node restarts.

**Tests.** `tests/unit/node/state/rounds/test_stepped_clocks.py`, where the open case is expected to fail, and on real
nodes `test_the_deadline_follows_a_step_and_its_correction` in `tests/faults/test_clocks.py`.
