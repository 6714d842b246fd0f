# A site accepted a node certificate as a server's

**Found by** reading what the [cutoff](../certificate-cutoff.md) covers. Nodes that present certificates of
the operator's CA announce no cutoff. So a site with an older `trusted.pem` accepted a removed node's
`node.key` for two years, however short-lived the operator's certificates were.

**Cause.** A node certificate is valid for its host, because nodes and etcd verify that.

**Fix.** No node presents it to clients, so they refuse any certificate that names a generation. Node
certificates of 0.1.0 name none.

**Cost.** `[files]` can no longer name `node.pem` as the `server_certificate`.

**Test.** `test_node_certificate_is_refused_without_a_cutoff_time` in
`tests/unit/site/client/test_replaced_keys.py`.
