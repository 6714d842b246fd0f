# `status` reported every node as silent while etcd had no leader

**Found by** a review of the status request. On three real nodes, a status just after the kill of two named all three as
silent. A plain election did not suffice: after each of three kills of the leader, the status took 0.7 s.

**Cause.** A node reads the commit log to check the token, and gives up on etcd after 3 s. The command waited 1.5 s.

**Fix.** If no node answers, `protoblend status` asks again, up to three times in all. An earlier answer by the node was
rejected, because a slow node with a quorum would accept a revoked token. A longer timeout would delay every status with
one paused node.

**Cost.** If every node hangs, the command takes three times as long.

**Limit.** If other nodes answer, a node that has just been cut off is still reported as silent for about 3 s.

**Test.** `test_a_survivor_that_waits_for_etcd_is_asked_again` in `tests/unit/admin/client/test_status.py`.
