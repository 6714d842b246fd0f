# Operator tools

Timings here are single runs on a shared, often overloaded 32-core machine. They decided nothing
finer than seconds.

## Ports for local clusters

**Problem.** Tests start many clusters at once, and fault tests keep a node down for a while. Its
ports must still be free when it returns.

| Option | Verdict |
|---|---|
| Bind port 0 and close it | The port is ephemeral, so any outgoing connection may take it while the node is down |
| A random port below the ephemeral range, with a bind test | Nothing holds it between the test and the node's start. With 24 other nodes starting or down among 5,000 blocks, about 1 in 70 three-node clusters collides (calculated) |
| Pass bound sockets to the node | etcd cannot take them, and `node run` would differ from production |
| **One cursor for each user, under a file lock, plus the bind test** | Chosen. A port comes up again only after 20,000 others |

## Knowing that a node has stopped

A node holds a lock on its pid file, so `cluster down` finds nodes that it did not start, and never
signals a reused pid. **Wrong guess:** that a released lock means the process is gone. On a loaded
machine, `recover` stopped a survivor and then found its port still open. Stopping now also waits
for the process's last thread.

## Retrying admin requests

A paused node accepts TCP connections and reads the request when it wakes. On a pooled connection
it could apply a `revoke` minutes after the operator had enrolled the site again. So each admin
request has its own connection: a paused node fails the TLS handshake, and never gets the request.
This costs a handshake for each request, and enrolling 100,000 sites is 20 requests (4.7 s in all).
A pause after the handshake can still delay a request; see [preconditions](admin-preconditions.md).

`rounds close` reads the open round once and names it in every retry. `sites rotate` is not
idempotent, so it is resent only if no connection was made.

## What `status` calls a quorum

**Wrong guess:** that a node's view of the commit log is enough. A test paused one node and killed
another, and `status` still reported a quorum after 60 s. The paused node's etcd member was alive,
so the log worked, but no upload could reach two disks. `has_quorum` now also needs a majority of
ready voters. `recover` still refuses on the log's quorum alone, because that proves that a
majority of disks exists.

That first fix was in the command alone, so the API, the dashboard and the `ProtoblendNoQuorum`
alert still saw a quorum. Each node now computes `has_quorum`, and reports `has_commit_log` beside
it. Full or failing disks do not clear `has_quorum`: a node learns that its disk works again only
from the next upload, and a stale failure would block `nodes replace`. They have their own alerts.

## Certificates

Renewal keeps the key. A new key would mean replacing two files, and etcd reads both on every
handshake, so one handshake could see a mismatched pair. Keeping the key gives up key rotation: a
leaked node key needs a new cluster, as does the token secret that lies beside it.

An operator's own certificate replaces only the one that sites see. Using their CA between nodes
would make every client certificate that it ever signed a cluster member. `certificates install`
runs a TLS handshake in memory in place of its own checks of name, chain and dates, so its verdict
is OpenSSL's.

## Rolling restart

The first version stopped the next node as soon as all were ready, 0.4 to 0.7 s after the last had
started its etcd member. With 500 sites and 15 s rounds, no promise broke. But in two runs 17 and
95 sites missed the round that closed as the restart ended (upload p99 2.6 s and 8.2 s; the second
shared its cores with a test suite). The restart now waits 5 s between nodes, and never begins one
in the last 10 s of a round.

Three alternating runs of each version, with the same load on an overloaded machine (load average
40 to 80), starting 2 s after a close. No promise broke in any. The two waits were not measured
apart, and overload alone made up to 57 sites miss the round before a restart.

| Version | Site-rounds missed, of 1,500 | Upload p99 (s) | Duration (s) |
|---|---|---|---|
| No waits | 73, 118, 39 | 3.8, 7.8, 2.7 | 12, 25, 12 |
| Both waits (chosen) | 0, 21, 0 | 2.6, 2.9, 2.4 | 49, 48, 37 |

## Removing nodes

Replacing all three original aggregators worked, until the whole cluster was restarted: a worker
never became ready, because it knew aggregators only from its `node.toml`. Aggregators record the
membership on disk. `nodes remove` now rewrites the workers' files.

## Backup, restore and recovery

| Option | Verdict |
|---|---|
| Copy data directories | A copy of a running etcd is not consistent, and the disk guard rightly distrusts copies |
| `etcdctl snapshot` and `--force-new-cluster` | Covers neither the segments nor SQLite, and keeps the identity, so old nodes could come back and round numbers would repeat |
| **The state machine's snapshot plus the records that it names** | Chosen. The same for both logs, taken online, and every record is checked against its digest |

Recovery is the same restore, fed from survivors' checkpoints and segments. It therefore needs no
running node, and leaves the survivors' disks unchanged for a second attempt. It gives up the
receipts after the last checkpoint. Those belong almost only to the open round, which a restore
drops anyway: the lost majority may have closed it with more uploads, and served its blends.

The first backup fetched only each site's highest sequence. Repair expects every acknowledged
upload, so a restored cluster would have reported data loss; backups now fetch by digest. For the
same reason, a restore moves retention past any round whose records are incomplete.

A backup of 45 rounds and 102,500 enrolled sites (121 MB) took 7.0 s, its restore to three bundles
4.1 s, and recovery from one survivor 3.7 s.

## Start-up time

`status` first used 4.2 s of CPU, and takes 0.45 s now. Two causes, not measured apart: the
installation had no bytecode, and importing NumPy started 32 spinning OpenBLAS threads. The scripts
compile bytecode, and the CLI sets `OPENBLAS_NUM_THREADS=1` unless it is set. `--help` takes 0.1 s,
because commands import inside their functions.

Admin commands still imported NumPy, through two message types that lay beside `Blend`, and aiohttp
parses the system's CAs twice on import although an admin client trusts none of them. Medians of 11
alternating runs on a busy machine:

| Version | `sites list` (s) | `status` (s) |
|---|---|---|
| Before | 0.90 | 0.98 |
| Without NumPy | 0.75 | 0.83 |
| Also without the system's CAs | 0.65 | 0.81 |

Most of the rest is importing aiohttp and Typer. `http.client` would save the first, but a blocking
request in a thread cannot be cancelled, and the load driver shares this client.

## What was checked of the deployment files

Both systemd units pass `systemd-analyze verify`, and the Compose file passes `docker compose config`.
The Dockerfile's `uv` steps, run outside a container, give a working installation. No unit was run
under systemd, the image was not built, and the Compose file was not started.
