# The history checker and the load driver

## Problem

A node's own view cannot show that it kept a promise: a lost upload is missing from the manifest
and from the recomputation alike, and the two agree. The evidence has to be what clients sent and
received. The checker was written from the API contract, without reading the node. It shares only
the protocol and the aggregation kernel with it, so it cannot find a wrong kernel; the kernel's
float64 reference tests cover that.

The same run has to yield latencies, so recording must not slow the clients while blends arrive.

All figures come from one 32-core machine that ran other work, at the load average stated.

## How a history is checked

| Option | Verdict |
|---|---|
| A general linearizability search (as in Knossos or Porcupine) | Not built. The search is exponential in the number of concurrent requests, and thousands overlap at a close. It would also say nothing about blend bytes or deadlines. |
| Direct rules | Chosen. Each key is written once and rounds only rise, so "what must this answer have seen" is a lookup in two sorted lists. |

An answer binds a request only if it arrived before that request started. Every answer that any
site of a driver received raises a lower bound on the open round. That bound makes a stale read
visible: one site learns of a close, and another then gets the older blend from a lagging node.

Unknown outcomes are settled by looking up every key that was ever sent, after the last round. A
key that stays unknown, a missing manifest and a run that checked no blend all fail as
`inconclusive`. Otherwise a cluster that does nothing would pass.

## What is stored

| Option | 100 rounds of 4,000 typical sites (computed) | Verdict |
|---|---|---|
| Every body | over 7 GB | Too large |
| Digests, with uploads fetched from the cluster | small | Trusts the copy that is under test |
| Digests, with uploads regenerated from a seed | about 200 MB | Chosen |

Uploads of the real site model cannot be regenerated, so they are stored. The cluster's copy is
used only for sites that no history recorded, is checked against the manifest's digest, and the
report counts those sites.

One round of 100,000 sites is a 43 MB history. Checking it, with 2,000 sampled blends, took 37 s
of one core and 1.9 GiB (a generated history, load 70).

## Clocks

Comparing a driver's wall clock with `closes_at` would add the clock error between machines to
every latency, and fault tests move clocks by an hour on purpose. Instead a request's start plus
the answer's `seconds_until_close` is a lower bound on the scheduled close, on the driver's own
monotonic clock. The tightest bound for each node, and then the median over nodes, gives the close.
The error can only make a latency look longer.

The price: order in real time is checked among the sites of one driver, not between two machines.

The 60 s deadline is suspended only for an outage that the test declares. Taking it from
`/readyz` would let a broken cluster excuse itself.

## Evidence that it can fail

- 35 doctored histories each break the rule that they target, and 10 legal but surprising ones
  (two concurrent 201s, a 404 that overlaps the commit) pass.
- A reference server with one defect switched on fails through the real driver: an acknowledgement
  that is never stored, forgotten receipts, a blend that omits one upload but carries the right
  `input_digest`, and a stale read on one node. The stale read is only offered to requests without
  `after`, which the SDK always sends. That is why there are plain clients.
- On a fleet of 300 sites, the counting errors through the cluster equalled those of
  `protoblend evaluate` to three decimals for all three strategies.

## Keeping the driver out of the measurement

The observer only appends a reference. Decoding, hashing, building uploads and garbage collection
wait until every process of the driver has its blends.

Wrong guesses:

- **We expected hashing to be the driver's main cost.** In a profile of the first two rounds of
  4,000 sites it was 1% of the samples, and TLS handshakes were 41% (load 29). Each site opens its
  owner and standby connections in its first round, so the benchmark now starts with a round that
  is checked but not measured.
- **Connecting 256 sites at once looked harmless.** Requests then took 2 to 3 s, the SDK hedged
  them, and each hedge was one more handshake: 4,000 sites took 41 s to start (load 15). A process
  now connects 8 at a time.
- **The same limit of 8 was too low for the final lookups,** each of which waits for a linearizable
  read. They now run 64 at a time.
- **Refitting each model every round** takes about 20 ms, or 80 s of CPU for 4,000 sites. A process
  that cannot do that in a third of a round applies only the last blend.
- **A plain client with a fixed 35 s timeout** could spend 70 s on two paused nodes, and the checker
  would blame the cluster. Its timeout now starts at 3 s and doubles.

## The first full storm

1,510 plain buses replayed up to 48 rounds each while 2,490 SDK sites carried on: 133,000 requests,
after which the check of all 51 rounds took 107 s. The load average was 70 to 100, so the times are
upper bounds. No answer was wrong and no closed round changed. The run still failed: a stale upload
took 0.74 s at the median, so the buses' sequential replays took 68 s, and 1,048 of them had no
receipt for a current upload 60 s after reconnecting. The busiest driver process used 49% of a
core, with event loop lag p99 0.28 s.
