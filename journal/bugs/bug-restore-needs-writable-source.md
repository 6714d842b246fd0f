# A restore from a read-only directory failed at its last step

**Found.** An independent test of backups found it. The new directory was written but not started,
and a repeat refused it as not empty.

**Cause.** The link in the old directory was written last, and its error was not handled.

**Fix.** The link is written first, as a pending one, and completed once the new directory is in
place. If it cannot be written, the restore goes on and prints that later restores must name the new
directory. A refusal was rejected, because a failing disk is often read-only.

**Cost.** Without the link, a later restore that names the old directory cannot see the new one.

**Test.** `test_a_read_only_source_is_restored_with_a_note` in
`tests/unit/admin/backup/test_later_registry.py`.
