# The history checker reported a change in a record of mixed releases

**Found by** an independent test of upgrades. `check-history` reported `closed_round_changed` for the
histories of a 0.2.0 driver and a later one, although no round had changed.

**Cause.** It compared the digests of the saved manifests, and the older driver drops the fields that it
does not know.

**Fix.** Another driver's manifest may lack exactly those fields. Within one history, any difference
still counts.

**Test.** `test_manifest_of_a_0_2_0_driver_may_lack_only_the_later_fields`, and the rolling upgrade in
`tests/faults/test_rolling_upgrade.py`, which now runs sites of the earlier release too.
