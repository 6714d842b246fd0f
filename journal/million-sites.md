# A paper plan for a million sites

This plan preceded the runs in [large-rounds.md](large-rounds.md), in which 500,000 sites held and a
million did not. It extrapolates from 100,000 sites with full uploads
([docs/performance.md](../docs/performance.md)), for 10-minute rounds and the same 60 s promise.

## What grows

| Resource | 100,000 sites | 1,000,000 sites | Grows with |
|---|---|---|---|
| Comparisons | 5 s on each of 15 nodes of 8 cores | 500 s, or 20 s on 375 nodes | the square of the fleet |
| A round's uploads, held by every node | 2.1 GB | 21 GB, and twice that while the next round fills | the fleet |
| Uploads into every node | 3.5 MB/s | 35 MB/s, and 13 GB/s in all on 375 nodes | the fleet times the nodes |
| Preparing a round, repeated on every node | seconds | tens of seconds | the fleet |
| Disk of each aggregator, 576 rounds | 1.2 TB | 12 TB | the fleet |
| Receipts through etcd | 170/s | 1,700/s | the fleet |
| Connections, two a site | 13,000 a node | 5,300 a node | the fleet, over the nodes |

The log and the connections are fine. Sending everything to every node is not, and neither is
preparing the whole round on each.

## Steps, cheapest first

1. **Several clusters.** Blends use the nearest 64 peers, so a site gains nothing from the other
   999,000 once its cohort is large. Ten clusters of 100,000, split by region or by a hash of the
   site, need 150 nodes and no new code. Only rare kinds of site lose peers. This is what we would do.
2. **Compare on the quantized rows.** Distances use int8 rows, a quarter of the size. Workers could
   receive only those, and fetch the float rows of the selected peers. Sorting sites so that a shard
   is a neighbourhood would keep that set small.
3. **Split the comparison in two dimensions.** A node compares its block of sites with one block of
   candidates, and the owner merges the nearest 64 of each. Merging by (distance, site id) is exact,
   so blends do not change, and a node holds the square root of the fleet's share instead of all.
   It adds an exchange between nodes at the close, and with it a new way for one node to be late.
4. **Prune with bounds.** With cohorts far apart, most pairs of blocks could be skipped with a proof
   that the result is unchanged. [kernel-speed.md](kernel-speed.md) has what was tried. It helps
   clustered fleets only, so capacity could not be planned on it.
5. **Move the state out of one process.** The site table and the open round's receipts are Python
   objects, and a checkpoint of them holds the GIL for about a second for each 100,000 sites. At a
   million that passes the 2 s liveness timeout, so checkpoints would have to be incremental.
