# One node's full disk blocked the key rotation of all

**Found by** an independent test of the operator's tools. Every attempt ended at that node's refusal.

**Cause.** The rotation skipped only nodes that did not answer.

**Fix.** It also goes on without a node that was unready, or could not store uploads, and fails to take
its keys, if a majority remains.

**Failed attempt.** That alone cost the quorum in two of two runs. The skipped node's etcd member became
the leader when the others restarted. The first member that refused its keys then had no leader, while
the second still followed it, and the command waited for the first. A paused node's member can do the
same. If no rotating node leads, a pass now waits only after its last node.

**Cost.** In that case the members restart close together, and commits pause for an election.

**Test.** `test_a_node_with_a_full_disk_does_not_block_a_rotation` and
`test_a_paused_node_whose_member_leads_does_not_block_a_rotation` in `tests/cluster/test_refused_keys.py`.
