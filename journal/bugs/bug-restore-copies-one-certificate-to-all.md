# A restore on one node's machine gave its certificate and key to every node

**Found by** an independent test of restores. Each machine had its own certificate at the same path under
`[files]`. After the restore, sites refused two of three nodes.

**Cause.** `backup` and `restore` read each node's path on the operator's machine.

**Fix.** A pair outside the bundle counts only if it names one of that node's hosts. Otherwise both commands
use the bundle's default names. The check ignores the issuer and the dates, which do not identify a node.

**Test.** `test_a_configured_path_counts_only_with_a_certificate_for_the_node` in
`tests/unit/admin/backup/test_restored_certificates.py`.
