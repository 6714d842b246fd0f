# A full audit log dropped its only join before older entries

**Found by** an independent test of fleet management.

**Cause.** Any join in the older half expired first, however few there were.

**Fix.** From feature level 6 on, joins expire first only while they are over half of the log.

**Test.** `test_a_rare_join_stays_in_the_audit_log_until_it_is_the_oldest_entry` in
`tests/unit/control/state/test_joins.py`.
