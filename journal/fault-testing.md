# Fault testing

## Problem

The promises are about what sites see while nodes fail, and the code that keeps them runs only
during faults. The matrix had to run on one machine without root, add no hook to the product, and
give a true verdict on a machine that is busy with other work.

All runs were on one 32-core machine at a load average of 40 to 115, at times with 40% of its CPU
stolen by the host. So this entry has verdicts and no latencies.

## How faults are injected

| Need | Option | Verdict |
|---|---|---|
| Disks, clocks, deliberate bugs | Switches in the product | Rejected: code that can lose data would ship. |
| | A `sitecustomize` that patches `os.fsync`, `time.time` and the node's classes | Chosen. A failed fsync also truncates the segment, as Linux drops the pages. It does not reach etcd, so one test sets a file size limit of zero on both processes. |
| Partitions | Network namespaces | Rejected: they need root. |
| | One proxy port for each pair of nodes | Impossible: etcd stores one peer URL for each member. |
| | Proxies that terminate TLS and read the client's certificate | Built first. With 2 of 5 nodes isolated, their retries saturated the proxy thread (0.75 of a core), and the healthy majority lost its log. |
| | The same for etcd's own links, and a source address for each node process | Chosen. |
| Length of the load | A fixed number of rounds | Rejected: on a slow machine the load ends before the rejoin does. |
| | The scenario ends the load | Chosen. Each step waits for a condition, and the only deadline is the promised 60 s. |

Two steps give the matrix most of its power. After a recovery, other nodes are killed, so a node
that only claims to be ready fails the test. And `isolate_recent_uploads` commits a round on a bare
majority before it damages one holder, with the others down and the remaining nodes ignorant of the
newer state. A damaged disk among healthy peers is repaired before it can do harm: the same
database damage that lost an upload in this scenario passed there.

## Bugs found

Reading the node gave nine suspicions, and all were fixed before the matrix existed. Their tests
were then run against the commit before the fix (`044651a^`). The column "Before" gives that
result. The later bugs were found by running.

| Bug | Fix | Regression test | Before |
|---|---|---|---|
| The guard checked only the last 512 bytes of etcd's WAL. etcd takes a zeroed sector earlier in the file for the end of the log. | A running CRC of the file | `test_disk_is_damaged_while_the_other_holders_are_down[3-wal-zeroed]` | The node voted |
| A revision with a damaged key was skipped silently, so that node's state diverged. | Every revision must be accounted for | the same, `[3-database-keys]` | Blends never arrived |
| A hung etcd member was never restarted, and its node reported ready. | A watchdog | `test_hung_etcd_member_is_replaced` | Failed |
| After the segment directory of a running node was deleted, every write failed for good. | The directory is created again | `test_disk_of_a_running_node_is_damaged[segments-deleted-*]` | No quorum once a second node died |
| Only the first ready node sealed rounds, even if it could not replicate. | The next node takes over | `test_rounds_are_sealed_while_the_first_node_cannot_replicate` | No manifest in 60 s |
| A stalled fsync blocked reads, and the node held its sites' polls. | Reads give way to peers, and polls fail with 503 | `test_disks_of_a_minority_fail[3-stalled-*]` | Passed: clients went to another node in time |
| A node an hour behind could open a round that was already overdue. | Deadlines move back only with a majority of clocks | `test_node_restarts_with_a_wrong_clock_while_another_is_down` | Passed: the race did not occur |
| A node that had to rejoin but could not write raised the membership epoch five times a second, which restarts every commit in flight. | A test write, and a pause between attempts | `test_node_that_must_rejoin_cannot_write` | Not run |
| Writes queued for a stalled disk stopped being counted when their caller timed out. | They stay counted | None: the tests assert no memory use | Not run |
| Each batch had its own fsync, so an upload waited for 3 fsyncs for each node. With 0.2 s fsyncs it took 2.4 s. | Queued writes to a segment share one fsync | `test_every_disk_is_slow` | No upload fitted in a round |
| That fix used one writer for all files, so uploads waited behind manifests and checkpoints. | One queue for each segment | `test_node_that_must_rejoin_cannot_write` | The same |
| A node that loaded a checkpoint kept an older one in its state, and logged "data is lost" when the others deleted it. | The replayed record prunes too | Every fault test forbids that line | 4 of 278 runs logged it |
| **Conditional writes in etcd.** Each member evaluates a condition on its own database. One with a damaged checkpoint key skipped two writes, and numbered all later entries differently, with valid checksums. | Every write advances the revision on both branches | `test_disk_is_damaged_while_the_other_holders_are_down[3-database-keys]` | A lost upload, a version regression and 61 wrong blends |
| A member without the checkpoint key answered "not initialized", and every node believed it. | That answer is valid only if the cluster has no key at all | the same, `[3-database-checkpoint]` | No node was ready after 180 s |
| The load driver saved no manifest after its last round, although a late site can receive that blend. | It saves every closed round | `test_manifests_after_the_last_round_are_saved` | 6 of 278 correct runs were inconclusive |

The conditional write is the instructive one. Raft makes every member apply the same commands, but
not reach the same result, and etcd's database has no checksums. It survived the first full run
because the test then damaged only the key of log entries.

## The first full run

It ran after the fixes above, in two parts, because kept test directories filled the machine's disk
and aborted the first. Each test now deletes etcd's preallocated WAL files.

| Cases | Code | Result |
|---|---|---|
| 259 | `94d133e` with the two fixes of `df955b5` | Passed |
| 26 | `f0d0ba5` | Passed. They include the two slow-link cases with 10 s rounds, and those that the full disk aborted. |
| `test_random_faults[5-0]` | `f0d0ba5` | Failed with 6 late receipts and no other violation. Reads took 2 to 5 s from before the first fault, so uploads missed the 2 s rounds for a minute. They took under 0.1 s later in the same run. |
| `test_random_faults[5-1]` | `f0d0ba5` | No verdict. Both runs were stopped before their end, with the cluster still serving. |

The passing cases checked 517,429 requests, 120,268 receipts and 145,464 blends. The quick subset
passed in 274 s on two cores that other work shared. One of its cases, the isolated leader, failed
in a separate run at a load average above 120, with requests of 1 to 2 s before any fault.

## Why those cases failed

All three cases use the proxy. `[5-0]` was run again on 4 cores, of which the host stole 1.5. Reads
took 1 to 2.5 s whenever a member was down, so almost no upload fitted in a 2 s round. The
scheduler's statistics showed the proxy thread running or runnable 94% of the time, and a profile
put about 40% of its samples in TLS handshakes. There were three causes.

| Cause | Where | Fix |
|---|---|---|
| etcd redials a dead member 20 to 60 times a second. A real port refuses that at no cost, but the proxy completed a handshake first. It also took three loop iterations for each chunk, and a read crosses it six times. | The harness | It rejects the ClientHello unless a link is blocked, and forwards in the receiving callback. |
| Once every etcd call took over 0.25 s, hedging sent each 2 to 3 times. | The node | The hedge delay is three times the mean latency, from 0.25 to 1 s. |
| The final check fetched every manifest again for each node, while rounds kept closing. So each node took longer than the one before, and `[5-1]` never ended. | The harness | Each manifest is fetched once. |

The first two fixes, by themselves and together: 5 aggregators and 40 sites for 12 s after two
followers were killed, in three alternating runs. The host's steal varied, so it is given too.

| Version | Cores stolen, of 4 | Read p50 (s) | Read p90 (s) | Receipts |
|---|---|---|---|---|
| Before | 1.0, 1.5, 0.3 | 0.43, 0.81, 0.13 | 1.33, 1.47, 1.18 | 143, 99, 236 |
| Hedge delay | 0.1, 1.2, 1.1 | 0.17, 0.58, 0.13 | 0.30, 0.90, 0.58 | 223, 98, 220 |
| Proxy | 1.3, 0.0, 1.7 | 0.09, 0.02, 0.11 | 0.21, 0.03, 0.21 | 297, 384, 238 |
| Both | 0.9, 1.5, 1.3 | 0.05, 0.10, 0.06 | 0.13, 0.23, 0.12 | 338, 273, 321 |

The proxy is the main cause. The hedge delay shortens the tail, but by itself gave no more receipts.
With every member up, no version differed beyond the noise. The isolated leader's failure, at a
load average above 120, was not reproduced, so these causes are only likely for it. 2 s rounds
remain the weak point of the matrix on a starved machine.

## A rejoining member with the old identifier

**Problem.** On separate machines, 1 of about 60 rejoins never finished. A new etcd member reads
the member list from the first peer that answers, and takes the identifier listed for its own URL.
That peer had not yet applied the removal, so the member started under the removed identifier. It
was told so and exited, but its WAL existed, so the disk already counted as intact. Every later
start hung on that WAL. `test_a_stale_member_answers_a_rejoining_member` forces the sequence, and
before the fix the node was not ready after 180 s.

| Option | Verdict |
|---|---|
| Wait until every member that answers lists the new learner | A member that starts a moment later is still stale. |
| A different peer URL for each member, through its user name | It would keep the wrong member from starting, but depends on how each etcd version compares URLs. Not tried. |
| Read the identifier from the WAL | It needs a parser for etcd's records, and covers only this cause. |
| **The disk stays `lost` until the member answers with the identifier that `member/add` returned** | Chosen. Whatever keeps a new member from serving now leads to another rejoin, with a new WAL. |

The wrong member still runs for a moment with an empty log. By argument, not by test, that loses
nothing: the removal was committed while the old member was down, so by a majority without it.
Any majority that counts the wrong member's vote also needs one of those nodes, and they vote only
for a log that holds the removal and everything before it.

While the stale peer stays cut off from the others but not from the joiner, the rejoin repeats every
5 s and cannot finish.

## The second full run

| Code | Cases | Result |
|---|---|---|
| `c0ea67b` | All 288, 16 at a time on 26 cores | Passed, with 541,690 requests and 149,880 blends checked |
| `009e75e`, after two changes to the SDK | The 171 of processes, network, failing disks, sites, clients and random faults | Passed |

Just before, with four clusters on 4 cores, `test_disks_of_a_minority_fail[5-slow-leader]` failed.
Its message was lost when the run was cut off, but its history showed an SDK site that slept for 8
and 12 s between requests of under a second. The backoff that separates clones also grew with each
`round_closed`, so a site that missed a few rounds slept through the next ones. Refusals now count
for each round (`test_missed_rounds_cause_no_backoff`). The case was not repeated under that
starvation, so other causes may remain: a node with a slow disk took over 5 s for a tenth of its
`round_closed` answers.

## etcd versions

The matrix runs on Debian 12's etcd 3.4.23. Debian 13's 3.5.16 passed, with no change to the code,
the commit log contract, the tests that add and remove nodes, the quick subset, and the 26
three-node cases that damage a disk while the other holders are down or kill nodes during a rejoin.
conda-forge offered nothing newer than 3.4.16, and 3.6 was not run.

## Wrong guesses and changes to tests

- The saturated proxy was first blamed on the node: a cancelled hedge closes its TLS connection, so
  hedges could feed on their own handshakes. Letting the losers finish did not cure those tests.
  The change was kept on its merits, but no test shows a gain.
- The plain client waited 35 s on a paused node, so two paused nodes would have broken the 60 s
  deadline by the client's choice. It now starts with 3 s and doubles.
- The sealing test first cut etcd's links too. The node then became unready, so the test could not
  fail for its own reason. It now cuts only node traffic.
- The injected stale read froze the log's reads. Once appends returned entries too, the defective
  node caught up and the checker rightly found nothing. The defect now hides both.
- The test of a site that dies mid-upload stalled every fsync, so the upload could queue behind a
  checkpoint and never reach the disk. It now stalls only upload segments.
- The test with 100 ms of delay each way and 5% loss failed with 2 s rounds. No answer was wrong and
  blends took about 2 s, but so did every read, so a site's read and upload did not fit in one
  round. The first guess, that the proxy's delays did not overlap, was a real defect but not the
  cause. A read probably waits for the one in flight, in the node and again in etcd, and each takes
  two round trips. No promise bounds that, so this case was given 10 s rounds, and later 5 s. That
  loosened a failing test instead of fixing the system, so it has its 2 s rounds again. In one run
  since, with the adaptive etcd hedge, three of the four slow-link cases passed. One on 5 aggregators,
  presumably that with 100 ms, had no verdict when the run was stopped after 170 s. It is open: a
  read and an upload need fewer round trips.

## Not tested here

Power loss, since a killed process keeps its page cache. Packet-level loss. A wrong clock inside
etcd or TLS. Damage to only the last second of the WAL, which the guard cannot tell from a torn
write; `docs/guarantees.md` states it as a limit.

## Two injected-defect tests that depended on timing

`test_vote_from_an_empty_disk_is_caught` sometimes waited 180 s for a node that was "not a voter
yet". The node that is killed first can hold a receipt without its payload. With one other copy
erased and the last on a node that stays down, the backfill rightly waits. Refusing that node's
writes for 2 s before its kill reproduced it: "no reachable node holds 67 records". The test now
gives it those payloads. It still lacks the receipts that the defect loses.

`test_stale_read_is_caught` ended its defect after a fixed time of about one round. A stale answer
needs a site that has a receipt in a round whose close the node missed, and that then asks this
node. Sites that are slow or are retrying an upload there may not get that far. The defect now lasts
until every site has the blend of a later round. This cause comes from reading the test: it did not
fail in three runs on one core of a busy machine.
