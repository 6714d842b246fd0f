# A restore kept an earlier rotation, and dropped the later revocation

**Found.** An independent test of the operator's tools found it. The revoked token got 200. A later
deletion, rotation or enrollment was dropped too.

**Cause.** If two clusters had changed a site, the merge took the named one for the later. But it is
the earlier one when `restore` follows a successor.

**Fix.** The audit entries' times and the token generations order the two changes. Either is enough
to take a token away, and after two withdrawals both are needed to grant one.

**Cost.** None.

**Test.** `test_the_later_of_two_clusters_changes_to_a_site_is_kept` in
`tests/unit/admin/backup/test_later_registry.py`.
