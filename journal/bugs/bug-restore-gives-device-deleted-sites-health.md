# After a restore, a replacement device had the deleted one's health

**Found by** an independent review of the state machine and of restores. A site was deleted after
the backup, and another device joined with its id. The restored cluster showed the old device's
tags, labels and latest round for the new one.

**Cause.** A restore takes the sites from the newest registry, but their latest rounds from the
backup. It dropped those only for ids that are no longer enrolled.

**Fix.** It also drops them for each site that the newest audit log has deleted since the backup. A
token's generation cannot tell a deletion from a rotation, and a saved registry has no latest
rounds. A deletion that has left the audit log is not seen.

**Test.** `test_a_later_device_inherits_no_round_of_a_site_that_was_deleted_after_the_backup` in
`tests/unit/admin/backup/test_state_rules.py`.
