# After a restore, a site waited for the blend of a lost round

**Found.** The [trial on separate machines](../separate-machines.md) found it. It waited until 120 s
after that round's scheduled close, and missed two 30 s rounds.

**Cause.** The restored cluster held the poll, although the site had no upload from which a blend
could come.

**Fix.** A node answers such a poll with 410 `blend_expired`, which tells every released client to
upload again. Detecting the restore in the SDK was rejected: it learns of it only after the poll has
ended, and other clients would still wait.

**Cost.** A client that polls with an old `after` before its first upload to a restored cluster gets
410 in place of 204. A site whose lost round is round 1 still waits.

**Test.** `test_a_poll_for_a_round_that_a_restore_has_lost_ends_at_once` in
`tests/cluster/test_operations_backup.py`.

**Open for round 1.** That poll has `after=0`, like the poll of a new site before its first upload, which must get 204.
`test_a_poll_for_round_1_ends_at_once_if_a_restore_has_lost_it` is expected to fail.

**Closed in 0.4.0.** The two polls had the same bytes, so the client now declares the difference: it adds `receipt_round=1`,
which nodes of 0.3.1 ignore. A site of 0.3.1 or earlier still waits, once in a cluster's life.
