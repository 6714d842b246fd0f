# A death during a removal left no way out

**Found by** an independent test of the cluster's core, from reading.

**Symptom.** Node 2 of three dies while node 3 is being removed. Uploads stop, and `nodes remove node2` fails
with "at least 2 aggregators must remain".

**Cause.** A write needs both remaining nodes during the removal, and the unfinished removal counted toward
the minimum.

**Fix.** If too few aggregators would remain, a second removal cancels the first, whose node is still a voter.
The API accepts it only while the first cannot finish. Cancelling without the operator was rejected: a short
pause would then undo an accepted removal.

**Test.** `tests/faults/test_interrupted_removal.py`.
