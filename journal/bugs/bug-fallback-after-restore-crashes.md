# A restored cluster crashed at every start if its first checkpoint was damaged

**Found by** an independent test of damaged files.

**Symptom.** The node exited with "min() arg is an empty sequence".

**Cause.** The fallback did not list checkpoint 0 in the state. The next checkpoint was a delta against
it, so its entry was refused and the table stayed empty. Retention raised, and
[that error ended the process](bug-retention-error-kills-node.md).

**Fix.** The same as for [the deleted checkpoint](bug-fallback-deletes-only-checkpoint.md).

**Cost.** None.

**Test.** `test_the_initial_checkpoint_is_kept_after_a_fallback[True]` compares the state after the
fallback with that of a node that never stopped.
