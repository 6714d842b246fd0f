# The cost of an upload, and overload

This continues [storage-process.md](storage-process.md), and replaces its path for payloads.

## The problem

Three nodes of 4 cores should take 16,000 new uploads of 21 KB a second, or 20,000 unchanged ones, with a p99 of 0.5 s. That
allows 750 and 600 microseconds of CPU time for an upload, on all nodes together, and the roofline is 98 to 135. Under overload
they gave 5,900 to 8,000 and 14,900 to 16,500.

"The idle machine" is a 32-core AMD EPYC virtual machine that ran nothing else, but shared its host. "The busy machine" is one of that
kind with a load average of 25 to 65, on which the same step took up to twice as long from one minute to the next. Each figure is **one run**
of `benchmarks/fleet_load` unless noted. These runs checked each receipt, but skipped the final comparison with the manifests.

## The slowest receipt of a round

With 4,000 sites, it took 1.1 to 1.9 s in every round but the first, against 0.66 s in 0.3.1. The slow uploads were those due 2 to 10 ms
after the scheduled close. Their sites asked for the open round while the close was being committed, got the closing round, and
asked again after 1 to 2 s. Version 0.3.1 read the log through etcd, which probably queued that read behind the close.

Such a request now waits for the next round, until the close is 0.5 s overdue. With 3,000 sites on the busy machine, the slowest receipts
of five rounds then took 0.27 to 0.47 s.

## What each change gained

| Change | Before | After | Measured |
|---|---|---|---|
| Direct I/O for the whole pages of an append from 256 KB on | 21 microseconds for each replica | 10.5 | 200 records an append, busy machine |
| Payloads in shared memory | Channels took 5% of the state process's samples, and 12% of a front end's | | Not timed by itself |
| No NumPy and no loop over classes for a valid upload | 5,750 bytecodes in a front end | 4,590 | Counted, with 15 for a call. The times were within the noise |
| A connection recognizes a repeated body by its hash | Decoding, validation and the canonical form: about 20 microseconds | None | From the timing of those steps |
| Batches spaced by the square root of their size | 8 to 40 ms apart | 45 ms at 11,000 uploads a second | Calculated. Not timed by itself |
| A batch's references are requested from all segments before any is read | 318 and 336 microseconds for each; 46 and 81 ms a batch | 184 and 180; 25 and 15 ms | 67 references in 120 segments, busy machine |
| Batches 300 ms apart at 400,000 sites, instead of 150 ms | State 0.74, storage 0.29, etcd 0.29 ms an upload | 0.50, 0.24, 0.21 | 700 unchanged uploads a second, busy machine, with the changes above. The first run had 202,000 sites, and included a checkpoint |

A load test of two rounds has all payloads in one segment. A fleet that has run for a day has them in up to 144, and a confirmation
then cost five times as much. It still costs three times as much.

### Payloads in shared memory

| Option | Verdict |
|---|---|
| A front end sends the payload to the storage process, which keeps it until the state process names it | It wakes that process for each upload, and needs an expiry and a rule for an order that overtakes its payload |
| A slot is freed only when the state process says so | Cancellations, timeouts and each process's death all need a rule |
| **A slot has a version, which the reader compares after its copy** | Chosen. A reused slot fails only its own upload, whose call has been cancelled |

The storage process reads only what the state process names, after the token and the rate limit were checked. So a refused client
cannot fill a disk. Restores of lost payloads are rare, and now use the call of feature level 4.

### Direct I/O without padding

An earlier trial rejected it because it seemed to need padding. The bytes up to the first page boundary and after the last one go
through the page cache, so the file's format is unchanged.

## Overload

Front ends have the lowest priority, so the queue is in their sockets. With one core for each node and 1.7 times the capacity, uploads waited
0.2 to 0.9 s there, and 0.06 s in the commit. Admission saw only the second queue. After 1 s sites send a copy and open connections.

| Rule | Reason |
|---|---|
| Refuse after 250 ms in the socket, which `TCP_INFO` reports | It keeps the delay below the time at which sites send copies |
| Only if 128 uploads arrived within that delay | Otherwise handshakes or blends cause it, and a refusal saves nothing |
| At most four refusals for each admitted upload | Otherwise a large enough flood gets only refusals |
| `Retry-After` schedules the retries at half the rate of commits | In a model with 1.5 times the capacity, 748 commits a second out of 1,000, against 602 with a fixed 1 s |
| Sites with more commits than the mean are refused first | In that model, a quarter of the uploads came from quiet sites, and over 99% of those were committed |

**Refusals still cost throughput.** A node must read and decrypt a body to keep its connection, which we estimate at a quarter of an upload's cost.
Leaving old uploads unread would cost nothing during the overload. But each is then read twice afterwards, and timeouts cost handshakes. It was not built.
`Retry-After` also shrinks toward the close, so a backlog that cannot be served in time retries ever faster. At 20,000 offered, the last seconds
of the round had only 3,400 to 6,200 receipts.

| Wrong first version | What showed it |
|---|---|
| Two refusals for each admission, and half a second of tolerance at any delay | 16,000 offered gave 6,996 receipts a second, with 102,000 copies |
| 250 ms in the commit queue, and 150 ms for frequent sites | Nodes refused while 1.5 of 12 cores were idle. We suspect this limit, because a saturated commit takes about 0.2 s. It is now 400 ms |
| The socket's age counted the wait behind a connection's own pipelined requests | An idle node refused 125 of 600 pipelined uploads |
| `Retry-After` was rounded down, so the first two seconds of scheduled retries returned together | In the model, one second had 539 commits. Rounded to the nearest second, the worst has 655, and rounded up 597 |

At three times the capacity, the model commits half of its capacity and uploads wait 3.4 s in their sockets, after which real sites send copies. That is the expected
failure `receipts_fall_far_above_capacity`.

## Results

The idle machine, with `--cores-per-node 4`. bafbf6c8 has only direct I/O and the validation without NumPy. It ran with 20,000 sites and 20 s rounds, and 05f014d4
with 30,000 and 30 s. Steal time is that of all cores while the uploads were offered.

| Commit | Offered a second | Receipts a second | p50, p99 | Copies | CPU for a receipt, microseconds: front ends, storage, state, etcd, compute | Cores | Steal time |
|---|---|---|---|---|---|---|---|
| bafbf6c8 | 16,000 new | 5,240 | 7.9 s, none | 176,450 | 1,212, 521, 236, 64, 133 | 11.4 | 0.3 s |
| | 20,000 unchanged | 13,322 | 0.84 s, none | 99,138 | 478, 181, 149, 36, 21 | 11.6 | 3.7 s |
| 05f014d4 | 11,000 new | 10,893 | 0.13 s, 0.32 s | 0 | 328, 220, 125, 46, 42 | 8.3 | 0.3 s |
| | 16,000 new | 12,253 | 0.38 s, 13 s | 4,142 | 434, 221, 115, 39, 38 | 10.4 | 0.5 s |
| | 20,000 new | 10,666 | 4.7 s, none | 190,839 | 590, 230, 132, 46, 43 | 11.1 | 0.6 s |
| | 20,000 unchanged | 16,108 | 0.35 s, 10 s | 4,707 | 374, 143, 110, 22, 11 | 10.6 | 3.5 s |
| | 13,000 new | 1,988 | None | 422,021 | | 8.5 | 166 s |
| | 17,000 unchanged | 6,154 | None | 316,712 | | 9.9 | 106 s |

**Both targets were missed,** and the last two rows show that the throughput still collapses when the host takes away much of the CPU time.
It also fell to 3,200 new and 3,700 unchanged uploads a second when the final code shared 7 cores of the busy machine with the driver. Sites then made
three times their usual handshakes. Those two runs had every check, and no violation.

## What stands in the way

A new upload takes 763 microseconds, six times the roofline.

| Part | Evidence |
|---|---|
| Python in the front ends | The interpreter has 44% to 56% of their samples, and no function much of it. Without sockets, a new upload takes 110 to 135 microseconds there, of which SHA-256 is 17 |
| The storage process has one event loop | It needs 1.2 cores at 16,000 a second, about two thirds of that in the loop. AES-256-GCM runs at 2 GB/s here, which is 42 microseconds for two copies. Python cannot select a TLS 1.3 cipher, and this kernel has no TLS offload |
| The read of an unchanged upload | 36 microseconds with `POSIX_FADV_WILLNEED`, and 17 for its hash, on two nodes. Linux AIO with direct I/O took 12, and direct `pread` 45 to 52. AIO needs raw system calls and a second path for other file systems, so it was not built |
| A commit's fixed cost | Its profile is flat, and mostly socket writes and thread wake-ups. Only fewer commits helped |

A device that allows few reads a second limits unchanged uploads, although it could store them again. With 500 operations a second for three nodes and
500 uploads a second, two thirds of the sites missed a round that nearly all had made with new uploads. Storing them again
would multiply the disk space without warning, so the [sizing](../docs/performance.md#sizing) names the rate instead.
