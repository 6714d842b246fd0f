# The outcome report

The cost section is superseded by [site-table.md](site-table.md), and the verdicts section by
[paired-gain-trend.md](paired-gain-trend.md).

## Problem

Sites already sent their held-out gain as a tag, but only two dashboard lists read it, for one round.
Nobody could say whether sharing helps. The answer must outlive the uploads (4 days by default), agree
between nodes, survive a lost disk and a restore, and cost little at a million sites.

## Where the summaries live

| Option | Verdict |
|---|---|
| Each node summarizes into a file of its own | Not built. A node that was down has gaps, and a new disk, a backup and a recovery each need their own code |
| A new segment kind, with digests in the state | Not built. 13,000 rounds in 90 days need their own retention, repair, backup and restore |
| Leave it to Prometheus | Not built. No `report` without a Prometheus server, and nothing in backups |
| Sums by cohort in the replicated state, added by a log command | Chosen. Checkpoints, rejoin, backup, restore and recovery needed no change |

The price is the state's size, since every checkpoint encodes it. Every round for 90 days would be
12,960 periods. Three tiers (36 rounds, 48 hours, 90 days) make 174, and with the limit of 64 cohorts
the history measures 0.78 MB whatever the number of sites. Tiers are bounded by count. With bounds by
age, one round closed under a wrong clock would delete the history.

The sums hold floats, and the state machine adds them. Python's `sum` compensates rounding from 3.12
on and not in 3.11, so two nodes could differ in the last bit. The state adds them one at a time.

## Cost

`python -m benchmarks.report_cost`, three runs each, on a shared machine with a load average near 40.

| Sites | First planner: CPU, longest pause of the event loop |
|---|---|
| 4,000 | 0.06 s, 11 ms |
| 100,000 | 0.69 to 0.81 s, 74 ms |
| 1,000,000 | 7.2 to 7.8 s, 84 ms |

The scan runs on the event loop in batches of 256 uploads, with a pause after each. A thread would
hold the GIL just as long, and could not read the state safely. The longest pause is the copy of the
site table. The scan reads the uploads that the kernel has in memory; only a round that was missed is
read from disk. docs/monitoring.md has the figures with the final planner.

On three local nodes with 100,000 uploads of dimension 16 and 10,000 silent sites (one run), the
summary took 2.0 s, during which `/healthz` had a p99 of 30 ms and a maximum of 36 ms.

## What real runs showed

Simulated fleets were enrolled without tags, and stopped after a few rounds.

- Every cohort showed 100% participation, and a cohort of 300 untagged sites showed 0%: a silent site
  has no upload to take its tags from. The summarizing node now remembers each site's last cohort.
  Writing that into the inventory would survive a restart, but would let sites change operators' data.
- With the earlier site model, the verdict was "sharing hurts" (mean reported gain -0.07) while the
  true MAE fell from 5.24 to 3.39. Sites without labels gain most and cannot measure it, and a site
  that has fallen back reports a loss that it does not suffer. The verdict now names its scope, and
  the summary gives the shares of both kinds of site.
- The list of visits was empty, because the newest round was. An empty list now keeps the earlier one.

## Verdicts

A site repeats nearly the same gain in every round. Taking site-rounds as samples would shrink a
week's interval 32 times, and call any noise significant. The sample size is the measured sites of one
round, with Student's quantile. The trend treats its halves as independent although they hold the same
sites, so it misses small changes rather than inventing them.

## Bounded series

Exporting each round's 64 largest cohorts bounds one scrape, but a site with a new tag in every round
would still add a series a round for ever. A cohort is exported only if it is among the 64 largest of
the whole history, with ties to the earlier one. In a test, 700 one-round tags gave 64 cohorts in all.

The four alert rules on outcomes were checked with `promtool test rules` (Prometheus 2.42): each fired
on a broken series and not on a healthy one.
