# After a restore, `sites list` and `explain` had no latest round

**Found by** an independent test of restores. Every site looked as if it had never uploaded.

**Cause.** A restore cleared `latest_rounds`, because that table also selects the blend that a site is served.

**Fix.** A restore negates the entries of the sites that it keeps. `LatestRounds.get` ignores a negative entry, so
delivery and the state machine see what they saw before, and only the inventory reads them. A restored state has
feature level 4, so no earlier release loads one. A second table would have stayed in every checkpoint after the sites
returned. A [scan of the receipts](bug-restore-empties-site-lists.md) would have delayed the list, and missed expired rounds.

**Limit.** An ID that was deleted and enrolled again between the backup and the restore shows its round from the
backup, whose receipts the restored cluster holds too.

**Tests.** `tests/cluster/test_restored_inventory.py` and `tests/unit/control/state/test_restored_latest_rounds.py`.
