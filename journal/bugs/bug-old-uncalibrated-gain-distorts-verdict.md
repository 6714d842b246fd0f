# An uncalibrated site of 0.2.0 changed the verdict

**Found by** a review of the documented limits. One gain of -9 beside six of 0.2 turned "helps" into "no
clear effect".

**Cause.** Only the status `uncalibrated` kept a gain out. Release 0.2.0 sends no status, and later ones
replace it by `moved` or `stuck`.

**Fix.** The gain of an upload with a single class counts only with the status `ok`.

The verdict still covers only sites with labels, as its sentence says. That cannot change: two rooms
without labels can send the same uploads while blends help one and hurt the other, since only the true
counts differ.

**Test.** `test_gain_of_a_site_with_one_class_and_no_status_does_not_change_the_verdict` in
`tests/unit/reporting/report/test_changing_fleet.py`.
