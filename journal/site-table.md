# A table of site summaries behind the report and the dashboard

## Problem

Once a node held only the references and its own shards, the outcome recorder read and decoded every
upload of every round on one aggregator, although 97% of real uploads are unchanged. The dashboard
sent one object with all tags for each site between nodes, and kept several dictionaries of all sites.

Both also knew only one round. When buses stopped for the night, the labelling list became the one site
that still uploaded, the heat map went blank, and silent sites were shown as untagged.

## Options

| Option | Verdict |
|---|---|
| Read every upload in each round | 27 s of CPU a round for 900,000 uploads, from memory, with the reader below |
| Each node sums its own shards, and one adds the sums | Not built. It repeats the work for unchanged uploads, needs all nodes to agree on the shards, and knows nothing of silent sites |
| Put the summary into the receipt | Not built. It grows the log, every checkpoint and every node's state, for a view |
| Keep each site's summary by digest, on the node that needs it | Chosen |

The table is NumPy columns sorted by site, like a round's index, so an update is a `searchsorted` and
a comparison of 8 bytes of each digest, in a thread. A summary has 24 bytes; its strings are interned
and dropped when no site uses them. Only the first round after a start is expensive. Above 8,192
changed uploads, the node therefore sends a bitmap of index rows to the others, each answers for the
shards that it has in memory, and the node reads whatever is left. No answer depends on who replies.

`python -m benchmarks.report_cost --sites 1000000`, one process, load average about 50 on 32 cores:

| Step | CPU | Longest pause of the event loop |
|---|---|---|
| All 900,000 uploads new, without other nodes (one run) | 26.7 s | 93 ms |
| 3% changed (three runs) | 1.1 to 1.3 s | 31 to 42 ms |
| The dashboard's lists from the table and the measures | 0.4 s | 6 ms |

On three local nodes with 103,000 new uploads (one run, as busy), the slowest `/readyz` on any node took
58 ms during the summary and 70 ms during the first fleet view, against 64 ms when idle. That view took
12.5 s on a node without a table. No cluster of a million sites was part of these measurements.

## The fleet view

Measures travel as 20 bytes a site. A node takes at most 32,768 for a request, and keeps one for 12
rounds while the upload is unchanged. So in a large fleet, `isolated` and the residual can be some rounds
old, and the first view is incomplete and says so. In the run above it had 98,304 of 103,000 sites.

A cohort that is mostly absent is sampled for the heat map in the round in which half of its sites had
not yet stopped. Keeping the last heat map would have been simpler, but a node builds views only while
somebody looks, so a page opened at night would have had none. Each site's own last round would load up
to 240 rounds, and would show the last buses of the evening learning from almost nobody.

A silent site's upload expires after 4 days. The sketch in its last receipt does not, and holds an 11-bit
hash of its tags, which is matched against the cohorts of the history. If two of those collide, the site
counts in its enrolled cohort. A site of a pooled small cohort can match a wrong one, at 3% for 64 cohorts.

## The report

- A cohort's mean size was over the rounds in which it existed, and the fleet's over all rounds, so a
  part could exceed the total. All means now share one denominator, and the tables show the last round.
  A cohort that never uploaded and has no site left is dropped: it was sites awaiting their first upload.
- The chart vanished once 37 short rounds were merged into one hour. Periods are now merged only if 24
  remain, at the price of mixed units in a short history.
- A wrong guess: that msgspec's `omit_defaults` shortens array-like structs, which would have kept the new
  sums away from nodes of 0.2.0. It does not, so a stored tally is a tuple of either 12 or 16 numbers.
- The limit of 2 people above which a site's error makes it unreliable is a judgement, a tenth of the
  range of counts, and not a measurement.
- In a simulated fleet of 200, five uncalibrated buses that had each uploaded one class reported gains of
  -9, -8, -8, -2 and +5, and the fleet's gain fell from +0.02 to between -0.3 and -0.5. Without a blend,
  such a site always answers with its one count, which its own labels cannot fault. The report now
  counts an uncalibrated site as unmeasured. Sites of 0.2.0 send no status, so their gains still count.
