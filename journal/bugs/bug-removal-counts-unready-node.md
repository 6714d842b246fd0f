# The API removed an aggregator that the majority needed

**Found by** an independent test of failure handling. With one of three disks full, `DELETE
/v1/admin/nodes/NAME` removed a healthy node, and every upload then failed.

**Cause.** The route counted the nodes that answer sites, which include those that cannot store.

**Fix.** It counts the nodes that `status` shows as ready, as the command does. There is no cost.

**Test.** `test_an_aggregator_stays_while_the_majority_needs_it` in
`tests/unit/routes/test_concurrent_changes.py`.
