# An interrupted `nodes add` could not be repeated

**Found by** an independent test of operations. After a kill, every `nodes add` failed with "File exists".

**Cause.** The bundle is written before `cluster.toml`, and the next run chose the same name.

**Fix.** The command deletes a bundle that `cluster.toml` does not list, unless it has a subdirectory,
which may be a node's data.

**Test.** `test_an_interrupted_add_is_repeated` in `tests/unit/admin/provisioning/test_nodes.py`.
