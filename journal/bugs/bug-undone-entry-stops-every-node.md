# Every node waited for a checkpoint that none could write

**Found by** an independent test of the fix for [a reused log index](bug-unwitnessed-entry-reuses-index.md).

**Symptom.** After all three nodes had read an entry that etcd then lost, every request got 503.

**Cause.** Such a node waited for a later checkpoint. We had wrongly assumed that the node with the damaged log
restarts too, and so can write one. Only its etcd member has to.

**Fix.** The node extends the log past the lost revision, has that index published, and replays the log from the
existing checkpoint into a new state. So its applied index never falls. It also notices the loss while the new log is
still shorter than the old one.

**A second defect.** A member that caught up by a snapshot reports its old term until its next entry, so reads that
needed it failed in an idle cluster. A read that fails that way now commits an entry.

**Tests.** The case `none` of `test_a_node_that_applied_an_undone_entry_skips_no_upload`, and
`tests/unit/control/state/test_continuity.py`.
