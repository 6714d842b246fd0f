# On slow links, the comparison of etcd members kept a cluster down

**Found by** an independent test of the fixes to membership. After 20,000 sites were enrolled and all
nodes restarted on links of 6 Mbit/s, none was ready 120 s later.

**Cause.** [The comparison](bug-etcd-revision-shift.md) fetched every value from the other members. Each
attempt timed out, and without a verified member nothing overwrote the large values.

**Fix.** Members compare only keys and revisions. A node verifies its own member's values by their
checksums, and fetches only one that fails.

**Test.** `tests/unit/control/etcd/test_comparison.py`.
