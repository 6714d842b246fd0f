# The open round got 503 while a majority's disks stalled

**Found by** `test_disks_of_a_majority_fail[5-stalled]`, once. Its own `GET /v1/rounds/current` got 503 until the client's timeout.

**Cause.** The nodes had proposed `RecordOutcomes` just as the stall began, so that entry could not get its votes. The usual read of the log
waits for every proposed entry. So the test passed only if no entry was pending. Release 0.3.1 also answers 503 on all three nodes once a close is pending (one run).

**Wrong guess.** We first judged the 503 to be necessary, changed the test to use an admin route, and added the 503 to the guarantees. The
argument was that only published entries can be read without a write, and that these lack the receipts for `Protoblend-Highest-Sequence`.
But an entry without a majority's votes has taken effect nowhere, and stalled nodes still report their votes.

| Option | Verdict |
|---|---|
| Take the round from `GET /v1/admin/rounds` in the test | Reverted. Sites cannot use that route |
| Answer from the published entries, as for blends | `Protoblend-Highest-Sequence` could be too low |
| **After a failed read, read the aggregators' votes without waiting for new ones** | Chosen. It is the same linearizable read, so the answer is exact |

The first version tried that read on a cut-off node too, whose 503 then took 2 s. It now needs a successful read of the published entries, which a
node attempts every 0.5 s after a failure. Until then, the answer is 503 at once.

**What remains.** If an aggregator is silent too, its vote may have confirmed a receipt that the others cannot see as confirmed. The
histories with and without that vote give them the same messages, and need different headers. So the answer is then 503.
Below feature level 5, etcd alone has the receipts, and the answer is 503 as in 0.3.1.

**Tests.** The original one again, `test_open_round_is_served_while_an_entry_waits_for_stalled_disks` in `tests/faults/test_unwritable_disks.py`,
which always has a pending entry, and `tests/unit/control/consensus/test_record_log.py`.
