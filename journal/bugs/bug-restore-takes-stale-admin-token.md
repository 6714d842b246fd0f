# A restore with an old copy of the directory locked out the admin

**Found.** An independent test of backups found it. The restored cluster served sites, but refused
its own `admin.token`.

**Cause.** The operators came from the backup, and the token from the older directory.

**Fix.** The token is the one that matches the registry's verifier, from any directory that was read
or from the backup. If none matches, the output says so. Certificate cutoffs had the same fault, and
are now the latest of all those directories.

**Cost.** None.

**Test.** `test_an_old_copy_of_the_directory_gets_the_newer_admin_token_and_cutoff` in
`tests/unit/admin/backup/test_later_registry.py`.
