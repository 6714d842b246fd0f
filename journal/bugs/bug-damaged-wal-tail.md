# Damage to the end of one write-ahead log lost acknowledged uploads

**Found by** a review of the documented limits.

**Symptom.** Nodes 1 and 2 commit an upload, and all nodes stop. The entry is zeroed in the log of node 2,
which starts with node 3. etcd cuts the entry off as a torn write, and the receipt answers 404.

**Cause.** The guard's checksum ends at the start of the last frame that it saw. That leaves out the last
second of entries, more while the node is paused, and the last entry of an idle cluster for any time.

**First fix, in part.** etcd's database records the last entry that it has applied. At a start, the guard checks
etcd's own CRC of each frame after its checksum, to find the last entry that etcd will keep. If the
database is ahead of that entry, the node rejoins instead of voting.

**Cost.** etcd may apply an entry that others have committed before it logs it, so a crash can rarely leave
the database ahead without any damage. That node then needs a majority of the others. This cannot happen
to a majority at once: the highest of those entries would be committed and absent from a majority's logs.
It happened to none of 60 members that were killed during appends. The whole check of such a disk took
0.03 to 0.81 s on a loaded machine.

**What that left.** The database is written twice a second. If the member stops before that write, and just
those entries are damaged, its files equal those of a member that crashed before it received them.

| Option | Verdict |
|---|---|
| Wait for every aggregator after a crash | Breaks P4 when a power failure leaves one node down |
| Wait if a stored payload has no receipt | The same: every crash under load leaves one |
| Write the database or the checksum more often | Shortens the window, but an acknowledgement waits for neither |
| Any majority records the committed index | A damaged member looks like one that lags, which must vote. The two can elect a leader |
| Any majority records which members reported the entry | A member reports an entry before it logs it, so a power failure would look like damage |
| **Each of a majority records that its own member has logged the entry** | Chosen |

**Second fix.** From feature level 4 on, a node asks etcd for the committed Raft term and index before it
sends any receipt, also for a resend or a lookup. Each aggregator waits until its member's log file reaches
them, fsyncs that file, and then fsyncs the record's location in `wal-head`. The receipt waits for a majority.
A node whose intact log ends before that location rejoins. So every majority that starts includes a member
with the entry.

`wal-head` never runs ahead of the durable log, so a power failure alone causes no rejoin. It holds a file
offset, because a new leader can lower the last Raft index.

A close, a revocation and other changes wait for the same record before any node applies them. At first they waited
[for at most 2 s](bug-revocation-without-witnesses.md).

**Cost.** One status call to etcd, one round trip and two flushes for each group of receipts. A member whose
node is paused still votes, but no longer helps to acknowledge an upload. These are three alternating runs of
`benchmarks/ingest.py --cores-per-node 4 --rates 100 4000 40000 --seconds 5`, on 32 virtual cores of a busy
AMD EPYC host:

| | Before | After |
|---|---|---|
| Median latency at 100 uploads a second, in ms | 9.7, 10.5, 9.3 | 21.6, 11.3, 29.7 |
| The same at 4,000 | 116, 92, 41 | 126, 81, 193 |
| Receipts a second under overload | 7,070, 5,700, 7,171 | 6,029, 6,323, 6,173 |

Under load, five power failures of all nodes and one of a single node, as ext4 shutdowns without a flush, left
every disk intact.

**A wrong guess.** At first, seals and checkpoints waited for the record too. With 0.2 s for each fsync, the
sites then missed their rounds of 2 s.

**This does not help against a [rollback of the whole disk](../disk-guard.md#what-it-cannot-see)**, which takes
`wal-head` back too. The other witnesses are the other holders, and they are down.

**Tests.** `tests/faults/test_hidden_rollbacks.py` and `tests/unit/control/etcd/test_witness.py`. The
first paused a node to keep its checksum old. No upload is acknowledged that way now, which a new case
checks, so it puts the old checksum back instead.
