# The dashboard undercounted after a restart without saying so

**Found by** an independent test of the dashboard. "Uploads and refusals, last hour" showed 2,365 of
3,200.

**Cause.** Each node's counters and latencies are in its memory.

**Fix.** A node reports its uptime. The page names the nodes that started within the hour, and for each
round's latency those that started after its close or do not answer.

**Test.** `test_a_restarted_node_is_named_beside_the_counts_that_lack_its_share` in
`tests/cluster/test_dashboard.py`.

**Second fix.** A node writes its changed counts and latencies to `data/activity` every 2 s and at a stop, and reads them
at its start. The write has its own thread and no fsync, and a stop waits at most 2 s for it. A crash loses the counts
since the last write, and a power cut can lose all, so the page still names the node.
`tests/unit/reporting/dashboard/test_activity.py` and `test_uploads_of_the_last_hour_survive_a_restart` in
`tests/cluster/test_absent_nodes.py` test it.

**Third fix.** A node also saves its counts before it shows them, and waits at most 0.2 s for that. So a crash lowers no count that a page
has shown, and with an open page loses only what arrived since its last refresh.

**Open.** A crash still loses up to 2 s of counts that nobody has read. Counters in a mapped file would keep them, but a page fault on a
stalled disk would then block the state process, and one on a full disk would kill it. That was not built. The second case of
`test_uploads_after_the_last_save_survive_a_crash` is expected to fail.
