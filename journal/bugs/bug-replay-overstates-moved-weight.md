# `rounds replay` overstated the moved weight above 256 peers

**Found by** an independent test of fleet management.

**Cause.** It compared the first page of each explanation. A peer on only one of the two pages
counted as having no weight on the other.

**Fix.** It compares all peers. With 4,000 peers in each of 21 classes, a site then takes 155 ms
instead of 40 ms (one run each).

**Test.** `tests/unit/admin/test_replay.py`.
