# A node that had detected an undone entry never reloaded its state

**Found by** a run of the whole test suite on two cores.

**Symptom.** A node logged "etcd no longer has revision 35; reloading the state", and then answered 503 for minutes:
"the etcd member is damaged or belongs to another cluster". Its member did not rejoin either, because that needs a node
that can read the log.

**Cause.** A read refuses a member whose revision is below the node's applied index. After an
[undone entry](bug-undone-entry-stops-every-node.md), that is true of every healthy member until the new log is as long
as the old one. The read skipped this check only in a Raft term that was not verified yet, so the reload started only if
the follower's own read was the first call in that term. After an overlapping read or a witness request, every read
failed.

The log did grow by one filler for each failed read, but only while the node's own member still answered in the old term.
Here that ended at revision 29.

**Fix.** The read also skips the check while the applied index is at or below `suspect_index`. Such a read never
returns a page: it raises `CompactedError`, which starts the reload. The check applies again to the reloaded state.

**Cost.** None.

**Measured.** With 120 undone entries and concurrent requests, one of two runs without the fix still answered 503 after
45 s. Both runs with the fix answered within about 2 s. The node's member is replaced after about 65 s in either case,
because members are compared every 60 s.

**Tests.** `test_every_read_of_a_shorter_log_reports_the_undone_entry`,
`test_a_member_behind_the_reloaded_state_is_refused`, and the case `none` of
`test_a_node_that_applied_an_undone_entry_skips_no_upload`.
