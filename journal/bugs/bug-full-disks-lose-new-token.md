# On full disks, `sites rotate` withdrew a token and no command printed the new one

**Found by** an independent test that combined faults and commands.

**Cause.** Each change of tokens stores a checkpoint before its answer, and a failure discarded the answer. So `sites enroll` failed too.

**Fix.** Only a withdrawal needs that checkpoint, because a restore relies on it. `sites enroll`, `operators add` and `sites join-token create` answer without one. A rotation still fails, says that it has taken effect, and names the `sites enroll` command that prints its tokens.

**Test.** `tests/unit/routes/test_committed_results.py`.
