# Flushes of over a second on a majority stop the commits (open)

**Found by** an independent test of the cluster's core. With each fsync delayed by 1.2 to 1.5 s on two or
three of three nodes, most runs of 75 s gave few or no receipts, and some closed no round. 0.4.0 does the
same. Blends were served, and nothing was lost. At 0.6 s, five of seven rounds closed.

**Cause.** A commit waits for several flushes in a row, and a call to etcd fails after 3 s. The node then
refuses uploads and closes until a call succeeds. Such a flush also outlasts etcd's election timeout.

**Attempts**, each in one run for each case.

| Change | 1.2 s on two nodes: closes, receipts | 1.5 s on three |
|---|---|---|
| None | 0, 0 and 5, 52 in two runs | 0, 0 and 4, 0 |
| An election timeout of 5 s | 7, 2 | 3, 60 |
| Timeouts of 10 s for etcd and the commit record | 2, 74 | 2, 30 |

Neither restores the seven closes and over 200 receipts of a healthy cluster, and longer timeouts would
delay the answer of a node that is cut off. A fix needs timeouts that follow the measured flushes, in the
election too. It was not built.

**Test.** The expected failure in `tests/unit/control/etcd/test_slow_members.py` shows the call's timeout.
