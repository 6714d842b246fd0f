# A worker could not start while the newest checkpoint was lost

**Found by** an independent test of damaged files.

**Symptom.** The newest checkpoint was damaged on every aggregator. A worker stayed unready until the
next close. So would an aggregator with an empty disk.

**Cause.** The fallback reads only the node's own disk, and nothing replaced a lost checkpoint.

**Fix.** While the repair cannot complete a retained checkpoint, a new one is due. A worker's failed
read marks the damage on each aggregator, so this also covers silent damage. A call that asks other
nodes for an older checkpoint was rejected: it needs a new feature level, and would leave the cluster
with one intact checkpoint instead of two.

**Cost.** Up to two more checkpoints after such a loss.

**Test.** `test_the_aggregators_replace_a_lost_checkpoint_for_a_node_without_a_disk`.
