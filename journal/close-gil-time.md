# The state process's GIL time during a close

## Problem

With 250,000 SDK sites on four 8-core VMs and one node lost, a node served 86,000 sites, held the
GIL for 24 s and used only 1.3 to 3.7 cores. Of 959 `py-spy --gil` samples, 201 were in tiles, 185 in
replies, 70 in incoming calls, 56 in channel writes and 54 in the release of polls. The aim was to
halve the GIL time for each site. It fell by a quarter.

## Method

`python benchmarks/close.py`, in version 0.3.1, closes a round with 80,000 waiting polls in one process. It has no TLS,
log or incoming calls, and its front ends discard what they receive. The machine had 32 cores and a
load of 25 to 100, so the versions of each comparison ran at the same time. Figures are means of two
to four closes, and compare only within a row. Differences below about 5% are noise.

| All changes | Before | After |
|---|---|---|
| GIL samples in two closes, at 100 Hz | 2,110 | 1,590 |
| Event loop CPU | 6.8 s | 4.5 s |
| Wall time | 16.6 s | 13.0 s |
| 4,000 sites, 15 closes: event loop CPU | 0.28 s | 0.17 s |
| 4,000 sites, 15 closes: process CPU | 0.92 s | 0.77 s |

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| The owners header is formatted once for each pair of nodes | Event loop CPU | 5.47 s | 5.21 s |
| Front ends encode blends, and get the fleet deviations once: 7 KB a site instead of 21 | Event loop CPU | 5.21 s | 5.00 s |
| Polls that expire within the same 50 ms share a timer | Event loop CPU | 5.00 s | 4.47 s |
| A poll waits on the live job without a future | Event loop CPU | 4.94 s | 4.03 s |
| Decoded uploads share their space and tag strings | GIL samples of compute threads | 993 | 869 |
| Compact rows take one copy, and rounded support values come from a table | GIL samples in `build_blends` | 227 | 155 |
| Peers' evidence is summed in one call instead of 21 | Context switches | 102,000 | 92,000 |
| Latency histograms take no locks | Event loop CPU | 3.87 s | 3.57 s |
| Room types are inferred while cells are searched | Planning | 1.05 s | 0.99 s |

The evidence and histogram rows come from one comparison with both changes. The planning row includes
the three rows before it, and is within the noise. `cumsum` takes 0.38 ms for 4,000 peers and the 21
additions 0.04 ms, so it gains only where each release of the GIL is followed by a wait. A front end
now decodes and encodes each blend, which this benchmark does not measure.

## What failed

- Sharing support values through a dictionary gained nothing: `build_blends` had 250 samples, against
  215 in the original.
- Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1 PYTHONMALLOC=malloc`) cut page faults from 42,000
  to 1,200, and left the process CPU at 17.6 s against 17.7 s. They were not tried on the VMs.

## Not built

Front ends do not share `GetRound` calls, because each reply needs its own site's authentication.
Own uploads are still loaded after the preparation, which is under 2% of the GIL samples. What remains
is spread widely: no line had over 5% of the samples, and half of them are in compute threads.

## Two stalls at a million sites

Neither change below has been measured by itself.

- About 90,000 watches on each node expired together, loop iterations reached 1 to 3 s, and reads of
  the log timed out. Each of 12 front ends could deliver 256 calls in one iteration. They now share
  that limit, in whole frames of up to 32. A report can then wait behind a burst, so any message
  counts as an answer to a status.
- Nodes stalled for 1.5 to 2 s shortly before a close. The probable cause is a full garbage
  collection, which no longer starts in the last quarter of a round.
