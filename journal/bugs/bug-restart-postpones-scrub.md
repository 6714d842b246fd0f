# Each restart postponed the scrub

**Found by** an independent test of storage. With a restart every 6 hours, 31 of 40 damaged segments
were found after 30 hours.

**Cause.** The times of the scrubs were kept in memory, and each start drew new delays of up to a day.

**Fix.** The modification time of a segment's index records its last scan, and the next one is due 23
hours later.

**Test.** `test_restarts_do_not_postpone_the_scrub` in `tests/unit/control/archive/test_repair.py`.
