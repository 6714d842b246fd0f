# What a node does between its start and its first blends

This continues [cold-start.md](cold-start.md). [restart-handshakes.md](restart-handshakes.md) has the front ends' side.

## The problem

After a full restart with 400,000 sites, a node of 4 cores started its tiles at second 20 to 27. Until 90% of the blends were delivered, its state process used 26 core-seconds and its storage process 14.
From about second 8 on, no core was idle, because the handshakes take whatever is left. So the last blend depends on the CPU time of the start, and only in the first seconds on its order.

**Method.** `benchmarks/stored_round.py` wrote two stopped clusters of 400,000 sites with uploads of 3.6 KB. In one, 3% of the closed round's uploads are new. In the other all are, and the
saved index lacks the end of the segment, as after a crash. All three nodes started on the same 4 cores of a shared Intel Xeon, but only the measured one ran a compute process. The segments were dropped from the page cache,
and no site connected. This machine's speed varied by a third within minutes, so only alternating runs compare. [time-table.md](time-table.md) has the runs with sites.

| Three alternating runs | 874798d7 | 693b15b3 |
|---|---|---|
| All uploads new: the first tile, seconds | 11.3, 9.0, 9.4 | 8.0, 6.6, 6.8 |
| The node's core-seconds until then | 18.6, 17.2, 17.5 | 14.0, 11.4, 12.0 |
| The storage process's, until the last tile | 7.9, 8.6, 8.4 | 3.2, 2.5, 2.6 |
| 3% new: the first tile, seconds | 7.1, 6.9, 7.4 | 6.4, 6.1, 6.0 |
| The node's core-seconds until then | 13.3, 12.5, 13.0 | 12.5, 11.9, 11.6 |

The second column also has the faster kernel, whose huge pages save about 0.3 core-seconds of these.

## Each change

| Finding | Change | Its own gain |
|---|---|---|
| After a crash, the newest segment's index counts as unverified. The first repair then hashed the whole file, and looked up each receipt twice in Python, in the process from which the compute process was reading | The first repair waits for the round's blends, like other maintenance. Lookups search the index as arrays, and the end of the segment is scanned once instead of twice | Together, with all uploads new: the first tile at 8.8 s instead of 13.6, after 18 core-seconds instead of 30. One run each, while the machine was slower |
| That repair and a checkpoint then followed the last tile, with 5.3 core-seconds and 1.5 GB of reads, while most sites still needed a handshake | Maintenance also waits while the front ends shed connections, within the same limit of 60 s | Those 5.3 core-seconds move behind the deadline. Not run with sites |
| The state process took 82 us for a first poll, of which the token and the rate limit were under 20 | See below | 50 us in the state process, and 30 in the front end |
| The checkpoint and the replay waited for etcd's start, election and comparison | After 0.1 s without an answer of etcd, an approved disk loads its own newest checkpoint, which it did only after 3 s. The commit record then confirms the replay | The job starts at 3.8 to 4.1 s instead of 4.4. With etcd's start delayed by 2 s, the first tile is at 6.2 to 6.4 s instead of 8.4 to 8.6. **Undone:** a lagging node then raced between its old checkpoint and etcd's newest, so a fault test failed 2 of 9 runs. The search had also [reloaded an undone checkpoint](bugs/bug-undone-checkpoint-is-loaded.md) |
| The compute process started after the state process's imports and the disk guard, and its imports and kernel check are the longest path | It starts once the data directory is locked | A small fleet's node is ready after 1.80 to 1.94 s instead of 2.12 to 2.16. No gain was visible with 400,000 sites |
| `decode_canonical` formatted a struct, and called `unpack_from` for each text | A cached struct, and indexing | About 2 of 9 us for an upload, which is near the noise |

The own checkpoint is not used at index 0, where two foundings may differ, or with SQLite, whose log must be compared with the segments first.

## Batches of checks

After a restart, each poll follows its own handshake. So a front end sent each as a batch of one, with its own frame, task, barrier and two wakeups. In a large fleet, it then waited up to 0.3 s for the next read of the log.
`CheckQueue` now spaces the batches by a quarter of the last check's latency, and by at most 50 ms. The first request after a pause is sent at once, and a small fleet's checks are too fast to be spaced.

| 3,000 first polls a second on open connections, two alternating runs | Before | After |
|---|---|---|
| Cores of the state process, of which 0.04 are used without load | 0.286, 0.285 | 0.137, 0.133 |
| Cores of 12 front ends | 0.534, 0.529 | 0.449, 0.425 |
| A poll's median, seconds | 0.169, 0.173 | 0.174, 0.176 |

An earlier trial had gained only 0.02 cores, on a node of one core. One batch in flight for each front end was rejected on paper: a poll would wait for two reads instead of one.

## Wrong guesses, and what was not built

- **The token check is not the cost of a first request.** It was 7% to 14% of the state process's samples.
- **The log is not replayed twice.** The compute process gets a snapshot. That takes 0.8 s, against 1.3 s for the replay.
- **One run at full size had no bytecode.** Its nodes listened after 2.9 s instead of 0.8, and perf showed Python's parser. `pip`, the Dockerfile and `scripts/test` compile it, but a copied working tree lacks it.
- **Reads of 1,024 uploads instead of 256** saved 0.4 core-seconds of GIL handoffs in the storage process. But loading took 0.7 to 1.4 s longer, because the two processes overlapped less (one run of each cluster).
- **A fork server** would save about 0.2 core-seconds for each further front end, so 4 for the 24 that a limit of 20,000 open files needs. That is 1 s of the restart. Its children would have another parent and command line,
  which the supervisor, the death signal and the tools rely on. A higher limit of open files saves the same.
- **Reading the segments in the compute process** would save an estimated 2 core-seconds of copies, but no time, because hashing and decoding would share one GIL. A stalled disk would then hold threads of two processes.
- **Preparing the references while the own shards load** would start the tiles about 1 s earlier on an idle node. It reads the segments twice, and saves no CPU time.
- **Skipping the kernel's check** would save 1.2 s, but it is what keeps a machine with other arithmetic from serving blends.

## What is left

| Core-seconds until the first tile, with 3% new uploads | Limit | Now |
|---|---|---|
| Imports of seven processes, and etcd | | 2.4 |
| The kernel's check | | 1.2 |
| Commit record, checkpoint, replay, snapshot and the two indexes | 0.5, for 400,000 dictionary entries in two processes and as many lookups | 3.0 |
| Reading and verifying 168,000 uploads | 0.9: SHA-256 of 0.6 GB, and one copy of 1.4 GB | 2.3 |
| Receiving and decoding them | 0.3: one copy into new pages | 1.4 |
| Preparing and planning | See [kernel-speed.md](kernel-speed.md) | 1.7 |

The rows are estimates from py-spy and the processes' totals. The excess in the third to fifth is Python work for each site, and copies. Their limits would save 5 core-seconds, or 1.3 s of a restart,
and would need a second, native decoder of uploads and of log entries.
