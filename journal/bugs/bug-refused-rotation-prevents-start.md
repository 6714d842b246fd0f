# A refused key rotation kept a node from starting

**Found by** an independent test of the operator's tools. A node whose `[files]` named a read-only
directory refused its new keys, stayed healthy, and exited at its next start.

**Cause.** The record of the unfinished installation outlived the refusal, and the start failed on the
same write.

**Fix.** A node writes all new files before it renames the first. After a write or rename error, it
restores the old ones and deletes the record. At a start, such an error is only logged, and a record
never replaces later keys. The record is now beside the node key, so a read-only bundle can rotate keys
that `[files]` keeps elsewhere. Each node reports a read-only key directory, and the command then
refuses before the first change. It does not skip a healthy node, which would lock that node out.

**Cost.** A node of 0.3.0 reports no directory, so its refusal still interrupts the rotation.

**Test.** `tests/unit/storage/test_key_pairs.py`, and
`test_a_read_only_directory_stops_a_rotation_before_any_change` in `tests/cluster/test_refused_keys.py`.
