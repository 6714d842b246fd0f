# A test read the open round while a majority's disks stalled

**Found by** `test_disks_of_a_majority_fail[5-stalled]`, once. Its own `GET /v1/rounds/current` got 503 until the client's timeout.

**Cause.** The nodes had proposed `RecordOutcomes` just as the stall began, so that entry could not get its votes. A read of the whole log
waits for such an entry. With an admin change sent right after the stall, every node answers 503. The test passed only if no entry was pending.

| Option | Verdict |
|---|---|
| Answer from the published entries, as for blends | Not built. Receipts are not published, so `Protoblend-Highest-Sequence` could be too low. Sites would also send uploads that must fail |
| **Take the round from `GET /v1/admin/rounds`** | Chosen. That route is served without writes. The test's assertions are unchanged, and pass with a pending entry |
