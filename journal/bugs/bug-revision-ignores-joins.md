# A conditional deletion removed a device that had joined since

**Found by** an independent test of fleet management.

**Cause.** A join raised no revision.

**Fix.** From feature level 6 on, [it does](../change-identifiers.md#joins-and-revisions).

**Test.** `test_a_join_conflicts_with_earlier_changes_of_its_site_but_not_of_others` in
`tests/unit/control/state/test_joins.py`.
