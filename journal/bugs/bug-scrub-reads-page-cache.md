# The scrub read the page cache

**Found by** an independent test of storage. A byte was flipped in the image of a loop device, and three
days of scrubs did not find it.

**Cause.** The scrub used buffered reads, and each scrub cached the whole file for the next.

**Fix.** It evicts the whole file first. Evicting a range is not enough, because Linux keeps large pages
that extend beyond it.

**Test.** `test_a_record_that_only_the_page_cache_holds_does_not_count` in
`tests/unit/storage/test_segments.py`.
