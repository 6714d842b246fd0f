# No command reported unchanged uploads that a recovery had lost

**Found by** an independent test that combined faults and commands. `recover`, `backup` and `restore` exited with 0, and `rounds verify` failed.

**Cause.** They assumed that a round's manifest lists every payload of its segment. A round that `recover` has cut short does not.

**Fix.** `ListedPayloads` returns each payload that no earlier manifest has named, whatever the reason. The download and the check of a restore both use it. It keeps 8 bytes for each payload of the last 144 rounds.

**Test.** `test_a_payload_that_only_later_rounds_name_is_copied_or_reported` in `tests/unit/admin/backup/test_backups.py`.
