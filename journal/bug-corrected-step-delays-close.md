# A corrected step of the clocks delays a close

**Found by** an independent test of the fix for a full restart after a step. All clocks were a day fast
for 4 s. `closes_at` then stayed a day late, and after a rolling restart a round of 90 s closed 35 s
late.

**Cause.** `ShiftDeadline` moves a deadline only forward, and a restarted node times a whole duration.

**Fix.** None yet. The shift stays, because without it such a round closes at once and most sites miss
it. A shift backward must not trigger on the 5 s by which nodes' measurements differ.

**Test.** `test_a_corrected_step_restores_the_deadline` is expected to fail.
