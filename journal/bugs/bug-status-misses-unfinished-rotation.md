# `status --check` passed during an unfinished rotation

This entry describes release 0.3.1. [oldest-supported-release.md](../oldest-supported-release.md) supersedes its open cases and tests.

**Found by** an independent test of key rotation, with nodes of 0.3.0 and through a load balancer.

**Cause.** The status of 0.3.0 lacks the field. Of the answers through a balancer, only one was kept.

**Fix.** `status` asks an older node for its key state, and reads every answer through a balancer.

**Second fix.** A balancer may send every request to a node that the rotation has not reached or has finished. So
heartbeats carry the field, and each node reports it for all live nodes. `nodes add` reads the same field.

**Open.** A node of 0.3.0 sends no such heartbeat, and no request through a balancer is sure to reach it. That case is
expected to fail.

**Test.** `tests/cluster/test_refused_keys.py` and `tests/unit/admin/client/test_status.py`.
