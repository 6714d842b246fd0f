# Excluded sites kept a round's 64 spaces

**Found by** an independent test of access control. 64 sites each took a space and were excluded, which
is the documented remedy. A healthy site still got 429 `too_many_spaces` in every later round.

**Cause.** An excluded site may upload, and its space counted like any other.

**Fix.** From feature level 4 on, a space that holds only excluded or withdrawn sites does not count
against another site's new space. So `exclude`, `revoke` and `delete` also free the open round. For an
excluded site every space counts, which keeps the total bounded. Exempting such sites altogether was
rejected, because a second site could then join each of their spaces.

**Cost.** An upload to a new space in a full round takes one pass over the excluded sites.

**Test.** `test_withdrawn_sites_leave_their_spaces_to_others` in
`tests/unit/control/state/test_checkpoint_equivalence.py`.
