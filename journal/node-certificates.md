# Refusing earlier node certificates

The order of a rotation below is superseded. Once nodes read the log from a majority of members, the
first node with the new generation reached only its own member, never became ready, and the rotation
stalled. A member now first restarts with an anchor that admits both generations, and again once every
node has the new one. Two client certificates on each node would save a restart, but need a fallback in
every etcd call. [certificate-cutoff.md](certificate-cutoff.md) covers server certificates.

**Problem.** A removed or stolen node's certificate opened the node port and both etcd ports for up
to two years. The CA cannot change, because sites trust it.

| Option | Verdict |
|---|---|
| A revocation list, which etcd supports | It needs every serial number, and `certificates renew` of 0.1.0 recorded none. An earlier certificate for the same key would stay valid |
| A separate CA for each generation of nodes | etcd reads its CAs only at start, so every member restarts twice. Python's `SSLContext` cannot drop a CA. `node.pem` would stop verifying against `ca.pem` |
| Cross-signing that CA | `ca.pem` has a path length of 0 |
| Trusting a list of leaf certificates | Adding a node would restart every member |
| etcd's client port behind the node | A member would no longer outlive the pause of its node |
| **A random name, the generation, that every node requires in the others' certificates** | Chosen. One restart of each member |

A rotation first gives each node a certificate with both names, which etcd loads without a restart.
Then each node in turn gets one that requires the new name. What a node requires is written in its
own certificate, so the CA signs that decision, and it needs neither a setting nor the commit log. A
node that missed a rotation cannot read the log, so that matters. A node refuses a certificate that
is older than its own, so the admin token alone cannot undo a rotation.

| Connection | Enforced by |
|---|---|
| To the node port | A check of each request, which also ends connections that are already open |
| From a node | The generation as `server_hostname`. It is part of aiohttp's pool key, so old connections are not reused |
| etcd's peer port | `--peer-cert-allowed-hostname` |
| etcd's client port | Name constraints in the trust anchor |

**Wrong guess:** that `--client-cert-allowed-hostname` would do for the client port. With it, etcd
3.4.23 answered every JSON request with "client certificate authentication failed". The likely cause
is that the gateway dials its own member without verifying it, so the check finds no verified chain.

So `node.pem` ends with a second certificate of the CA's name and key, and etcd trusts that file for
clients. Its constraints permit one mailbox, which names the generation. Constraints ignore a
certificate without any mailbox, as those of 0.1.0 are, so they also exclude `::1`, which all of
those have and new ones lack. (If a node's host is `::1`, `localhost` takes that role.)

The cost is that during the restarts a node can use only the members of its own generation. Each
aggregator has its own, and workers switch after the followers and before the leader.

**Checked** in `tests/faults/test_credentials.py` under load, with all nodes up and with one down,
and with certificates that 0.1.0 issued, on etcd 3.4.23. The case of bundles on other machines also
passed on 3.4.16 and 3.5.30. etcd 3.6 was not run; [input-audit.md](input-audit.md) has what was
checked in its place.
