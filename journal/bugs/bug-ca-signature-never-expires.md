# The CA's signature for `--trust-outdated` never expired

**Found by** an independent reading of [that fix](bug-trust-outdated-fails-after-admin-rotation.md).
Whoever had received it could use that node's two key routes whenever it lacked a quorum. They install
only newer keys from the CA.

**Cause.** It named only the cluster and the node.

**Fix.** It also names its rotation's cutoff time. Node certificates now announce theirs, and a node refuses
a signature for an earlier one. An expiry by the clock would lock out a node with a wrong clock, and a
nonce would need a route without authentication.

**Second fix.** The signature stayed valid until the next rotation. Now a node accepts one for the cutoff time
that it announces only while its rotation is unfinished. If no node is ready, the second pass already finishes
the rotation, so the third, which would change nothing, is skipped. Until the node has finished, a replay is
possible, but the receiver of the signature also got the admin token and that rotation's keys.

**Test.** `test_node_that_also_missed_the_admin_rotation_is_readmitted` and the two `test_ca_signature_` tests in
`tests/cluster/test_outdated_keys.py`.
