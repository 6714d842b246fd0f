# A test of `recover` got an unplanned checkpoint

**Found by** a run of CI, in `test_a_killed_node_of_an_earlier_release_keeps_its_last_receipt[0.3.1]`.
Only its last assertion failed, which checks that the receipts came from etcd's files and no checkpoint.

**Cause.** The test pauses one of two running nodes to copy its directory. On a busy disk that took 2.3 s,
long enough for an election, and a new leader of 0.3.1 writes a checkpoint. The product was right.

**Fix.** The test deletes the checkpoints that were written after its receipts. Its assertions are
unchanged. With two added pauses of 2.5 s, the old test failed five of five runs, and the new one none.
