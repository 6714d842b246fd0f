# Piped day numbers 15 minutes or more apart were read as seconds

**Found** during [earlier work on the input](../agent-input.md).

**Cause.** On a pipe, only a first step below 0.01 told day numbers from an uptime.

**Fix.** The decimals are evidence too: those of 46395.0104167 are exactly 00:15. The agent multiplies the
probabilities that an uptime has such decimals, and refuses the input below one in a million, which takes
2 to 6 rows with five or more decimals. A first version let no value count against day numbers, and so
refused a long random uptime; now one value that is no round time settles it.

**Limit.** Day numbers with few decimals, such as 46395 and 46396, have the bytes of an uptime, so no
reader can tell them apart. They stay seconds unless `--time-format excel` is given.

**Tests.** `test_piped_day_numbers_with_long_steps_are_refused` and
`test_piped_uptimes_are_no_day_numbers` in `tests/unit/site/agent/test_times.py`.
