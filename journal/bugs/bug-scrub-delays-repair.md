# A long scrub delayed every repair

**Found by** an independent test of the cluster's core, from reading.

**Symptom.** After a node has been down for a day, every file is due for its scrub. The repair of the open
round, and the backfill of a removal, waited until all were read.

**Cause.** One pass took all due files, under the repairer's lock.

**Fix.** A pass repairs first. It then scrubs the most overdue files, and starts no further one after 5 s.

**Test.** `test_a_long_scrub_leaves_time_for_repairs_and_reaches_every_file` in
`tests/unit/control/archive/test_repair.py`.
