# An uptime ended the agent, or made every row invalid

**Found by** an independent comparison with 0.3.0. After 13 hours, `milliseconds * 0.001` was refused as a
day number. The cells `0,01/01/1970` of `timestamp,date` were invalid.

**Cause.** The rounding error of 46801.007000000005 counted as ten decimals of a round time of day. The
date had to be valid although the number did not need it.

**Fix.** Values are rounded to nine decimals first. A later date column that has had no valid value is
ignored beside an uptime.

**Limit.** In those three hours, an uptime in exact steps of 1/30 s has the digits of day numbers that are
48 minutes apart. It is refused until `--time-format seconds` is given.

**Tests.** `test_rounding_errors_of_an_uptime_are_no_decimals` and
`test_later_date_in_an_unknown_format_does_not_invalidate_an_uptime` in `tests/unit/site/agent/test_times.py`.
