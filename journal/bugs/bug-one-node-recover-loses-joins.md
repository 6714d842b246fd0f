# A one-node recovery lost joins and called the tokens current

**Found by** an independent test that combined faults and commands. The node had lost `commit-log.sqlite`.

**Cause.** A join is only in the commit log until the next checkpoint, and the recovery suppressed every error of that log.

**Fix.** A one-node cluster stores a checkpoint after joins, as it does after an admin's change, with the usual pause between two. That leaves a window of seconds in a small fleet. So the tokens are current only if the replay has reached the index in `log-head`. Otherwise the output names the join tokens whose later uses are lost. A checkpoint before each answer was rejected, because it writes the whole state for each device.

**Test.** `test_tokens_are_current_only_with_the_whole_log` in `tests/unit/admin/backup/test_source_identity.py`, and `test_only_a_single_node_stores_a_checkpoint_for_a_join`.
