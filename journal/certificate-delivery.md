# Commands deliver certificates, and confirm them

**Problem.** `certificates renew` and `install` wrote files into one copy of the cluster directory, and exited with 0. The copy
could hold replaced keys (`renewal_after_failed_rotation`), or a generated pair that the node had replaced by its own
(`renewal_overwrites_own_certificate`). Run as root, `install` wrote a key that the node could not read, and nothing noticed
until its next start.

| Option | Verdict |
|---|---|
| More checks before the files are written | That was 0.3.1. Each check needs an answer from a node, and was skipped without one |
| Write the files, then wait for the operator's copy | The command cannot know how long that takes |
| Send new keys through the rotation's route | It works with nodes of 0.3.1. But every other directory's keys become outdated, and each site must reconnect |
| **Certify the public keys that the node reports, and send only certificates** | Chosen. Any directory with `ca.key` can renew, and no private key moves |

The node answers once each front end has loaded the files. The change needs a signature of the CA besides the admin token.
Otherwise a stolen token could install a certificate that locks out `secrets rotate admin`.

A command that reaches no node refuses. Expired certificates prevent every connection, so `--files-only` keeps the old behaviour.
It reads each running node's certificate without verifying its dates, and refuses if the CA has signed a later cutoff than the
bundle's keys. With every node stopped, an outdated copy has the same bytes as a current one, so the option is the operator's claim.

An independent test found two wrong successes. `install` on every node skipped a node that its directory did not list, and now refuses as
`renew` does. `renew` and `nodes set-public-url` reported new certificates while sites still got the operator's own, and now say so.

**Cost.** On separate machines, a renewal now fails if one node is down, read-only or still on 0.3.1.

## One TLS context

From Python 3.13 on, `ssl.create_default_context` accepts a chain that ends at an intermediate, and refuses a CA without a key usage.
The commands used it, and sites did not. So `install` accepted a CA file that sites refused, and commands refused one that sites
accepted. Both now use the site's context. Giving sites the new flags was rejected: deployed sites have the old ones, and the strict
flag would lock out a CA that works today.

## Files that root writes

Refusing root would break the usual renewal hook. Changing the owner after the command leaves a time in which the node cannot read
its key. So each file of a cluster directory gets its owner before the rename. Backups and exports do not, because their directory's
owner may be anyone.

## A certificate that was replaced by hand

[No order of the directories](bugs/bug-restore-reinstalls-withdrawn-certificate.md) tells a restore which of two certificates is the later.
So `install` and `restore` now write the fingerprint of what they installed into the bundle. A different certificate there is a
replacement, with the same effect as a recorded one. A replacement on the node's machine still changes no file that a restore reads.

## A withdrawn certificate in a restore

A restore skipped only certificates with a record in `certificates.replaced`. With an updated `trusted.pem` alone, or a withdrawal
in the commit log, it still installed the withdrawn one. It now unites the withdrawals of all its sources, and records them in the new state.

If every source predates the replacement, two histories give it the same bytes: the certificate is current, or another directory has
replaced it. Dropping every certificate of the operator's CA would lock out the sites in the first. So the output names the serial
number of each kept one, and what to do in the second. `tests/unit/admin/backup/test_restored_certificates.py` has all three cases.

## A node that dies during a rotation

[Both earlier fixes](bugs/bug-dead-node-stalls-rotation.md) reacted to the first silence, which a restart also causes. A node that stays
silent for 30 s now counts as one that was down at the start. That is what the repeated command did after the timeout of 180 s.
At first, a node that fell silent just before it got its keys still stopped the command. A failed delivery now waits under the same rule.

**Tests.** `tests/cluster/test_certificate_delivery.py` and `test_refused_keys.py`.
