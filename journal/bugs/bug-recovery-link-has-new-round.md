# The link of a recovery recorded the new cluster's round

**Found by** reading the code of `recover`.

**Symptom.** A recovered cluster was discarded, and the old one ran on with a slower clock. The next
`recover` refused, as if sites had used the discarded one.

**Cause.** A link records the old cluster's progress, to recognize later activity without a clock. The
restore changed the very state object from which that was then read, so the link had the new first round.

**Fix.** The restore changes a copy.

**Test.** `test_a_cluster_that_ran_after_its_recovery_is_recognized_with_a_slow_clock`.
