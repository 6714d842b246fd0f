# The promises of version 0.3.0, checked on separate machines

## Problem

Version 0.3.0 added majority reads, references to unchanged uploads, delta checkpoints, a reference
set and admission control for handshakes. The evidence in [promise-audit.md](promise-audit.md) predates
all of them. So the promises were listed again, and checked against what clients sent and received.

## The list

[The earlier list](promise-audit.md#the-list) still applies, with the same checks. The design, the
README and the docs now also promise the following. "Machines" is the runs below, and `faults/` is part
of the matrix. Other tests were only matched with their promise.

| Promise | Stated in | Checked by |
|---|---|---|
| P3 holds although one etcd member answers stale reads | guarantees | `faults/test_stale_reads.py`; machines, where plain clients change node with every request |
| An unchanged upload is as durable as a new one, also after its payload's round has expired | architecture | Machines, with `fleet` uploads; `faults/test_unchanged_uploads.py` |
| Blends are the same if no node holds the whole round | guarantees, algorithm-reference | The matrix with `FAULT_SHARDED=1`; machines, with 30,000 sites |
| A revoked token gets nothing from a paused or cut-off node | guarantees | Machines; `faults/test_stale_reads.py` |
| A withdrawn site leaves its peers' counts at the next close | operations | `cluster/test_site_corrections.py` |
| Blends are served while etcd or the disks are full | guarantees | `faults/test_readiness.py` |
| An incompatible etcd program never starts, and no fault needs an operator once its cause is gone | upgrades, guarantees | `faults/test_readiness.py`; every case of the matrix |
| The first definition of a space is final | api | Machines; `faults/test_recorded_agents.py`. All agents propose the same value, so these check only that it is returned |
| A rolling upgrade from 0.2.0 fails no round | upgrades | `faults/test_rolling_upgrade.py` |
| Labels are saved at once, and a killed agent counts with them | agent | Machines: each count of a labelled agent must be within 1 of the truth |

## Method

Three clusters ran at once on 15 virtual machines, whose traffic goes through tunnels and whose speeds
differ by up to a factor of 2. A tenth of the sites were plain clients, and the others used the SDK.

| Cluster | Nodes | Sites |
|---|---|---|
| Fleet | 3 of 4 cores | 12,000 with `--uploads fleet`, and 6 agents |
| Cells | 3 and a worker, of 4 cores | 30,000 with `--uploads mixed`, of which 18,000 have labels, and 6 agents |
| Overload | 3 of 1 core | 8,000 with `--uploads mixed --scenario burst` |

The agents were real processes under `AgentFleet`. Every 3 to 10 s each got rows, was killed (4%), or
had its token replaced (6%). There were ten rounds of 60 s, with these faults:

| Close | Fault |
|---|---|
| 1 | A state process is paused for 20 s. Later an etcd member is killed |
| 2 | A node's front ends are killed. The worker loses power for 25 s |
| 3 | A node is cut off from nodes and sites for 30 s |
| 4 | A node loses power, and returns with an empty disk after 15 s |
| 6 | Every node loses power for 15 s, and with it its unsynced writes |
| 8 | For 30 s, one node's packets to the other nodes are lost |
| 9 | A node's front ends are paused. Later another's etcd member is paused, and then its state process is killed for 9 s |

`protoblend check-history` got only the full power loss as an outage.

## Results

The first run was on `e74f833`, and the second on `916d2f8`. P1 to P3 held in all six histories.

| Cluster | Run | Requests | Blends checked | P4 | Last blend after the full restart | Slowest blend of another round |
|---|---|---|---|---|---|---|
| Fleet | 1 | 789,000 | 131,000 | Held | 23 s | 8 s |
| Fleet | 2 | 831,000 | 132,000 | Held | 24 s | 11 s |
| Cells | 1 | 2,298,000 | 322,000 | Held | 51 s | 27 s |
| Cells | 2 | 2,187,000 | 325,000 | Held | 47 s; one agent 53 s | 28 s |
| Overload | 1 | 837,000 | 51,000 | **4,579 late blends, 2,930 late receipts** | 285 s | 229 s |
| Overload | 2 | 819,000 | 59,000 | **3,220 late blends, 494 late receipts** | 133 s | 107 s |

- **Overload still breaks P4,** from the first round on. Each node had one core for etcd, its two
  processes and the tunnel. Every round held at least 1,900 sites, and 28,000 to 43,000 requests got
  `overloaded`. Nothing was changed for this.
- **A round can miss sites without a violation.** The round after the full restart held only 21,800 and
  25,800 of the 30,000 sites. The others got `round_closed`, and a receipt within 60 s.
- **The agents' four histories passed,** with 71 kills and 126 revocations. No node accepted an old
  token or refused a current one. One blend took 91 s, for an agent whose token was revoked at two
  successive closes.
- **33 of the agents' counts were wrong,** in both runs, for the reason below. Its fix came after the
  second run. It was checked by replaying the four affected agents' labels in steps of 24: 64 of 316
  models were wrong before it, and none after it.

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| etcd reports the cluster version 3.0 until its leader has reached every member. If a node failed in a new cluster's first seconds, the others saved that version, and refused their own etcd 3.4 at the next start | Three sharded cases with five aggregators never regained a majority | Version 3.0 counts as unknown |
| A site's feature scales came from every n-th label. With labels that cycle through four counts and n = 4, that was one class, and the others became outliers | Two restarted agents printed 1 for 3 people, until their first adaptation 32 rows later. Replaying their labels reproduced it from 1,536 labels on | The offset within each step varies |
| The same for any class below the 1% that the scales trim | Looking for others of that kind: 1,000 labels of an empty room and 3 of each other count | The scales also cover the median of each rare class |
| On a slow link, every writer overwrites its four keys during one read, which then needs a second round trip | With workers, both cases with 100 ms of delay and 5% loss failed. A worker's median answer took 1.5 s, so a read and an upload did not fit into a 2 s round | Overlapping calls share the entries that they receive |
| A node that had loaded the later of two overlapping checkpoints ignored the earlier one, and retained other segments than the other nodes | [The cluster audit](cluster-audit.md) suspected it. A property test over the interleavings of three writers reproduced it | From feature level 3 on, only an expired checkpoint is ignored |

A wrong guess: the wrong counts were first taken for a race between the first upload and the first
labels, and 39 seeds of a first start were tried in vain.

The cluster audit's other suspicion stays as it is. A reference is confirmed from the index, so a
payload that has decayed silently on every disk is acknowledged again. That is a
[lost record](../docs/guarantees.md#lost-records) like any other. The first read marks it as damaged,
after which the site's next upload stores it again. Reading each payload at each upload would undo the
gain of references. This conclusion is from reading the code.

## The matrix

It ran on six virtual machines of 8 cores, three cases at a time on each. A first attempt with six at a
time was abandoned at a load average above 60, after 4 of 38 cases had failed. The two that were examined
had timed out. All four passed with three at a time.

| Commit | Cases | Result |
|---|---|---|
| `e74f833` | All 393, with `FAULT_SHARDED=1` | 383 passed. Three failed on etcd's version, and two on slow links. Five took every node for an aggregator, or left the workers stopped |
| `916d2f8` | Those ten, on one busy machine | The two with slow links still failed |
| `916d2f8` | All 393 | All passed |
| `916d2f8` | The two with slow links, sharded, alone on each of three machines | Three of five finished runs failed. The slowest blends of the others took 40 and 56 s |
| With shared reads (the change of `36d55f8`) | The same on six machines | All twelve passed. In the ten whose latencies were read, the slowest blend took 8 to 18 s |
| The same | 92 sharded cases of partitions, stale reads, retention, readiness, etcd's faults, upgrades and injected defects | All passed |

Neither the whole matrix nor the three clusters ran again with shared reads.

## Changes to existing tests

| Change | Verdict |
|---|---|
| `test_retention.py` ignores checkpoints that stay as bases | **Looser.** A base can also be the checkpoint up to which the log is compacted, so the absent node might have missed no compaction. The test now also requires the two newest checkpoints to be newer than that node's |
| Five cases start the configured workers, or apply their fault only to aggregators | Made in this audit, like the assertion above, and [checked afterwards](#a-second-check-of-the-test-edits). Without `FAULT_SHARDED` they do the same as before |
| `wait_for_replica` needs every referenced payload; the upgrade test probes each node with a delta; the scheduler test checks order and digests | Stricter |
| `AgentFleet` checks space definitions outside the history | As strict: any answer but the proposed value, 429, 503 or none is a violation, and so is a 401 for a current token |
| The plain client backs off after a slow failure, and follows `Protoblend-Retry-Here` | Its timeouts, the checker's 60 s and the change of node for each new request are the same. The load under overload is lighter, so results hold only for clients that back off as docs/api.md asks. No test has a fleet that does not |
| Dashboard: the full-disk test sends changed content | As strict. An unchanged upload needs no disk space |
| Dashboard: the outage test's pattern `Error` became `\wError\|Error:` | Still matches every exception name but a bare `Error`, which is now a column |
| The heat map covers a day; a chart has 70 points; a visit's counts run to 20; `test_visits.py` follows the new rule | Exact values of the new behavior. No test replaces that of a group which only unlabelled means reveal, because the rule no longer finds one |

## A second check of the test edits

Each diff was read against the test before it, with one question: what can pass now that failed then?

| Edit | Finding | Change |
|---|---|---|
| The assertion of `test_retention.py` | **Still slightly looser.** A checkpoint's file exists before its compaction. In that interval the log is compacted only up to the third newest, which could be an ignored base | While the node is down, etcd must also refuse the revision after that node's checkpoint as compacted. With compaction removed from the node, only this assertion failed |
| The five repairs for `FAULT_SHARDED=1` | As strict. Without workers, each new expression equals the old one. Workers have no etcd member and store no segments, so leaving them out of those faults removes nothing | Two more set-ups passed with their workers stopped: that of the injected defects, and of the failed kernel call. They now start them |
| `test_stale_read_is_caught`, edited twice | The assertion was the same, but the defect lasts until one site's version goes backward, which is easier to detect than a missed close. `test_checker.py` has the scripted cases of `STALE_BLEND` | It also requires `VERSION_REGRESSION`, which the test has seen for itself |
| `test_vote_from_an_empty_disk_is_caught` gives the lagging node earlier payloads | As strict. They come from a copy made before the isolated round, and include no etcd file, so they neither cause nor hide the loss. The defect must still trigger | None |
| The plain client backs off | **Looser, and a changed workload.** After a timeout it waited up to 2 s instead of 20 ms, which is a whole round, so fewer requests raced each failover. Only the handshake overload test needs that | `plain_backs_off` is false in every other fault test |

With these changes, ten cases passed at their first run, on four cores of a machine with a load average
of about 30: two of retention, the two injected defects, three pauses, an isolated leader, slow links
and the plain storm with a paused node. So did the eight cases of the two set-ups with `FAULT_SHARDED=1`.
The whole matrix did not run.

## A repeat on `1ba8240`, without a verdict

**This run does not show that P1 to P4 hold.** It finished, but its histories were lost with the machines
before the result of `protoblend check-history` had been read. So there are no times from a restart to the
last blend, and no shares of sites in the next round. Overload did not run. The figures in
docs/guarantees.md are still those of the runs above, and the audit of the final code remains to be done.

The list gains three promises, which were only matched with their tests:

| Promise | Test |
|---|---|
| A worker's cache gives the same blends, and repairs aggregators that lack an upload | `faults/test_recovery.py` |
| A worker with a failing disk still computes | `faults/test_failing_disks.py` |
| `sites rotate --shown-to` replaces the tokens that an operator saw | `cluster/test_credentials.py` |

Three aggregators of 4 cores and a worker of 2, on separate virtual machines, served 6 agents and 12,000
sites with `--uploads fleet`, a tenth of them plain clients. `reference_count` was 2,000, and
`all_pairs_limit` and `candidate_count` were 512. Computed separately, such a round has 3,024 reference
sites and uses cells. There were eleven rounds of 55 s:

| Close | Fault | Sites in that round, of 12,006, from the nodes' logs |
|---|---|---|
| 1 | A state process is paused for 20 s | 11,985 |
| 2 | A node's front ends are killed. Later the worker loses power for 10 s | 12,006 |
| 3 | A node is cut off for 30 s | 11,961 |
| 4 | A node loses power, and returns with an empty disk after 15 s | 12,005 |
| 5 | The worker loses power for 20 s, and 510 bits of its segments are flipped | 12,006 |
| 6, 8, 10 | Every node loses power for 15 s | 11,872 at close 6; the others were not read |

- Both drivers finished, and their sites received 131,979 blends. All four nodes were ready at the end.
- After the first full restart, every node had computed its blends within 6 s. That excludes delivery.
- `AgentFleet`'s own checks of counts, tokens and space definitions found no violation in 153,000 rows,
  23 kills and 34 revocations. The site model changed after this commit.
- **Unexplained:** one driver got about 7,000 receipts in each of the last two rounds, after 8,300 to
  8,800 in each before. The other stayed at 8,677. A site that misses a close skips the rest of that
  round's uploads, so this may show a slow recovery or a slow driver.

Next time, check and copy the histories in the step that ends the run.
