# A dead, rescaled, moved, frozen or looping sensor kept the status `ok`

**Found by** an independent test of a site. After its antenna was disconnected, an agent gave `ok` counts for 14 hours.
After a move, it did so until the next adaptations, thousands of rows later.

**Cause.** `ok` needed only a narrow posterior. A posterior ranks the classes, so it is narrowest for a row that is far from
all of them. Only wholly equal rows counted as stuck.

**Fix.** [The signal check](../signal-check.md). A move to a similar room still passes it.

**Tests.** `test_faulty_sensor_loses_ok_although_the_site_adapts_to_it` and
`test_device_in_another_room_loses_ok_before_the_next_adaptation`. `test_move_to_a_similar_room_loses_ok` is expected to fail.
