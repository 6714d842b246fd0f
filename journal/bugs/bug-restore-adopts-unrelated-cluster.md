# A restore took the CA and sites of an unrelated cluster

**Found.** An independent test of backups found it. Another cluster was created at the path of a
deleted rehearsal, and the restored cluster got its CA, sites and URLs.

**Cause.** `successors.json` held only a path.

**Fix.** A link has the `cluster_id`, which is checked. For a link of release 0.3.0, the CA is
checked. See [restore-sources.md](../restore-sources.md).

**Cost.** `successors.json` has format version 2.

**Test.** `test_another_cluster_at_the_path_of_a_successor_is_not_read` in
`tests/unit/admin/backup/test_later_registry.py`.
