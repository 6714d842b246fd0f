# A restore left a moved node without a certificate of the operator's CA

**Found by** an independent test of the fix for replaced certificates. After a move, the old cluster installed a new
certificate. A restore of the new cluster then gave its node a generated one.

**Cause.** The record of the replacement applies by node name, but pairs came only from bundles at the node's address.

**Fix.** The node takes the replacement if that is valid for its host. Otherwise it keeps the certificate that the
restored cluster's own directory has, which that cluster was still serving.

**Test.** `test_a_moved_cluster_keeps_an_own_certificate` in `tests/unit/admin/backup/test_restored_certificates.py`.
