# A rotation during a stalled removal counts as that removal's rotation

This entry describes release 0.3.1. [oldest-supported-release.md](../oldest-supported-release.md) supersedes its open cases and tests.

**Found by** an independent test of removals. `nodes remove node3` stalled and was interrupted, `secrets rotate nodes` gave
node3 new keys, and then the removal finished. The repeated command failed before its rotation. `status --check` passed,
while etcd accepted node3's key.

**Cause.** The status orders rotations against the audit entry of the removal's request. Its completion has no entry.

**Fix.** A rotation sends the names of the removed nodes that it skips, and the audit entries of its last pass list them.
The status reports any removed node that the newest entry lacks. Recording the completion was rejected: a rotation that
starts before it and ends after it also gives the node keys.

**Open.** An entry that a node or a command of 0.3.0 caused has no list, and still covers every earlier request. The audit
logs of a stalled and of a finished removal are then equal. Ignoring such entries would fail `status --check` on every upgraded
cluster that has removed a node. `test_a_rotation_of_release_0_3_0_does_not_cover_an_unfinished_removal` is expected to fail.

**Tests.** `tests/unit/reporting/test_removal_status.py`, and on real nodes
`test_a_rotation_that_gave_keys_to_a_removed_node_does_not_finish_its_removal` in `tests/cluster/test_refused_keys.py`.
