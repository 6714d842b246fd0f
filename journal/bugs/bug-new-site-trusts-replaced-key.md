# A new site sent its token to a server with a replaced key

This entry describes release 0.3.1. [key-epochs.md](../key-epochs.md) supersedes its open cases and tests.

**Found.** The design of the [certificate cutoff](../certificate-cutoff.md) left this gap.

**Cause.** A site learned the cutoff time only from a real node.

**Fix.** A rotation reissues the CA's certificate with the same key, name and dates, and with the
cutoff time as an alternative name. A client reads it from its trust store. Earlier copies of
`ca.pem` stay valid. The time was not put into tokens, because a repeated enrollment must print the
same one. Name constraints would also bind older SDKs, but no name marks the server certificates
from before the first rotation, and earlier cutoff times were not recorded. A site with an older
`ca.pem` that has met no node has the same inputs as before the rotation, so no rule can protect it.

**Cost.** `ca.pem` changes with each rotation. A balancer that terminates TLS needs a new
certificate before a site gets that file.

**Test.** `test_new_site_sends_no_token_to_a_server_with_a_replaced_key` in
`tests/cluster/test_outdated_keys.py`. Its case with the older file is expected to fail.

## What stays

Each has an expected failure in that file.

- **An older `ca.pem`, or a released SDK with one.** Whether a site sends its token depends on its
  program, files and clock, and on the server's handshake. Until it meets a real node, a rotation changes
  none of them, and before the rotation it had to accept that handshake.
- **A released SDK with the new `ca.pem`.** 0.3.0 and earlier give the file only to OpenSSL, whose path
  validation compares no leaf's start with a field of the trust anchor. A name constraint needs a name in
  the old certificates that the new ones lack. Only a loopback name could serve, and only for one rotation.
  A new CA key would need every node to serve a cross-certificate, which the path length of 0 in deployed
  copies of `ca.pem` forbids.
- **The operator's own CA.** One such key usually serves all nodes, so the thief's handshake equals a real
  node's. After a replacement, a site that trusts only that CA can authenticate no statement of the cluster
  that the thief cannot also make. Refusing a certificate that is older than one already seen would lock
  out nodes that renew on different days. Only that CA can revoke it.
