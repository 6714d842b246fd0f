# A node whose etcd member has stopped refuses sites

**Fixed in 0.4.0** by [the commit record](../commit-record.md). The text below describes 0.3.1. The test is now
`test_a_node_whose_member_cannot_write_still_serves_blends`.

**Found by** an independent test of the cluster's core, in 0.3.0 too. With `EIO` on one disk of three, that node
answered every blend request with 503 from 2 s on. A frozen disk did the same after about 17 s. The other nodes
answered throughout, so P1 to P4 hold, but the manual says that such a node still serves sites.

**Cause.** The supervisor has one `waiting_reason` for a stopped member and for an untrusted disk. Sites are served
despite it only while the log is read-only, where a majority confirms the node's state.

**Open.** No fix was tried. It must tell a stopped member from one whose data is in doubt, and a mistake there
could serve a stale blend.

**Test.** `test_a_node_whose_member_cannot_write_still_serves_blends`, which is expected to fail.
