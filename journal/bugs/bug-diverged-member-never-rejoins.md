# A member that had committed a lost entry was never replaced

**Fixed in 0.4.0** by [the commit record](../commit-record.md). The text below describes 0.3.1. The test is now
`test_a_diverged_member_rejoins_after_the_others_have_purged_their_logs`.

**Found by** an independent test of the cluster's core.

**Symptom.** After the majority had [lost an unwitnessed entry](bug-unwitnessed-entry-reuses-index.md), the node that
still had it stayed unready. The loss of another node then stopped uploads.

**Cause.** Raft never replaces a committed entry, so that member cannot follow the new leader. It answers no
linearizable read and, after a restart, no request at all. The comparison of members therefore had no verdict.

| Option | Verdict |
|---|---|
| Rejoin after any long silence | Also discards the log of a member whose port is only blocked |
| Compare the last item of its database file with the majority's | Passed our test but not the finder's, probably because the others had compacted that revision |
| **Read the member's write-ahead log** | Chosen |

**Fix.** A member rejoins if it knows a later term than that of its last entry, receives neither entries nor a snapshot,
and another member's log [proves the divergence](bug-partial-cut-discards-healthy-member.md). A member that still
answers is also read without a quorum, and rejoins if a majority has another item or none at its last revision.

**What remains.** A review suspected that the member never rejoins once the others have purged the file with the proof.
It only waits. After 480 MB in about 5,700 entries, it stayed unready for all 100 s that we watched. 5,000 entries later
the leader had compacted its log and sent a snapshot, and the node was ready in 4 s with the right receipt. The leader
keeps at most about 10,000 entries, or 105,000 if it started on a full disk. Without a proof, the member looks like
[one behind a cut link](bug-partial-cut-discards-healthy-member.md), so we changed nothing.
`test_a_diverged_member_rejoins_after_the_others_have_purged_their_logs` is expected to fail.

**Tests.** The case `restart` of `test_a_node_that_applied_an_undone_entry_skips_no_upload`, and
`test_a_member_without_a_leader_differs_only_if_its_last_commit_was_undone`.
