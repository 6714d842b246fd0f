# One unreadable segment made `recover` fail

**Found by** an independent test of disks. With one damaged inode on a survivor, the command ended with
"Bad message", even if a second survivor was intact.

**Cause.** The merge of the survivors' segments passed on every `OSError`. The search for a checkpoint
did so for EIO.

**Fix.** After EIO, EBADMSG or EUCLEAN, `recover` copies the file's readable blocks, keeps the intact
records of that copy, and names the file. An unreadable checkpoint counts as damaged. Other errors, such
as a missing permission, still end the command, because the operator can correct them without a loss.

**Test.** `tests/unit/admin/backup/test_failed_disks.py`.
