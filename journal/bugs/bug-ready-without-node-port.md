# A node that could neither commit nor compute stayed ready

**Found by** an independent test of failure handling. A firewall dropped one node's `peer_port` traffic,
but not etcd's. Its uploads and blends got 503, while `/readyz` answered 200 and `status --check` passed.

**Cause.** Readiness checked the disk and the etcd member, but not the path over which records travel.

**Fix.** A node is ready only while a majority of aggregators answers its heartbeats, which use that
port. The decision whether an outage is shared now uses the same function.

**Test.** `test_a_node_that_cannot_exchange_records_is_unready` in `tests/faults/test_balancer.py`.
