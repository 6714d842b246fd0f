# A full audit log dropped its only join before older entries

**Found by** an independent test of fleet management.

**Cause.** Any join in the older half expired first, however few there were.

**Fix.** From feature level 6 on, joins expire first only while they are over half of the log.

**Test.** `test_a_rare_join_stays_in_the_audit_log_until_it_is_the_oldest_entry` in
`tests/unit/control/state/test_joins.py`.

The share comes from 200 evenly spaced entries. Counting all of them took 0.66 ms for each join, and the sample takes 0.03 ms.
