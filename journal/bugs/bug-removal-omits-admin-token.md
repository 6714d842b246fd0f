# `operators remove` did not name `admin` after the admin's backup

**Found by** an independent test of fleet management. The backup's `admin.token` then printed every
rotated token.

**Cause.** A snapshot was recorded only as a disclosure of the site keys.

**Fix.** From feature level 6 on, whoever gets a snapshot counts as a holder of `admin.token`, and
so of all that `admin` gets until its rotation. A node cannot tell whether the client leaves the
secrets out. The upgrade does the same for the present operators that have had a snapshot. The
command also names the join tokens that the admin may have.

**Test.** `test_an_admin_that_got_a_snapshot_may_hold_the_token_of_admin` in
`tests/unit/control/state/test_deleted_sites.py`, and
`test_a_removal_names_the_tokens_that_the_admin_may_have` in `tests/cluster/test_credentials.py`.
