# After five aggregators shrank to three, an empty disk never rejoined

**Found by** an independent test of operations. `nodes replace` waited for good, with "a majority of
aggregators did not answer", although both other nodes were ready.

**Cause.** The node counted the majority among the five aggregators in `node.toml`. A node that
restarted from a checkpoint with five voters, or from a disk that had missed the removals, did the same.

**Fix.** A node counts among the voters of the newest membership that it has read, saved or heard of.
See [founding](../founding.md).

**Cost.** Each aggregator's heartbeat carries up to seven more addresses.

**Test.** `test_a_shrunk_cluster_replaces_a_disk_and_restarts_with_a_bare_majority` in
`tests/cluster/test_founding.py`.
