# The audit of 0.4.0

All runs were on one 32-core machine, which other tests shared. Each node had its own network namespace. The first sections
describe runs on 18 cores, before the data path was rewritten. The audit was repeated [after that rewrite](#after-the-rewrite-of-the-data-path),
again [after the work on its speed](#after-the-work-on-speed), and last [on the release](#the-release).

## Recorded loads

The load and the checker are those of [the last audit](promise-audit-0.3.1.md). The checker imports nothing of protoblend,
and again caught 16 of 16 records that were corrupted on purpose. Random faults are kills, pauses, cuts, emptied disks and
full restarts. The upgrades began on 0.3.1 (`a183d6f6`) and had such faults between their steps. Half of their SDK sites
stayed on 0.3.1.

| Run | Commit | Requests | Fault episodes | Slowest blend | Load average |
|---|---|---|---|---|---|
| Random faults, 3 aggregators and 2 workers | `b4171ef2` | 127,730 | 34 | 13.7 s | 67 |
| Upgrade of 3 nodes; all killed at the rise to level 5 | `b4171ef2` | 90,556 | 40 | 13.7 s | 54 |
| Slow nodes, severe | `b4171ef2` | 116,880 | 18 | 18.3 s | 50 |
| Slow nodes, mild and intermittent | `b4171ef2` | 65,958 | 9 | 16.0 s | 50 |
| 4,000 sites, 1,500 reconnecting; a killed leader, then a thin link | `15ba8bce` and both fixes | 248,285 | 2 | 18.8 s | 60 |
| Upgrade of 5 nodes; one cut off across the rise | `7d3ac898` | 96,390 | 30 | 11.7 s | 51 |
| Slow nodes, 5 aggregators | `7d3ac898` | 53,696 | 4 | 3.5 s | 66 |
| Upgrade of 3 nodes; one paused until the rise | `417df3fc` | 63,147 | 24 | 12.1 s | 80 |
| Random faults, 5 aggregators | `417df3fc` | 86,290 | 23 | 8.9 s | 87 |
| One node: kills, stops and pauses | `417df3fc` | 26,459 | 8 | 4.2 s | 77 |

All four promises held for 162,673 acknowledged uploads, in 975,391 requests and 192 fault episodes. A blend's time counts
only while a majority was reachable. The last three runs came after the fixes below.

One more run on one node is not counted: its random faults deleted the only disk, which no promise covers. The node refused
to start, and said why. The run was repeated with process faults only.

## Slow nodes

Packets were delayed between TUN devices, and bandwidth was limited with `tbf`. Flushes were delayed with `strace`, and CPU
time was taken by pauses or by busy processes. Each node got ten probes a second, each a read of the round and an upload.
Without a fault, their median was 18 to 38 ms. The figures are those of the other nodes, from 10 s after the onset.

| One node | Cases | Median | Load average |
|---|---|---|---|
| Leader: 0.1 to 2 s of delay, in one direction or both; 0.3 to 3 Mbit/s; flushes of 0.05 to 3 s; 10% of the CPU time, or a core shared with 8 or 30 | 16 | 13 to 43 ms | 21 to 74 |
| Leader: slow for 1 to 2 s at a time, a quarter to a third of the time | 4 | 21 to 40 ms | 38 to 52 |
| Follower: link, bandwidth, disk or CPU | 5 | 16 to 23 ms | 43 to 56 |
| Leader: 10 ms of delay, or flushes of 15 ms. It stayed, as documented | 2 | 64 and 45 ms | 47 |
| Leader: 150 ms of delay for 0.5 s in every 4.5 s. **It stayed** | 1 | 37 ms, but 228 ms at the 90th percentile | 60 |

No probe failed from 10 s on. In the first three rows, the median of each second was below 0.2 s after at most 6 s. The last
row misses the aim of the usual speed: such bursts never fill 7 of 16 samples.

With 40 ms between all nodes, on 3 and on 5, and with flushes of 0.1 s everywhere, the leader stayed and no member was
restarted. With 4,000 sites, a leader at 4 Mbit/s was replaced after 3 s. The median was then 113 ms, at a load average of 72.
It ranged from 0.03 to 1.8 s without a fault, so that run cannot show the usual speed.

## Clocks, copies and names

| Test | Result |
|---|---|
| 14 rounds of 16 s with `faketime`: wrong, differing, stepped and corrected clocks, with restarts | Steps alone moved no close. A step [while a majority rebooted](close-rule.md) closed one round 2 s early. A backward step while all rebooted started the timer again, 8 s late. The round after the early close, with a step back while nodes were still starting, closed about 4 s late; the cause was not isolated |
| One clock at 1.6 times its rate, and a restart of another node | **A round of 20 s closed after 13.5 s.** [Fixed](close-rule.md): 19.9 s |
| `chown -R` and `chmod -R` while another node is down | The disk stays intact, and the cluster serves |
| Restores with `tar`, into an empty directory, or of a copy 1.5 s old with `cp -a` or `rsync` | Noticed; no receipt lost |
| `cp -a` of a copy from the node's last second into the existing files | **Lost a receipt**, which 0.3.1 did not. [Fixed](disk-guard.md#that-second-lost-a-receipt), also for `rsync` |
| The same with `rsync --delete` | **Loses a receipt**, as `rsync` does with 0.3.1. Open |
| A name in `listen_host`, also with loopback and IPv6 addresses beside the right one | Works on 1 and 3 nodes. An invalid name or a foreign address stops the node with its cause |

A reboot was simulated by deleting `round-timer`.

## Not checked

- The restart of a slow leader's member: a transfer or an election always came first.
- Slow nodes during an upgrade, a disk with low throughput, and etcd on a disk of its own.
- A name whose lookup times out, file systems without birth times, real reboots and power failures.
- `Site` and the agent, backups, certificates, adding and removing nodes, 7 aggregators, and separate machines.

## After the rewrite of the data path

The same load ran on 22 cores, at load averages of 19 to 90, with rounds of 5 s. The faults now include kills, repeated kills,
pauses and slowdowns of the storage process, the compute process and the front ends, on one node or on all. Except in the
first upgrade, sites uploaded early in a round, so that nodes computed it ahead of its close. Every third round then got a few
uploads in its last 0.5 s. Operators' commands and most faults were also aimed at that time.

| Run | Commit | Sites | Requests | Fault episodes | Slowest blend |
|---|---|---|---|---|---|
| 3 aggregators and a worker, random faults | `25f8a496` | 300 | 82,277 | 32 | 6.1 s |
| The same nodes: each new process, cuts, and emptied disks of an aggregator and the worker | `25f8a496` | 600 | 111,708 | 26 | 6.1 s |
| One node, random faults, a retention of 3 rounds | `25f8a496` | 300 | 31,743 | 14 | 0.5 s |
| One node: its storage and compute processes | `25f8a496` | 300 | 29,171 | 15 | 3.7 s |
| Upgrade from `a183d6f6` of 3 aggregators and a worker; every storage process killed at the rise to level 5 | `25f8a496` | 300 | 61,601 | 24 | 6.0 s |
| Upgrade from `a183d6f6` of 3 nodes; the leader killed at the rise | `96161612` | 500 | 89,522 | 22 | 11.5 s |
| 3 aggregators and a worker: each new process, a cut, an emptied disk and a full restart | `96161612` | 400 | 52,514 | 14 | 8.0 s |

All four promises held for 88,408 acknowledged uploads, in 458,536 requests and 147 fault episodes. A blend's time excludes
faults that hit a majority, or the only node. The nodes used 215 early jobs, 100 rounds committed an upload from their last 0.5 s,
and 56 revocations, rotations, exclusions and inclusions ended in a round's last 0.6 s. 64,397 served blends were compared with a later
computation, and had the same bytes. The checker again caught 16 of 16 corrupted records.

A script also acted 0.1 to 0.3 s before each of 35 closes, on `25f8a496`, while three aggregators and a worker held polls. It
sent nothing, a new site's upload, a replacement, a revocation, a rotation, an exclusion or an inclusion. Meanwhile nothing was
paused, or one node's compute, storage, state or front-end processes were. Every blend had the expected input digest and
bytes, and lacked a withdrawn site's class. Every held or new poll with a revoked or rotated token got 401.

### A flood of clients with short timeouts

This is the restart of `tests/faults/test_recovery.py`, with handshakes of 60 ms and 400 plain clients. They have a constant timeout of 1 s, and
retry after 20 ms. The load average was 60 to 100 in most runs. The changes were applied to `25f8a496`.

| Version | Slowest blend, in each run | Median of a successful fetch |
|---|---|---|
| `a183d6f6` | 48, 54, 58 s | 0.25 s |
| `25f8a496` | **Failed 3 of 3 runs**: one after 73 s, and the others at the test's timeout of 70 s | 0.44 s |
| The same, shedding after 1 s instead of 8 s | Failed | |
| Polls advance before each handshake | 63 s, which fails | 0.30 s |
| The same for all calls to the state process | 59 s | 0.31 s |
| **Polls advance before and after each handshake** (`96161612`) | 58 s | 0.26 s |

The first guess, the longer wait for a handshake, was wrong. A poll in a front end takes more messages than in 0.3.1, and each waited for an
iteration of the loop, with its handshakes. More fetches then timed out, and each timeout costs another handshake. The fix restores the
latency of 0.3.1. It has one run, beside the last one of `a183d6f6`, and both versions are near the limit of 60 s in this case. So
a unit test holds the fix, and no fault test does. Its effect on a large fleet is not measured.

That fault test now takes a deferred connection as its evidence of overload, instead of a shed one. This is weaker: a connection is
deferred after 0.2 s, and was shed after 1 s. Its load, history check and deadline are unchanged. On the busy machine, neither count shows
that the slow handshakes took effect:

| 450 SDK sites on `9c1af30d` | Deferred | Shed |
|---|---|---|
| Handshakes of 60 ms | 373 | 284 |
| No added delay | 116 | 2 |

### Not checked after the rewrite

- More than 600 sites, 5 or 7 aggregators, slow links, clocks and restored copies.
- Power failures: a kill keeps the page cache, so these runs cannot show a missing fsync.
- Full or damaged disks, `Site` and the agent, backups, certificates, and adding or removing nodes.

## After the work on speed

Front ends now renew polls, answer the open round and start on demand. Payloads pass through shared memory, large batches use direct I/O,
and a job keeps work from before the close. This audit extended the earlier load and checker to reach these paths, from outside the nodes.
Each run used a frozen checkout, and rounds of 5 s unless the table says otherwise.

### Promises and rules

| Promise | The rule over the record |
|---|---|
| An acknowledged upload survives | Every receipt is in its round's manifest on every node, and its payload is read back. Both happen after a final kill of all nodes |
| It is on a majority of disks | After each kill of all nodes, the checker parses the segment files itself, and counts the copies of every acknowledged payload |
| It was flushed first | While `fdatasync` takes 1 s or fails in a majority's storage processes, new content gets no receipt sooner, or none |
| Resending changes nothing | A key gets at most one 201 and one digest, in any encoding and class order. `round_closed` and `sequence_conflict` agree with the manifest |
| Blends are deterministic | A site's blend of a round is the same from every node, in JSON and MessagePack. It equals `protoblend.aggregate` of the content that the clients sent, computed without a cluster. Compact blends are compared with a node's recomputation instead, in up to ten rounds of a run |
| Versions never go backward | No blend, open round or highest sequence is older than one that any response had shown before the request began |
| A blend has one whole round | Its `input_digest` is that of the manifest |
| Blends take at most 60 s | Counted from the scheduled close, over the longest period with a healthy majority |
| No round closes early | No response shows the next round more than 0.05 s before `closes_at` |
| A revocation holds | After a revocation, rotation or deletion has returned, no request with the old token succeeds, and no held poll gets a later round. A wrong token never succeeds, also on a connection that has carried a valid one |
| A withdrawal holds | No other site gets the class that only excluded sites hold. The manifest withdraws a revoked site, but not one rotated with `keep_uploads` |
| A restore keeps closed rounds | Those that closed before the backup keep their manifests and blends. No lost round accepts an upload, no blend goes backward, and revocations since the backup hold |
| Refusals are as documented | Every 429 and 503 has `Retry-After`, and no other status than the documented ones occurs |

### Load and faults

A fifth of the sites use the SDK. The others send JSON, MessagePack, gzip and deltas, and act as clones. Some disconnect while their upload is
stored. One site in twenty sends up to 86 KB, all at the same instant. Up to 19 sites repeat short polls and watches on several nodes.
Two of three rounds end quietly, so that nodes compute them early. In the later runs, up to 50 more tokens are revoked just as a poll expires.

The storage, compute and front-end processes were killed once or repeatedly, paused, or run for a tenth of the time, on one node or on all.
The earlier faults of nodes, etcd and links were kept. TUN devices added the delay between nodes. For a power failure, each bundle was on an
ext4 image: the nodes were killed, and started again from a copy of the image, which lacks whatever the file system had only cached.

### The checker can fail

It caught 24 of 24 corrupted records. Two defects were also put into a copy of the source:

| Defect | Result |
|---|---|
| No `fdatasync` of a segment | 69 receipts came before the delayed flush. After a power failure, 27 of 1,640 acknowledged payloads lacked a majority, and the cluster did not start |
| A renewed poll ignores an operator's change | **Missed at first.** It needs a revocation between a poll's expiry and its renewal. With revocations aimed there, 6 requests with a revoked token succeeded |

The first polls were also too short to be renewed, which needs a `wait` above 1 s. So the runs on `a3ed6c64` and `75fd3942` say little about renewals.

### Results

| Aggregators | Run | Commit | Sites | Requests | Fault episodes | Slowest blend | Load average |
|---|---|---|---|---|---|---|---|
| 1 | Random faults | `a3ed6c64` | 300 | 69,570 | 32 | 7.4 s | 76 to 98 |
| 1 | Power failures and a full disk | `75fd3942` | 200 | 41,702 | 16 | 6.6 s | 35 to 93 |
| 1 | Backup and restore | `5361948e` | 200 | 25,787 | 8 | 6.5 s | 52 to 103 |
| 3 | 2 workers, random faults | `5361948e` | 300 | 122,310 | 33 | 12.5 s | 54 to 125 |
| 3 | Power failures and full disks | `75fd3942` | 300 | 59,945 | 19 | 13.3 s | 35 to 93 |
| 3 | A worker; one node slow, paused or cut off for 68 s; a retention of 5 rounds | `75fd3942` | 300 | 173,619 | 6 | 25.1 s | 33 to 95 |
| 3 | A worker, backup and restore | `a3ed6c64` | 300 | 55,211 | 13 | 7.9 s | 83 to 107 |
| 3 | 2 workers, 20 references, clients with a timeout of 2 s and no backoff | `75fd3942` | 500 | 147,890 | 28 | 28.6 s | 33 to 68 |
| 3 | Rounds of 20 s, 1,500 sites reconnecting, the leader down for 70 s; 640 descriptors, so up to 16 front ends | `a3ed6c64` | 4,000 | 229,827 | 5 | 24.5 s | 67 to 114 |
| 5 | A worker, a round trip of 40 ms, random faults | `a3ed6c64` | 300 | 100,452 | 28 | 12.8 s | 86 to 110 |
| 5 | Upgrade from `a183d6f6` at 40 ms, with kills; half of the SDK sites on 0.3.1 | `75fd3942` | 300 | 76,931 | 23 | 22.4 s | 38 to 95 |
| 7 | Random faults | `a3ed6c64` | 300 | 82,066 | 27 | 12.1 s | 86 to 114 |
| 7 | A worker, 40 ms, random faults | `5361948e` | 250 | 115,386 | 19 | 8.5 s | 55 to 125 |

All rules held for 200,695 acknowledged uploads, in 1,300,696 requests and 257 fault episodes. Of those requests, 336,714 used JSON, and
212,584 were refused after one of 258 tokens had ended. 139,209 served blends equalled the computation without a cluster. Nodes used 456 early jobs.
No segment had damage before its last record.

Three runs failed at first. The first two are not in the table:

| Failure | Cause |
|---|---|
| An upgrade of 3 nodes on `a3ed6c64`: three commits seemed to have no timely request | aiohttp had repeated requests by itself when front ends were killed, so the record lacked their first attempts. That retry is now off. No other rule failed |
| The clients without backoff: **blends took up to 97 s**, and only 907 uploads were acknowledged | Five nodes and one load process shared three cores, at load averages of 38 to 95. The clients' timeouts of 2 s fired after 3 to 5 s, so that process was saturated. The table has the same seed with five cores for the nodes and five for the clients. How much of the collapse was the nodes' is not known |
| 7 aggregators at 40 ms: seven rounds had a `closed_at` 0.2 to 0.9 s before `closes_at` | `closed_at` is a node's estimate of the cluster's time, and is early when heartbeats are delayed. No client saw a round close early. The rule now uses the clients' responses, with 0.05 s of tolerance instead of 0.2 s, and every run in the table was checked again |

The nodes' logs showed one defect, in two runs: a request for blends that reached a job after its end raised `IndexError`. No rule failed, and it is fixed.

Two delays broke no promise. With 7 aggregators at 40 ms, an emptied node needed 50 to 60 s to become ready. And SDK uploads took up to 42 s, or
five times over 60 s during repeated power failures. The cause was not isolated; plain uploads then often took over 1 s of a round of 5 s.

### The repeat on `d1c5031b`

These runs used `d1c5031b`, four at a time. The first four ran beside the fault matrix.

| Aggregators | Run | Sites | Requests | Fault episodes | Slowest blend | Load average |
|---|---|---|---|---|---|---|
| 3 | A worker, random faults | 300 | 75,158 | 22 | 5.6 s | 52 to 172 |
| 3 | A worker; upgrade from `a183d6f6` with kills, one at the rise to level 5; half of the SDK sites on 0.3.1 | 300 | 58,420 | 18 | 9.1 s | 57 to 172 |
| 3 | Rounds of 20 s, 1,500 sites reconnecting, the leader down for 65 s, up to 11 front ends | 4,000 | 132,160 | 4 | 22.7 s | 46 to 172 |
| 5 | A worker, 40 ms, backup and restore | 300 | 49,697 | 9 | 5.2 s | 61 to 172 |
| 1 | Random faults | 300 | 29,893 | 12 | 1.5 s | 42 to 47 |
| 3 | Power failures and full disks | 300 | 60,802 | 9 | 7.4 s | 40 to 47 |
| 3 | A worker, restarts; the thresholds of the preload, the single pass, the partial prefetch and the board's reservation lowered to apply to this fleet | 300 | 55,127 | 10 | 8.3 s | 40 to 47 |
| 7 | Random faults | 250 | 52,704 | 10 | 12.6 s | 40 to 47 |

All four promises held for 71,032 acknowledged uploads, in 513,961 requests and 94 fault episodes. 163 tokens ended, and 55,337 served
blends equalled the computation without a cluster. No node logged a traceback. Three results need an explanation:

- **The checker failed the upgrade, for one response.** A node that still ran 0.3.1 held a poll of a site that was then deleted, and answered 410 `blend_expired`
  instead of 401. The site's uploads were all in their manifests. No upgraded node did so in any run.
- **The 4,000 sites got few receipts in their first 60 s,** and 485 SDK uploads timed out. The load average was above 120, and the load processes were
  starved too: their timeouts of 8 s fired after 17 s. So that minute says nothing about the nodes' speed.
- After the power failures, the segment files of one round had ranges without intact records. Flushes had been made to fail on two nodes at about that time.
  Every acknowledged payload was still on a majority of the disks.

### Not checked after the work on speed

- More than 4,000 sites, separate machines, and rounds of 10 minutes. Nothing confirmed that each path with a lowered threshold ran.
- Torn or reordered writes: the image keeps every write that reached it, flushed or not.
- The 60 s in most random runs, whose faults last under 11 s. Only the faults of 65 to 70 s and lasting overload can break that rule.
- A defect in the kernel itself, which the computation without a cluster shares. The run with 20 references had no such comparison.
- The rounds that were open when a cluster was killed for a restore, which have no manifest.
- Clocks, damaged disks, `recover`, certificates, join tokens, load balancers, adding or removing nodes, `Site` and the agent.

## The release

This audit began with a review of the earlier load and checker, and then aimed at what they had left out.

### Gaps in the earlier check

| Gap | Change |
|---|---|
| Faults came one at a time | Two to four nodes each get two faults at once. Often the first empties or damages one disk, and the second hits its recovery |
| A power failure kept or dropped each file's cached writes whole | Flushes are delayed before the kill. A random subset or prefix of the cached 512-byte sectors is then written into the durable image |
| No damaged tails | All nodes get the start of one more segment record and commit-record frame. One node loses acknowledged bytes of its commit record, segments, manifests or checkpoints |
| The preload and the single-pass read ran only with lowered thresholds, and without evidence | 34,000 sites share 400 connections. A log line and a traced call show that each path ran |
| No settings, joins, operators or agents | See the rules below |
| A run passed without evidence for a rule, and the computation without a cluster skipped rounds with a request in flight | Seven counts have a minimum, and no round is skipped. A traceback in a node's log fails the run |
| Killing every compute or storage process stopped the clock of the 60 s | Such nodes now count as reachable, and so do slow ones |
| Uploads and the SDK sites ignored the seed, and traffic was even | Both follow the seed. Three sites send up to 30 more requests a second, and one exceeds the 64 uploads of a round |

| Promise | The new rule over the record |
|---|---|
| Site settings | One writer counts a site's capacity up. No read is below an earlier acknowledgement or read, and the last value survives a kill of all nodes |
| `change_id` | Some attempts are abandoned after 5 or 20 ms, and race with the next. The audit log has each change of site settings exactly once |
| Cluster settings | A change is in every round that opens after it, and in none that was open before |
| Joins | Two devices race for each site id, and more devices than uses for a token. One device gets the site, a repeat gets the same token, and the uses equal the joined devices. A revoked token admits nobody, and a revoked or deleted site does not join again |
| Operators | A removed operator's token works on no node, and a viewer cannot revoke a site |
| Agents | `site run` joins, reads a pipe, and is killed at random. Its blends never go backward across kills, and keep arriving. Its last process counts every row, exits with 0 and has confirmed its settings |
| Verification | `rounds verify` succeeds for a random round |

The checker caught 47 of 47 corrupted records, and passes the same history without the corruption. Two defects were also put into a copy of the source. A join
token that admits one device too many broke its rule. Without the commit record's `fdatasync`, the cluster did not start after one torn power failure.

### Findings

19 loads before the last changes of the source had 1,274,274 requests and 551 faults. None broke P1 to P4. They and the final loads found two defects:

| Defect | Evidence | State |
|---|---|---|
| **One node with a bad uplink closed a round early** | One round in a load with 139 faults closed 0.26 s early, just after a cut of 1.4 s had ended. Nine such cuts, aimed at the closes, then closed eight rounds up to 0.82 s early | [Fixed](close-rule.md#a-delayed-heartbeat-request-closed-a-round-early) in `4a08aaaf`. With the same seed, none closed early |
| **A restore forgets `change_id`** | A change of site settings committed as the nodes were killed, and its reply was lost. The restore kept it, and the client's retry applied it again: two audit entries, with the same value | Found on `ea6c8d92`, and again in the repeat below |

Five more of those 19 loads failed because of the check itself, and two others were aborted by errors in the fault injection. The changes were all made before the final loads:

| Failure | Change |
|---|---|
| A repeated removal of an operator got 404, in two loads | It counts as the removal, if an earlier attempt had no answer |
| An agent logged 410 `blend_expired` after a restore, as documented | Allowed for 60 s after a restore |
| At 34,000 sites, 10,216 blends had no recomputation, because only 5,000 were requested. None differed. A load process also slept past the end | All served sites are requested |
| A node of 0.3.1 was added after the removal of the last one had raised the feature level. It stayed unready, and answered 404 on a new route | None: that order is not supported. The two removals before it succeeded, beside real nodes of 0.3.1 |

### Results on `ea6c8d92`

Two loads ran at a time, on ten cores. The test suite and the fault matrix used the other cores, at load averages of up to 157. Rounds took 5 s unless the table says otherwise.
"Busy" is the mean use of a load's own cores, with its clients.

| Aggregators | Run | Sites | Requests | Faults | Slowest blend | Busy |
|---|---|---|---|---|---|---|
| 1 | Random faults | 110 | 55,000 | 40 | 12.7 s | 51% |
| 1 | Backup and restore | 110 | 23,073 | 23 | 5.1 s | 61% |
| 1 | Torn power failures and a full disk | 110 | 45,340 | 31 | 5.9 s | 66% |
| 3 | 2 workers, random faults | 160 | 67,823 | 25 | 15.3 s | 81% |
| 3 | A worker, combined faults | 160 | 68,348 | 81 | 10.3 s | 78% |
| 3 | Torn power failures and full disks | 160 | 65,218 | 17 | 8.3 s | 64% |
| 3 | Stalled or failing flushes on a majority, with a kill or a pause | 160 | 35,863 | 6 | 3.0 s | 58% |
| 3 | The leader loses its large packets for 68 s, and is then paused for 68 s | 160 | 52,036 | 3 | 48.6 s | 51% |
| 3 | One node's uplink is cut before closes; rounds of 3 s | 60 | 13,334 | 8 | 3.3 s | 89% |
| 3 | Nodes are removed and added, and keys rotated, with kills | 160 | 37,254 | 31 | 13.2 s | 84% |
| 3 | A worker, 40 ms, combined faults, backup and restore. **Failed the rule of `change_id`** | 160 | 37,078 | 39 | 10.9 s | 75% |
| 3 | A worker; upgrade from `a183d6f6` with combined faults, and a kill at the rise to level 5; half of the SDK sites on 0.3.1 | 160 | 59,648 | 51 | 6.0 s | 82% |
| 3 | Rounds of 30 s, 1,500 sites reconnecting, the leader down for 66 s, a full restart | 4,000 | 127,338 | 2 | 10.0 s | 68% |
| 3 | A worker, rounds of 40 s, dimension 8; full restarts, killed compute processes and an emptied disk | 34,060 | 280,278 | 5 | 12.7 s | 52% |
| 7 | A worker, 40 ms, random and combined faults | 110 | 82,151 | 58 | 7.5 s | 65% |

All four promises held for 302,582 acknowledged uploads, in 1,049,782 requests and 420 faults, of which 245 were part of a combination. 93,409 served blends equalled the computation without a
cluster. There were also 1,509 changes of settings, 1,224 joins, 363 removed operators, 206 ended site tokens and 95 killed agents. No node logged a traceback.

- The blend of 48.6 s was a plain client's, whose polls time out after 23 s. SDK sites waited at most 2.5 s during those faults.
- At 34,060 sites, the single pass ran 18 times. The preload started 12 times, but ten of them ended before they had read anything. The other two read 3,072 and 10,240 uploads.
- At 4,000 sites, the load processes' event loops lagged by 1.1 s at the 90th percentile.
- The SDK raised 54 errors, all `BlendExpiredError` in the two loads with a restore.

### A shorter repeat on `b31c7aca`

This commit's source differs by one comment. Seven loads with new seeds had 202,528 requests and 140 faults, at load averages of 118 to 191. Other tests were found
on the same cores at its end, and four loads had them 92% to 95% busy. No rule of P1 to P3 failed. Five loads passed, and **two failed**:

| Load | Failure |
|---|---|
| 3 aggregators and a worker, 40 ms, a restore | The rule of `change_id` again: one audit entry just before the kill, and one after the restore |
| 7 aggregators and a worker, 40 ms | The nodes were never all ready in the 70 s after a restart of one. **An agent had no blend for 101 s**, and only 347 uploads were acknowledged in 130 s. The run also had too few revocations |

The second load was degraded before its first fault: a connection between nodes took 115 ms instead of 40, and uploads already got 503. Later, nodes lost the commit log 43 times, and
rounds of 5 s took about 10 s. Sites that had a receipt got their blends within 19.1 s. The same cluster passed above on 65% of its cores, and once before on 96%. So a lack of CPU time
is the likely cause: the host also took about 30% of the machine's CPU time then. Repeated once on cores that were 70% busy, the same seed passed, with 2,889 acknowledged
uploads and no blend later than 9.6 s.

### Not checked on the release

- Separate machines, rounds of 10 minutes, 5 aggregators, a sampled reference set, and a preload that finishes.
- Real power failures. The simulation tears only cached writes to existing files: no direct write, and no change of a directory.
- The 60 s in most loads, whose faults last under 17 s. Only three faults of 66 to 68 s could break that rule.
- A defect in the kernel itself, and agents' uploads and compact blends against the computation without a cluster.
- Clocks, `recover`, certificates of another CA, load balancers, space definitions, and whether replaced node keys are refused.
- etcd 3.5. The guarantees had cited [runs with 3.5.16](promise-audit-0.3.1.md), which predate this version.

## Version 0.3.0 on separate machines

The guarantees had this table until 0.4.0.

With version 0.3.0 on separate virtual machines, SDK sites, plain clients and agents ran ten rounds of 60 s through
killed and paused processes, partitions, an emptied disk and a 15 s power loss of all nodes:

| Sites | Nodes | Promises | Last blend after the power returned, worse of two runs |
|---|---|---|---|
| 12,000 | 3 of 4 cores | All held | 24 s |
| 30,000 | 3 and a worker, of 4 cores | All held | 53 s |
| 8,000 in bursts, without agents | 3 of 1 core, overloaded | P4 failed | 285 s |
