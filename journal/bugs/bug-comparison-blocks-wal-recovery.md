# `recover` took the members' comparison for another program's write

**Found by** two independent tests, of damaged disks and of the operator's tools. From a survivor whose
disk had been full for over a minute, `recover` dropped receipts and a revocation, and blamed "another
program's write". After an idle minute it also dropped a healthy survivor's last commits.

**Cause.** Two fixes met. One made each member delete an absent key through Raft every minute. The other
ended the replay of the write-ahead log at any deletion, because a deletion makes a revision. Its tests
took less than a minute.

**Fix.** The replay skips the deletion of exactly that key, which makes no revision.

**Test.** Both replay tests in `tests/faults/test_lost_majority.py` now send that request.
