# A clock over 7 days fast could rotate the keys of nodes of 0.3.0

This entry describes release 0.3.1. [oldest-supported-release.md](../oldest-supported-release.md) supersedes its open cases and tests.

**Found by** a reading of the check that refuses such a clock, and reproduced with a real node of 0.3.0. The rotation began to
install certificates that were not valid yet.

**Cause.** The check compares the clock with `unix_time` in the nodes' status, which 0.3.0 lacks.

**Fix.** The `Date` header of that node's response takes its place. It is rounded down to a second, which matters little against 7 days.

**Cost.** None.

**Test.** `test_a_fast_clock_rotates_no_key_of_a_released_node` in `tests/compatibility/test_released_fast_clock.py`.
