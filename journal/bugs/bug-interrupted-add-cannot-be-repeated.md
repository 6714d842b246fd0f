# An interrupted `nodes add` could not be repeated

**Found by** an independent test of operations. After a kill, every `nodes add` failed with "File exists".

**Cause.** The bundle is written before `cluster.toml`, and the next run chose the same name.

**Fix.** The command deletes a bundle that `cluster.toml` does not list, unless it has a subdirectory,
which may be a node's data.

**Test.** `test_an_interrupted_add_is_repeated` in `tests/unit/admin/provisioning/test_nodes.py`.

**Second fix.** Another independent test repeated `nodes add --host` after `cluster.toml` had the node. With a port it
failed, and without one it added a second node on that host. Only local bundles had the marker of an unfinished addition.
Now all have it until the command has printed its instructions, and a repeat with the same arguments finishes that node,
including the workers' `node.toml`. After a complete run, the command still adds another node, as in 0.3.0, and names
the host's other nodes. Reusing any node that has not joined was rejected: preparing two workers for one machine would
silently give one. The tests are in `tests/unit/cli/test_repeated_addition.py`.
