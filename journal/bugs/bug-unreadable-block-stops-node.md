# One unreadable block ended every start of a node

**Found by** an independent test of the cluster's core, on Btrfs.

**Symptom.** With EIO in etcd's write-ahead log, `progress`, `log-head` or the newest checkpoint, the node exited
with "Input/output error". With silent damage to the same block, it served.

**Cause.** Those readers handled only missing files and wrong checksums.

**Fix.** At a start, each treats an unreadable file as a damaged one.

**Test.** `test_an_unreadable_file_leads_to_a_rejoin` in `tests/unit/control/membership/disk/test_identity.py`.
