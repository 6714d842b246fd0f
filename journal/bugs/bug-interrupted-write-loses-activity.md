# An interrupted write loses a node's dashboard counts

**Found by** a review of `data/activity`.

**Cause.** `CacheFile` truncates the file in place. After a crash during the write, or a restart with a full disk, the whole
hour is missing. `data/absent-sites` is written in the same way.

**Fix.** It writes and renames a temporary file. On a full disk, the earlier content stays and the write is retried.

**Undone.** A first version also flushed the file and its directory every 2 s. With serialized flushes of 400 ms, an
independent test of the fix then had 10 of 36 uploads accepted, against 35 of 37 before (one run each). So that file is not
flushed, and a power cut can leave it empty.

**Second fix.** Once a minute, a node flushes a copy of changed counts to `activity.backup`, and reads that if the file is
damaged. That is a thirtieth of those flushes, and a power cut loses about a minute instead of the hour.

**Test.** `tests/unit/reporting/test_cache_file.py`, and `test_a_power_failure_keeps_all_but_the_last_minute` in
`tests/unit/reporting/dashboard/test_activity.py`.
