# Open: a new device can have no peers in a cohort of 0.2.0 sites

**Found by** a review of [space definitions](../space-definitions.md). If the first site of a space has
other feature names, a new device gets a space of its own, and has no peers until its cohort is
upgraded.

**Cause.** Version 0.2.0 sends no names. A cohort with the device's features and one with the first
site's send the same bytes, so no rule can join the one and avoid the other.

**Attempt.** The device started in the cohort's space, and stayed if its blend was near its own
mean. It then got peers, but so did the device with other features in
`tests/compatibility/test_released_peers.py`, which counted with their blend. That was undone: no
count is better than a wrong one.

**Test.** `tests/compatibility/test_released_cohort.py` is expected to fail.
