# A plan for ten million sites

Nothing here is built. The figures are those of [a million sites](million-sites-on-twelve-nodes.md),
multiplied by ten.

## What already scales

A blend needs the bounded reference set and one upload, so computing and delivery are linear in the
nodes. Ten million sites would need about 160 nodes at 60,000 sites each.

## What does not

| Part | At ten million | Why |
|---|---|---|
| Receipts | 17,000 a second, on every node | One commit log, which every node applies in Python |
| The registry, receipts and index | 10 to 20 GiB on every node | Every node knows every site |
| A restart | Minutes of replay | A checkpoint, and then up to a round of receipts |
| Cold loading | 36 GB from three disks | Every aggregator stores every upload, and serves every worker |
| A full reconnection | 43,000 core-seconds of P-384 handshakes | It divides by the nodes, if they are ready |

## The plan

1. **Partition the sites into groups** of about 500,000, by a hash of the site id. A group is today's
   cluster: its own log, aggregators, workers and registry. P1 and a site's P3 stay within one group.
2. **Close rounds in two steps.** Each group closes and publishes its input digest and its candidates
   for the reference set. One small log then records the round: the list of the groups' publications.
   A group that misses a deadline is left out of that record, and its sites get their blends from the
   other groups' references. P4 then needs no barrier on all groups, and P2 holds because the record
   fixes the inputs.
3. **Make the selection mergeable.** The sample is by priority within strata. If each group publishes its
   strata's sizes and its best candidates, the global set is a function of those lists. This and an input
   digest over the groups' digests need a new algorithm version.
4. **Distribute the set once to each group,** and within it from worker to worker. It changes by a few
   percent a round.
5. **Keep a worker's uploads on its own disk,** as a cache. A restart then reads local files in parallel,
   instead of all workers reading from three aggregators. This is also the next step for a million.

Independent groups without a shared set would be simpler. An earlier prototype showed that they cost
small cohorts 80% to 300% of their error, so the set stays global.
