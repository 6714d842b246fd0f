# `nodes remove` stopped the healthy node on the operator's machine

**Found by** an independent test of backups. All machines had the same absolute `data_directory`, and the cluster lost its quorum.

**Cause.** The pid file in that directory was taken for the named node's. `cluster down` and `recover` did the same.

**Fix.** Outside the bundle, a pid counts only if the process runs a bundle with the same node name and `cluster_id`. Its arguments show that, so it works for nodes of every release. An identity in the pid file would not, and earlier commands could not parse it.

**Test.** `test_a_shared_data_directory_identifies_no_other_node` in `tests/unit/admin/test_processes.py`.
