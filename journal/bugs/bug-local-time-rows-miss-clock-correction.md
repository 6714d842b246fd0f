# Rows in local time got wrong labels after the clock was set back

**Found by** an independent test of the recent fixes to the site. 7 of 15 samples were rows from
before the correction.

**Cause.** Only a row within 60 s of the device's Unix time was live, and only live rows mark a time
as passed twice.

**Fix.** A row is also live at a time zone's offset, if the stream starts there or stays there for a
minute. A replayed recording passes each offset much faster.

**Tests.** `test_time_that_the_clock_passes_twice_gives_no_sample` in
`tests/unit/site/state/test_label_import.py`.
