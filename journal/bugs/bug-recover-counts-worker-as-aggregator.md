# `recover` counted a worker's disk toward the majority

**Found.** An independent test of the operator's tools found it. With one of three aggregators and a
worker, it printed that no revocation was missing, and a revoked token got 200.

**Cause.** Every disk with a checkpoint counted, and a worker keeps the one that it loaded.

**Fix.** The disks must be a majority by name, both of the aggregators in `cluster.toml` and of the
voters in the newest state. That also leaves out a removed aggregator.

**Cost.** None.

**Test.** `test_a_workers_disk_does_not_count_toward_the_majority` in
`tests/unit/admin/backup/test_later_registry.py`.
