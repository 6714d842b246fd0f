# `recover` lacked the last commits on a survivor's disk

**Found by** the test of [an earlier fix](bug-recover-drops-open-round.md), in which each of 60 killed members lacked up to two
acknowledged entries.

**Cause.** etcd writes its commit index only with the next entry, so the last entries of its log look uncommitted.

**Fix.** Each [witness](bug-damaged-wal-tail.md) also stores the committed log index in `wal-head`. `recover` reads
up to it if the log is intact up to the recorded location, and otherwise names the damage. So it keeps every upload
that a survivor helped to acknowledge, and any majority includes such a survivor.

The file holds the revision and not the Raft index. etcd's status can pair a new leader's commit index with the
previous term, which a deposed leader's uncommitted entries would match.

**Cost.** One more flush of `wal-head` if a request arrives for an entry that an earlier flush already covered.

**Test.** `test_each_witness_of_the_last_receipt_keeps_it`.
