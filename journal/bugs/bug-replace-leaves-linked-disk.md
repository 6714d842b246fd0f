# `nodes replace` moved a node off its disk if `data` was a symbolic link

**Found by** an independent test of the operator's tools. The linked disk kept every upload.

**Cause.** The command renamed the data directory, and so the link. A mount point cannot be renamed at all.

**Fix.** It moves the contents into a subdirectory, etcd's first, and deletes that once the node has rejoined.

**Test.** `test_a_replaced_node_stays_on_its_linked_disk` in `tests/unit/admin/provisioning/test_nodes.py`.
