# Damage to the end of one write-ahead log lost acknowledged uploads

**Found by** a review of the documented limits.

**Symptom.** Nodes 1 and 2 commit an upload, and all nodes stop. The entry is zeroed in the log of node 2,
which starts with node 3. etcd cuts the entry off as a torn write, and the receipt answers 404.

**Cause.** The guard's checksum ends at the start of the last frame that it saw. That leaves out the last
second of entries, more while the node is paused, and the last entry of an idle cluster for any time.

**Fix, in part.** etcd's database records the last entry that it has applied. At a start, the guard checks
etcd's own CRC of each frame after its checksum, to find the last entry that etcd will keep. If the
database is ahead of that entry, the node rejoins instead of voting.

**Cost.** etcd may apply an entry that others have committed before it logs it, so a crash can rarely leave
the database ahead without any damage. That node then needs a majority of the others. This cannot happen
to a majority at once: the highest of those entries would be committed and absent from a majority's logs.
It happened to none of 60 members that were killed during appends. The whole check of such a disk took
0.03 to 0.81 s on a loaded machine.

**What remains.** The database is written twice a second. If the member stops before that write, and just
those entries are damaged, its files equal those of a member that crashed before it received them.

| Option | Verdict |
|---|---|
| Wait for every aggregator after a crash | Breaks P4 when a power failure leaves one node down |
| Wait if a stored payload has no receipt | The same: every crash under load leaves one |
| Write the database or the checksum more often | Shortens the window, but an acknowledgement waits for neither |
| Acknowledge only after a majority has also fsynced the entry's Raft index in another file | Would close it. Not built or measured: it adds a third majority write to each upload, and every read would have to wait for it too |

So this is not proved impossible, unlike a [rollback of the whole disk](disk-guard.md#what-it-cannot-see).

**Test.** `test_upload_survives_damage_to_the_end_of_one_write_ahead_log`. Its case `unapplied-tail` is
expected to fail.
