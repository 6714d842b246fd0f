# `site backup` said that a state of 0.1.0 was none

**Found by** an independent test of combined features.

**Cause.** It read only the log, not the files of that release.

**Fix.** It shares the code with which a site reads those files.

**Test.** `test_backup_has_every_sample_and_changes_no_file` in `tests/compatibility/test_released_site_state.py`.
