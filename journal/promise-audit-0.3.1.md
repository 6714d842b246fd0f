# The audit of 0.3.1

All runs were on one machine of 32 cores, which other tests shared. After `0652d08`, the nodes' code changed
only for [a failed flush](bugs/bug-failed-flush-looks-like-replaced-disk.md).

## Recorded loads

An independent test recorded eight loads on `0652d08`, with kills, pauses, cuts, emptied disks and restarts. Two had 4,000 sites,
of which 1,500 reconnected together. Its checker is not ours, and caught 16 of 16 records that were corrupted on purpose.

| Nodes | Requests | Fault episodes |
|---|---|---|
| 1 | 102,892 | 51 |
| 3, in one run growing to 5 | 631,686 | 111 |
| 5 | 360,677 | 111 |

All four promises held for 181,065 acknowledged uploads. With a majority reachable, the slowest blend took 17.7 s.

At a load average of 80, 104 uploads of the SDK timed out while 4,000 sites started. A rerun at 40 to 50 had none.
A [diverged member](bugs/bug-diverged-member-never-rejoins.md) is replaced up to 60 s late. If another node of three fails
in that time, uploads stop until it returns. Wrong clocks and delayed links were not among these faults.

## Other runs

| Run | Commit | Result |
|---|---|---|
| The fault matrix, once | `011427e` | 456 passed, and one known issue failed as expected |
| The 126 reproductions of 0.3.0's bugs | `5d52866` | 125 pass; [`lost_reference_upload`](bugs/bug-lost-reference-upload.md) cannot |
| Fault, commit log, membership and backup tests with etcd 3.5.16 | `da09f27` | 379 passed, and 7 failed as expected |
| The whole suite on two cores, in 85 minutes | `745ea85` | 2 of 4,743 failed |
| The whole suite in five parts, each on two cores | `5d52866` | No failure |

Both failures on two cores were bugs that 32 cores had not shown: [a traceback](bugs/bug-simulation-prints-traceback.md) and
[a node that never reloaded its state](bugs/bug-shorter-log-blocks-reload.md).

## What the last tests of fixes showed

- A [silent exit](bugs/bug-node-ends-without-message.md) that we had put down to a stray signal was an abort in libuv, also in 0.3.0.
- Fixes that follow from an invariant mostly held. Those that guess did not: the [backward shift of a
  deadline](bugs/bug-corrected-step-delays-close.md) was reverted, and the rules for [later headers](bugs/bug-invalid-line-taken-for-header.md)
  had a new regression in each review.
- A fix for a dashboard's file [delayed uploads](bugs/bug-interrupted-write-loses-activity.md), and one for a false alert
  [dropped rounds from a backup](bugs/bug-expiry-during-backup.md). Both were worse than their bugs.
