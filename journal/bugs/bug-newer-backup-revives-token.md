# Restoring a newer backup revived a token

**Found.** An independent test of backups found it. An older backup was restored and a site revoked
there. Restoring the newer backup with that cluster as `--cluster` gave the token 200.

**Cause.** The registry with the highest revision won, although the two had diverged.

**Fix.** Revisions order only the registries of one cluster. Those of different clusters are merged
by their audit entries. See [restore-sources.md](../restore-sources.md).

**Cost.** A restore refuses if both have changed operators.

**Test.** `test_diverged_site_changes_are_all_kept` in
`tests/unit/admin/backup/test_later_registry.py`.
