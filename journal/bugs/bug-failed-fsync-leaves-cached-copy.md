# After a failed fsync and a restart, a node never stored the record

**Found by** an independent test of storage. A thinly provisioned disk failed one fsync. After a restart
of the process, the node repaired nothing, and its device lacked the record.

**Cause.** Linux marks the pages of a failed write clean. The next scan found the record in the page
cache, and its own fsync succeeded.

**Fix.** A scan evicts the file from the page cache first.

**Test.** `test_a_record_that_only_the_page_cache_holds_does_not_count` in
`tests/unit/storage/test_segments.py`.
