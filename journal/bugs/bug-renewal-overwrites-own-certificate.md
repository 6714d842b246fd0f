# A renewal told the operator to overwrite their own certificate

This entry describes release 0.3.1. [certificate-delivery.md](../certificate-delivery.md) supersedes its open cases and tests.

**Found by** an independent test of [an earlier fix](bug-certificate-path-blocks-rotation.md). After the
printed `server.pem` was copied to its path under `[files]`, the node could not start.

**Cause.** The cluster directory's generated pair looks the same whether `[files]` has moved or replaced it.

**Fix.** `certificates renew` and `nodes set-public-url` read the certificate that each node presents, and
omit its server pair if another CA issued that. Omitting every moved pair was rejected, because generated
ones would expire. For a node that does not answer, the pair is listed, and the output says not to overwrite
a certificate of the operator's CA. The cluster directory is the same in both cases, so no list is right for both,
and that test is expected to fail.

**Cost.** One concurrent TLS handshake with each node on another machine, with a timeout of 2 s.

**Test.** `test_a_renewal_omits_the_server_pair_of_a_node_with_an_own_certificate` in
`tests/cluster/test_refused_keys.py`.
