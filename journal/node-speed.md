# The node's speed

Partly superseded by [front-ends](front-ends.md).

## Problem

The kernel has its own entry ([kernel-speed.md](kernel-speed.md)). This one is about everything
around it: acknowledgements, connections, delivery and memory. Current figures are in
[docs/performance.md](../docs/performance.md).

## The baseline

The baseline is commit `89680d0`, the first that did the whole job. On one loaded machine it
ran 4,000 sites for three rounds on three nodes, with one killed mid-round. All 12,000 receipts and
blends passed the check, and close-to-blend p99 was 0.89 s.

## Roofline

Measured on the virtual machines used for the multi-node figures (AMD EPYC, tunnelled network):

| Cost | Measured |
|---|---|
| Round trip between machines; one TCP stream | 2.9 ms; 59 MB/s |
| fsync of 21 KB | 3.4 ms |
| Page fault; on memory that the guest never touched | 5.5 us; 21 us |
| Waking another thread and back | 150 us |
| Validating and encoding a full upload: in a loop; after 1 ms idle; after 5 ms idle | 40; 230; 400 us |
| TLS handshake, server side | 4.6 ms |

An acknowledgement needs the site's round trip, one to a replica with its fsync, and one etcd commit
(to the leader, to a follower, an fsync): 18 ms on those machines before any CPU. So p99 25 ms is
not reachable there. On one machine the floor is two fsyncs, about 5 ms.

One event loop serves a node. 5,000 uploads a second on three nodes leaves it 600 us for each
request, including the replicas of two others. It needs about 800.

## The write path

Three such machines of 4 cores. One run each, and runs vary by a third, so only the large steps
are real.

| Change | p50 / p99 at 500/s | Uploads a second |
|---|---|---|
| Baseline | 96 / 272 ms | 1,303 |
| Batches from all nodes share one fsync | 89 / 156 ms | 1,520 |
| Append and read in one etcd call, not three | 54 / 119 ms | 1,026 |
| `mallopt`: keep freed pages, one arena | 48 / 174 ms | 1,427 |

On one idle 32-core machine, three runs each: aiofastnet instead of uvloop's TLS took a node from
21.6 s of CPU (20.9 to 26.9) to 18.5 s (18.1 to 18.6) for the same 22,500 uploads, and its peak from
722 to 664 MiB. Three batches in flight, spaced by 6 ms, were no better than two unspaced.

The benchmark itself was wrong at first. It opened a third of the connections that it later needed,
so each run stalled for 1.5 s on handshakes and showed 2,200 a second. Fixed, it shows 3,700.

What remains is flat: 53% interpreter, 14% kernel, 11% cryptography, 10% libc, and no Python line
above 5% besides the socket write. The next step is a second process for each node, to terminate TLS
and validate. It was not built: Bellmark's fleet averages 7 uploads a second.

## The collapse at 40,000 sites

The first run on 15 nodes delivered only 91% of a round, and `status` could not connect to any node.
Every event loop was at 100%. There were two causes.

**Messages grew with the square of the cluster.** A node started a batch as soon as the last one
finished, and sent it to 14 others. Batches shrank until the loops were full, at any upload rate.
Now batches are 3 ms apart for each other node, and workers get their records four times a second.
15 nodes on one machine, three runs each:

| | p50 / p99 at 1,000/s | Uploads a second |
|---|---|---|
| Before | 104 ms / 4.9 s (3.9 to 5.5) | 1,484 (1,025 to 2,623) |
| After | 40 ms / 0.94 s (0.83 to 1.17) | 3,217 (2,532 to 3,242) |

**A busy node accepted almost no connections.** libuv accepts one for each iteration of the loop.
Clients timed out in the backlog and retried, and the node then shook hands with the dead ones. The
standard library does the opposite, and accepts the whole backlog: 4,096 handshakes would stall the
loop for 19 s. `node/frontend/listener.py` takes 8 an iteration and skips clients that have hung up. Its
gain was not measured by itself.

## Handshakes

4.6 ms looked like the price of OpenSSL 3.0, and session tickets or a smaller CA store changed
nothing. A native profile showed generic big-number code: the system's OpenSSL configuration on
these machines prefers P-384. The same handshake takes 0.5 ms with X25519, and 0.6 ms with P-256.

Pinning a group in the node would have improved the storm's figures most cheaply. We did not. Python
3.11 can set only one group, so it would override an operator's policy, refuse firmware that lacks
that group, and turn off post-quantum key exchange on OpenSSL 3.5. All our figures pay the 4.6 ms.

It also explains why a fleet's first round is slow: every site opens its two connections in it.

## Memory

uvloop gives each TLS connection a 256 KiB buffer. Carved from pages that an earlier round had
freed, all of it was resident. One node with 2,700 connections, peak and final MB:

| glibc's defaults | `mallopt` | `malloc_trim` | Both | A 1 MB mmap threshold |
|---|---|---|---|---|
| 952, 952 | 843, 843 | 894, 533 | 819, 504 | 830, 807 |

Trimming raised page faults from 170,000 to 274,000, and went away with aiofastnet, whose buffers
can be 24 KiB. Three more leaks showed only with plain clients or faults:

- aiohttp keeps an idle connection's last request and response. With 1,000 JSON clients, freeing
  the bodies took a node from 452 to 334 MB.
- A node fetched each blend from its owner in a separate call, and each concurrent call opened a
  connection. With a node paused, the others made 20 connections a second, of which writes explain
  a third. Fetches are now batched, and a silent node gets 4 writes at a time instead of 32.
- Those failed calls were cyclic garbage, and the collector's threshold had been raised to 200,000
  to keep it away from the close. It is now 50,000. Without faults a node makes no cyclic garbage.

The GIL's switch interval is 0.5 ms instead of 5 ms, because the event loop gives up the GIL at
every system call and then waits for a compute thread. Its gain was not measured by itself.

## The result at scale, and what is left

With these changes 100,000 sites got their blends in 15 s (p99). The weak side is the write path.
Every node receives every upload, so 15 nodes take no more of them than 3: about 1,500 to 2,000 a
second on those machines before acknowledgements pass 1 s and the SDK's hedges add a third more.
A 10-minute round needs 170 a second, so the benchmarks' 2-minute rounds are what exposed it.

A soak with half the sites on plain HTTP had collapsed whenever a node was silent for 45 s
([separate-machines.md](separate-machines.md)). After the batched fetches and the freed bodies, a
2-minute pause under the same load cost 6% of the sites a round, and memory stayed at 875 MB.

aiofastnet 1.2.0 has a defect that we live with. On a Python with OpenSSL linked statically, it logs
an exception when reading resumes after a pause, which about 100 pipelined requests trigger. Its
source suggests that buffered bytes could then stay unread until a timeout. No stall showed in 801
upload sizes or 20,001 pipelined requests.
