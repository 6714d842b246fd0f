# Sixteen sites could take every space definition for good

**Found by** a review of the shared limits. After 16 sites had each defined 16 spaces, no other site could
store a definition, even once those sites were revoked.

**Cause.** Every definition counted toward the limit of 256, and none is ever removed.

**Fix.** From feature level 4 on, those of revoked, excluded and deleted sites do not count against another
site. Removing them was rejected, because other sites may have adopted them.

**Cost.** Each withdrawal lets the state grow by up to 16 definitions.

**Test.** `test_revoking_the_sites_that_take_every_definition_frees_one` in
`tests/cluster/test_shared_capacity.py`.
