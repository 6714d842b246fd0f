# A second late mount reverted corrections

**Found by** an independent test of the recent fixes to the site. 30 corrected samples got their
wrong label back, or returned after a reset.

**Cause.** The files under the mount point outlast a merge, and every merge applied all of their
samples as the newest labels.

**Fix.** The state keeps the digests of merged samples, also through a reset, and skips them. The
hidden files may also be an old copy of the state. So the unmerged log names the samples that were
only loaded. These correct nothing, and are left out if a reset has retired any of them.

**Tests.** `test_outdated_state_under_a_mount_point_reverts_nothing` in
`tests/unit/site/state/test_ownership.py`.
