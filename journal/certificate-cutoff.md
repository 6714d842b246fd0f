# Making sites refuse a stolen server key

The start times below came from a clock. They are now [key epochs](key-epochs.md).

**Problem.** [Generations](node-certificates.md) make nodes refuse a stolen node certificate, but sites
and operators check only the CA and the host name. After `nodes remove`, they still sent their tokens
to a server with the removed node's `server.key` or `node.key`, for up to two years.

| Option | Verdict |
|---|---|
| Short-lived certificates | The CA's key would have to be online, and many sites have a wrong clock |
| A revocation list | It needs every serial number, which renewals never recorded, and a route to distribute it |
| Revoked fingerprints in a response header | Nothing signs it, so one contact with the thief could make a site refuse the real nodes for good |
| The generation as `server_hostname` | It replaces the host name check, and breaks balancers that route by SNI |
| **A cutoff time in the server certificate** | Chosen. The CA signs it, and it needs no route, request or new dependency on the site |

A client refuses a certificate of the same CA that starts before the highest cutoff that it has seen.
A time and not a counter, because a restore from an older backup would rewind a counter, and sites
would then refuse the restored cluster. The comparison is between two times of the CA, so the site's
clock plays no part. The first pass of a rotation issues certificates that satisfy the new cutoff, and
only the second announces it, so no site refuses a running node meanwhile.

A site keeps its connections for days, so it would never see the new certificate. A front end that
loads a new key therefore closes each connection after its next response. The client checks before
each request and not only after a handshake, so it also leaves a connection that it already has with
the thief.

The operator's commands apply the same rule. They used to send the admin token and new keys to any
node that had missed a rotation, which is indistinguishable from a thief. That now takes
`--trust-outdated NAME`.

**Not covered:** a site with [an older `ca.pem`](bugs/bug-new-site-trusts-replaced-key.md) that meets the thief
before any real node, and certificates of another CA.
