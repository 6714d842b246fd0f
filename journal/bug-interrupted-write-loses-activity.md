# An interrupted write loses a node's dashboard counts

**Found by** a review of `data/activity`.

**Cause.** `CacheFile` truncates the file in place. After a crash during the write, or a restart with a full disk, the whole
hour is missing. `data/absent-sites` is written in the same way.

**Fix.** It writes, syncs and renames a temporary file. On a full disk, the earlier content stays and the write is retried.

**Cost.** Two fsyncs every 2 s while the counts change, in a thread of their own.

**Test.** `tests/unit/node/state/views/test_cache_file.py`.
