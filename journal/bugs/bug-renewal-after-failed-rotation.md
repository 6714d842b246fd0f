# A renewal after a failed key rotation stopped a node

This entry describes release 0.3.1. [certificate-delivery.md](../certificate-delivery.md) supersedes its open cases and tests.

**Found by** an independent test of the operator's tools. After the printed certificates were copied,
one node's etcd member exited with "private key does not match public key".

**Cause.** The cluster directory took new keys before the node did, and kept them after a refusal.

**Fix.** The node comes first. No order covers a lost response, so a bundle has the file
`keys.unconfirmed` until its node has confirmed them, and a renewal then lists the keys with the
certificates. That moves the node back by at most one step of the rotation. A rotation from another
directory caused the same mismatch. There the old keys must not return, so a renewal asks each node for
its generation, and refuses. Always listing the keys was rejected for that reason.

**Cost.** `certificates renew` and `nodes set-public-url` send one request to each node on another
machine. They still work if none answers, and then cannot see another directory's rotation.

**Open.** A rotation elsewhere changes no byte of this directory, so without an answer the two cases cannot be told apart.
A refusal would also block the renewal of expired certificates, with which no node can answer. That test is expected to fail.

**Test.** The two `test_a_renewal_` tests in `tests/cluster/test_refused_keys.py`.
