# The dashboard undercounted after a restart without saying so

**Found by** an independent test of the dashboard. "Uploads and refusals, last hour" showed 2,365 of
3,200.

**Cause.** Each node's counters and latencies are in its memory.

**Fix.** A node reports its uptime. The page names the nodes that started within the hour, and for each
round's latency those that started after its close or do not answer. The counts themselves are not
recovered; Prometheus keeps them. A file of counts was considered, but not built: a crash would still lose the
counts since its last write, and a write at exit would make a stop wait for a stalled disk.

**Test.** `test_a_restarted_node_is_named_beside_the_counts_that_lack_its_share` in
`tests/cluster/test_dashboard.py`.
