# The manifest cache kept expired rounds

**Found by** a long run, in which the state process grew by 17 to 29 kB a round through 2,145 rounds.

**Cause.** The cache evicted only above 256 MB. A small fleet needs about 10,000 rounds to reach that, whatever the
retention.

**Fix.** The first lookup in each round drops the manifests that the cluster no longer stores.

**After the fix,** three nodes on one overloaded core ran 1,500 rounds of 1 s with 6 sites and a retention of 20 rounds. Their
state processes' anonymous memory still grew by 3, 8 and 11 kB a round, in steps. `tracemalloc` then found no growth with the rounds
in up to 300 s: only the number of open TLS connections varied, by up to 3 MB, and a pool closes those after 60 s. The steps are
probably peaks of such buffers that the allocator keeps. No run was long enough to show a plateau.

**Test.** `test_expired_manifests_leave_the_memory` in `tests/unit/control/archive/test_manifests.py`.
