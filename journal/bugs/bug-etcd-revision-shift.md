# One damaged etcd member numbered the log differently

**Found by** an independent test of the cluster's core. After damage to `consistent_index` in one
member's database, that member ran and voted, but gave entries other revisions than the rest.

**Cause.** A log index is an etcd revision, which each member counts for itself. etcd's database has no
checksums, and that value tells a starting member which Raft entries to skip.

**Fix.** No node uses a member for the log until the member has been compared with a majority, at each
of its starts and then every minute. A member that differs three times in a row is replaced. Heartbeats
say whether a member is verified, so a starting member waits up to 0.8 s for the live nodes to hear that
it is not.

| Other option | Why not |
|---|---|
| etcd's own initial corruption check | It compares hashes at one revision, before the member has skipped anything |
| Compare one known entry | A member that is still skipping agrees on all that it holds |
| Ask a majority for every read | It multiplies etcd's load, although a member goes wrong only when it starts |

The comparison begins with the deletion of an absent key. That goes through Raft without making a
revision, and a member answers it only once it has stopped skipping. A node of 0.3.0, or one that gets
no heartbeat from the member's node, can still use the member until it is replaced.

**Test.** `test_a_member_that_differs_is_never_used_and_is_replaced` in
`tests/faults/test_damaged_members.py`.
