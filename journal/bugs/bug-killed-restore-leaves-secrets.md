# A killed restore left copies of the CA key

**Found.** An independent test of the operator's tools found it. It left a `.restore-*` directory
beside the new one, and `ca.key` with mode 0644 in the temporary directory of the system.

**Cause.** Only the process that had created them deleted them, and not after SIGTERM.

**Fix.** A restore keeps all of its temporary files in one locked directory beside the new one, and
first deletes those that no process has locked. SIGTERM interrupts it as Ctrl-C does.

**Cost.** None.

**Test.** `test_a_restore_deletes_the_files_of_a_killed_one_but_not_of_a_live_one` in
`tests/unit/admin/backup/test_backups.py`.
