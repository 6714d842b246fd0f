# A rotation revived a site that was being deleted

**Found by** an independent test of the state machine. In 34 of 60 trials, a concurrent `rotate` and
`delete` both got 200, and left the site enrolled without its exclusion.

**Cause.** Only the node checked that the site exists. The deletion raised the minimum generation to
exactly the one that the rotation had prepared, so the state machine saw no concurrent change.

**Fix and cost.** See [preconditions](../admin-preconditions.md).

**Test.** `test_two_concurrent_requests_equal_one_of_their_serial_orders[rotate]` in
`tests/unit/routes/test_concurrent_changes.py`.
