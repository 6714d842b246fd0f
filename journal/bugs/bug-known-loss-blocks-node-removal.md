# After a restore with a missing record, a dead aggregator could not be removed

**Found by** an independent test of the operator's tools. `nodes remove` waited once a survivor had restarted.

**Cause.** A record counts as lost only once every aggregator has denied it, and a node kept that verdict in memory. The restore knew the record, but stored nothing.

**Fix.** The restore stores 8 bytes of each missing digest with its round, and such a record needs no answer. A flag for the whole round was rejected, because the dead node may hold the last copy of its other records. The restore also marks a round whose segment has payloads that only later rounds name, so that a new disk copies them.

A record that is lost after the restore has [its own fix](bug-restart-forgets-lost-records.md).

**Test.** `tests/unit/control/archive/test_restored_losses.py`.
