# `--skip-damaged` restored nothing if a block of the backup was unreadable

**Found by** an independent test of the operator's tools. The same block filled with zeros restored.

**Cause.** The repair did not expect `EIO`.

**Fix.** It first copies such a file with zeros for each unreadable block.

**Test.** `test_an_unreadable_block_is_skipped_like_a_damaged_one` in `tests/unit/admin/backup/test_backups.py`.
