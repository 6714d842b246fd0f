# After `spaces replace`, the chosen site first took the wrong column order

**Found by** an independent test of fleet management.

**Cause.** It proposed only the requested definitions that its present space rests on. In a space of
its own, that excludes the columns of the replaced space.

**Fix.** It proposes every requested definition that it has.

**Test.** `test_a_site_in_a_space_of_its_own_replaces_both_definitions_at_once` in
`tests/cluster/test_managed_sites.py`.
