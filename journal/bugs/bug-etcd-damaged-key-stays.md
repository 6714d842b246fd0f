# A damaged key stayed in an etcd member for good

**Found by** an independent test of the cluster's core. After damage to a key in one member's database,
the member kept running and was never replaced.

**Cause.** A member was replaced only if it exited, and etcd does not notice such damage.

**Fix.** The comparison of [bug-etcd-revision-shift](bug-etcd-revision-shift.md) covers every key and
value.

**Test.** The case `checkpoint-key` of `test_a_member_that_differs_is_never_used_and_is_replaced` in
`tests/faults/test_damaged_members.py`.
