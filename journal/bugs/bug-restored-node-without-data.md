# One empty disk made a restored cluster start blank

**Found by** an independent test of backups. One of three restored bundles started without `data/`.
In 4 of 10 starts, the cluster was healthy at round 1 and refused every site's token.

**Cause.** The first writer of checkpoint 0 wins, and a node without a snapshot wrote a new state.
Nothing outside `data/` said that the cluster was restored.

**Fix.** `node.toml` holds the snapshot's digest, and a node without that snapshot rejoins instead of
founding. See [founding](../founding.md).

**Cost.** A new key in a restored aggregator's `node.toml`, which 0.3.0 refuses.

**Test.** `test_a_restored_cluster_starts_only_from_its_snapshot` in `tests/cluster/test_founding.py`.
