# A restore from an offline copy of the directory created removed nodes

**Found by** an independent test of the operator's tools. It also missed an added node that still ran.

**Cause.** The nodes came only from that copy's `cluster.toml`.

**Fix.** They are those that any source of the same cluster lists, less those that any has removed. A refusal was rejected, because the current file may be lost with the cluster.

**Test.** `test_an_outdated_directory_restores_the_last_nodes` in `tests/unit/admin/backup/test_restoration.py`.
