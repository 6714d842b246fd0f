# An interrupted write loses a node's dashboard counts

**Found by** a review of `data/activity`.

**Cause.** `CacheFile` truncates the file in place. After a crash during the write, or a restart with a full disk, the whole
hour is missing. `data/absent-sites` is written in the same way.

**Open.** Writing a temporary file and renaming it should fix it, but was not tried.

**Test.** `tests/unit/node/state/views/test_cache_file.py`, expected to fail.
