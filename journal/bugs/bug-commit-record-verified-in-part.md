# A running node missed damage to its commit record

**Found by** an independent test of storage. It damaged the device below the file system, or truncated
`commit-record.head`, on two nodes half a minute apart. Neither noticed, and the next restart needed `recover`.

**Cause.** The check read the frames through the page cache, and read no other file.

**Fix.** It evicts each file first, and covers what a start checks: the frames, the size of each earlier file,
both copies of the head, and the end file. The head and the end file are repaired in place.

**Cost.** Every 10 s, an aggregator reads its record from the device, and flushes the head once.

**Test.** `test_damage_below_the_page_cache_is_found` and the two tests after it in
`tests/unit/control/log/record/test_files.py`.
