# A restarted node with a failing kernel held every poll

**Found by** an independent test of the fixes to membership. Its polls ended with 503 after their whole
`wait`, although the other nodes had the blends.

**Cause.** A node asked the owner only after it had finished its own shards, which it never did.

**Fix.** A node that does not serve waits for the owner instead.

**Test.** `test_a_node_that_cannot_compute_waits_only_for_the_owner` in
`tests/unit/delivery/test_blend_source.py`.
