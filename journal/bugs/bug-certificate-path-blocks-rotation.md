# A path on a node's machine blocked key rotation and renewal

**Found by** an independent test of the operator's tools. With `server_certificate` under
`/etc/letsencrypt`, both commands failed with "No such file or directory".

**Cause.** They resolved `[files]` on the operator's machine, as did `certificates install`. Equal
absolute paths would also have made all bundles share one key file there.

**Fix.** For a node on another machine, the cluster directory's copy of a pair has the default name.
The configured path still counts if it exists in the bundle, or holds that node's generated certificate,
as on an operator's machine that also runs the node.

**Test.** `test_paths_on_a_nodes_machine_do_not_block_a_rotation_or_renewal` in
`tests/cluster/test_refused_keys.py`.
