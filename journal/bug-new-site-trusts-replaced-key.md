# A new site sent its token to a server with a replaced key

**Found.** The design of the [certificate cutoff](certificate-cutoff.md) left this gap.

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
