# The state machine keeps sites and receipts in arrays

**Problem.** Every node applies every receipt, and a restart replays a whole round. With a Python object for each site
in four tables, a receipt cost 6 to 8 microseconds, a million sites' checkpoint took 3 s to load, and the state held
760 bytes a site. A close had to spread its work over the next round, in a table with an overlay.

**Decision.** A process gives each site identifier a dense index. The registry, the latest uploads, the latest rounds and
each round's receipts are packed rows. NumPy applies a batch, and `struct` reads one row for a request. From feature
level 5, a checkpoint stores each field as a column.

## Results

`python benchmarks/state_machine.py --sites 400000`, in microseconds of CPU time for a site. The two versions ran
alternately, three times each, on a shared machine. The earlier one applied each entry by itself.

| Step | Python objects | Arrays |
|---|---|---|
| Enroll | 2.79, 2.25, 2.29 | 6.90, 5.18, 5.32 |
| Apply new, 256 an entry, 1 together | 6.89, 6.40, 6.24 | 2.87, 2.61, 2.69 |
| Close | 0.00, 0.00, 0.00 | 0.01, 0.01, 0.01 |
| Apply unchanged, 256 an entry, 1 together | 6.86, 7.52, 6.75 | 2.19, 2.14, 2.30 |
| Apply unchanged, 9 an entry, 1 together | 9.55, 7.83, 7.49 | 10.37, 9.63, 10.10 |
| Apply unchanged, 9 an entry, 200 together | 9.38, 7.67, 7.39 | 1.98, 2.11, 2.14 |
| Look up the token, the latest upload and the receipts | 6.60, 6.25, 6.04 | 4.53, 4.59, 4.66 |
| Index the round | 2.16, 1.75, 1.58 | 0.99, 0.84, 0.96 |
| Build the manifest | 0.86, 0.79, 0.77 | 0.67, 0.48, 0.50 |
| Copy the state for a checkpoint | 0.13, 0.13, 0.13 | 0.18, 0.12, 0.13 |
| Encode it | 0.93, 0.86, 0.93 | 0.57, 0.34, 0.34 |
| Load it | 3.45, 3.04, 3.24 | 1.07, 0.76, 0.74 |
| Bytes a site in memory, with an open round | 757 | 420 |
| Bytes a site in a checkpoint, before compression | 253 | 213 |

Enrollment became slower, because it reads each site's row several times. It is rare, and deriving the tokens costs more.
With a million sites, `benchmarks/follower_stalls.py` showed a longest stall of 0.01 s for a close, 0.08 s in a replay and
0.07 s for loading a checkpoint (one run). The overlay of the latest rounds is gone.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who assigns the index? | The log, whose entries then name sites by index | It saves the dictionary lookup, which is about half of a replayed receipt's time, or 1 s for a million. But nodes of 0.3.1 drop deleted sites from their checkpoints, so the rise to level 5 would have to renumber every table on every node. Level 4 would need a second entry format, and a restore a mapping between two clusters' indexes |
| | **Each process, for itself** | The entries stay those of 0.3.1, so one path serves both levels, and that release is the test's oracle. A wrong index cannot reach another node |
| What applies a batch? | Numba, one receipt at a time | 0.3 microseconds in an earlier prototype, with indexes in the log. But `recover`, `restore` and every state process would load LLVM |
| | **NumPy, on all sites of a batch at once** | A call costs about 90 microseconds whatever its size, so consecutive entries are applied together |
| Rows or columns in memory? | One array for each field | A request would miss the cache once for each field |
| | **Packed rows, stored as columns** | One miss for each table. A column that does not change matches its base whole, so deltas stay small |
| Manifests | Arrays in a new format | Backups, exports and the admin API share that format. Decoding a million receipts takes 0.1 s, once for a round |
| | **The same format, built from the arrays** | Chosen |

**Small batches became slower.** An entry of 9 receipts costs more than before if it is applied alone. That is about 40
microseconds of the several milliseconds that its commit costs, so we kept one implementation and did not add a scalar one.

## The same outcomes as one receipt at a time

During an upgrade, nodes of 0.3.1 apply the same entries, and must agree on each outcome. Two things make the order
within a batch matter.

| Dependency | Handling |
|---|---|
| A site has several receipts in a batch | Each site's first receipt is applied, then each second, and so on |
| The limit on spaces connects sites | If the limit can bind, the batch is halved until it cannot, or one receipt remains |

The arrays only select the receipts that nothing can refuse. `classify_upload`, which requests use too, decides the rest.
The order of a round's rows then depends on how entries were grouped. Nothing depends on it: manifests, the input digest
and the reference set are sorted by site identifier.

`tests/compatibility/test_state_machine.py` gives seeded random logs to this state machine and to that of release 0.3.1,
and compares every outcome and the final state. It caught three of five seeded defects. One of the others now has a test of its
own, and the last showed that a condition was redundant.

## Manifests for stale replays

A site that returns from an outage replays uploads of the rounds that it missed. Each such round's manifest was loaded,
only to find no receipt, and the cache holds five manifests of 400,000 sites. The site's latest round already shows that,
so these requests now read no manifest. We did not measure a storm with and without it.

## Workers still append to etcd

The plan was to send workers' batches through the aggregators, so that etcd's load does not grow with the nodes.
`benchmarks/fleet_load` at 670 uploads a second, the rate of 400,000 sites, gave this in one run each on a busy machine:

| Nodes | etcd's cores, of all three members | Receipt p50 |
|---|---|---|
| 3 aggregators | 0.46 | 0.08 s |
| 3 aggregators and 9 workers | 0.81 | 0.17 s |

So nine workers cost etcd a third of a core. Forwarding saves that only if an aggregator holds batches back to merge them,
which adds latency, and moves work from etcd to a state process, which has one core. It was not built. It becomes useful
at about 30 nodes, where the spacing of batches, which grows with the square of the node count, reaches 0.4 s.

## The commit path

Three nodes took one upload at a time, 90 commits a second, on an overloaded machine. A commit cost 15 ms of CPU time over
all nodes, with their idle work: 7.0 in the state processes, 4.4 in etcd, 2.9 in the storage processes and 1.0 in the
front ends. In the state process, no function had over 11% of the samples. The largest were socket writes and wake-ups of
threads: one call to etcd, two to the other aggregators, and three votes.

So the number of commits matters, and not the cost of a receipt. A large fleet's paced batches make about 20 commits a
second. At 400,000 sites we estimate 0.3 ms of the commit path for each site and round, and 0.03 ms of the state machine.

| Idea | Result |
|---|---|
| Keep the name of the record's end file, instead of listing the directory for each vote | 0.7% of the state process's samples. Not built |
| Convert a batch field by field, with all dictionary lookups in one loop | 1.91 and 2.01 microseconds a receipt against 1.97 and 1.95, and 15% slower for small batches. Not kept. The lookups' cache misses remain |
| Order the entries without etcd | It would remove about 40% of a commit, and needs an election of our own. Not tried |

## The start of a million sites

`benchmarks/cold_start.py` wrote its round only to etcd. Since the commit record, nodes do not count such entries as
committed. They were ready after 10 s without them, then confirmed them 1,000 at a time, and had no blend after 88 s. The
benchmark now writes the commit records too.

**The target of 25 s was missed.** With `--sites 1000000`, twelve nodes on 14 threads that other work also used were ready
after 13 to 15 s, and had every blend after 48 s. With empty workers they needed 76 s. Each is one run, with the storage and
compute processes, and the first had a profiler attached. Release 0.3.1's 22 s and 48 s came from another machine, so the two cannot be compared.

| CPU seconds in the first run | An aggregator | A worker | All twelve |
|---|---|---|---|
| Compute process: about 60% is the kernel | 28 to 30 | 27 to 30 | 350 |
| State process | 13 to 15 | 9 to 10 | 128 |
| Storage process, etcd and the front end | 9 to 10 | 4 | 63 |

Those 541 s fill 14 threads for 39 s, and 25 s would allow 350. So the compute processes alone use the whole budget, and
the bottleneck is now the kernel. In a state process, the replay took 2 to 4 s, the checkpoint 1 s and the imports 1 s.
An aggregator spent 2 s on sending the log, because a worker that lags asks every aggregator for the same pages.
