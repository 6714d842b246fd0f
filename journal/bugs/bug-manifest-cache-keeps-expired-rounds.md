# The manifest cache kept expired rounds

**Found by** a long run, in which the state process grew by 17 to 29 kB a round through 2,145 rounds.

**Cause.** The cache evicted only above 256 MB. A small fleet needs about 10,000 rounds to reach that, whatever the
retention.

**Fix.** The first lookup in each round drops the manifests that the cluster no longer stores. The long run was not
repeated, so other growth may remain.

**Test.** `test_expired_manifests_leave_the_memory` in `tests/unit/control/archive/test_manifests.py`.
