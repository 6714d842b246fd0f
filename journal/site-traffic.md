# A site's traffic

Uploads that repeat, and the digest that checks a delta, are in [unchanged uploads](unchanged-uploads.md),
which supersedes this entry on those points.

## Problem

The budget is 5 MB a day at dimension 256, with 144 rounds. A well-labelled site has 21 prototypes of
1 kB, so its uploads and its blends are 3.1 MB a day each before any header: 6.2 MB.

## Options

| Option | Why not |
|---|---|
| Skip an unchanged upload | A round uses only its own uploads, so the site would be nobody's peer and get no blend |
| A conditional request for the blend | Any peer's new label changes it, so it would rarely match in a real fleet. Not built |
| Fetch fewer blends | An operator's correction must take effect in the next round |
| float16 prototypes | A feature of 14,000 would be rounded to steps of 8. Not built |
| "The same as upload X", without a body | One new label, or a new gain tag, resends everything |
| **zlib with the previous upload as its dictionary** | Chosen. One library call on each side, it covers any partial change, and the node stores and hashes the same bytes as before |

The node advertises support, and any refusal makes the site send the whole body, so released nodes
and a node that lacks the base cost one more request at most. The base is kept in memory, so the first
upload after a start is whole. Only `Site` sends deltas: an observer of a plain client may decode
request bodies.

## Result

Sent MB a day, counted at a proxy with TLS, from three 20 s rounds scaled to 144
(`benchmarks/agent.py`):

| New labels in each round | 0 | 3 | 60 |
|---|---|---|---|
| 21 classes of dimension 256 | 0.21 | 0.42 | 1.7 |

Blends were 3.3 MB a day, and are 4.0 MB with the fleet's deviations. One real 10-minute round added
0.16 MB sent and 0.11 MB received a day, for its repeated polls. So the budget holds up to a few labels
in every round, and a site that changes nearly every class in every round exceeds it.

zlib looks back 32 kB. An upload of 21 classes of dimension 512 is 43 kB, so every match is out of
reach, and it sent 5.5 MB a day. A format with one reference for each row would lift that limit.

## Many labels in every round

With 60 labels a round nearly every prototype changes, each by about a sixth of its standard error.

| Option | Why not |
|---|---|
| XOR with the previous upload | By estimate it removes a third of the bytes, which is not enough. Not built |
| Round prototypes to fewer bits | A prototype would no longer be the exact mean. Not built |
| Compress blends | It costs a node CPU for every site and round. Not built |
| **Send only the 2 kB of minor changes that are largest** | Chosen |

A change is minor if the class had 30 samples and their number changes by at most a quarter. The
other classes repeat the previous upload's prototype, which reveals nothing new. Their changes
accumulate until they are the largest. Only background rounds defer: `send_upload`, `run_round` and the
agent's last upload are exact. Sent bytes with 60 labels a round fell from 1.5 to 0.45 MB a day (four
15 s rounds, scaled). The effect on the peers' accuracy was not measured.
