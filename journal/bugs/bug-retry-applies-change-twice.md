# A retried command took effect twice

**Found.** An independent test of the operator's tools found it. A node was paused between the
commit of an enrollment and its response. The command's retry undid a revocation that had come in
between.

**Cause.** The resent request conflicted with its own first copy, and the client took that for
another operator's change. It read the revision again, and repeated the change.

**Fix.** All attempts share a random `change_id`, and the state keeps those of the last 1,024
changes that took effect. A node answers a repeat without a commit, and leaves out tokens that were
withdrawn since. The log's `request_id` cannot serve, because it also records refused commands.
Failing after every lost response was rejected: commands must work while one node is paused.

**Cost.** Up to 26 kB in a checkpoint.

**Test.** `test_a_resent_change_takes_effect_once` in
`tests/unit/routes/test_concurrent_changes.py`.
