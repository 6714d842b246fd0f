# An interrupted `sites delete --file` could not be repeated

**Found by** an independent test of backups. The repeat stopped at the first deleted site, and 25,000
sites kept their tokens.

**Cause.** A deletion refused every unknown site.

**Fix.** The command accepts an unknown site if the audit log has its deletion, and still refuses a typo
before any change. Ignoring all unknown sites would hide typos. The state no longer knows a deleted site's
last round, so the repeat forecasts expiry from the open round.

**Cost.** One listing of the sites, and one of the audit log if any is unknown. Deleting a deleted site now
exits with 0. The HTTP route refuses unknown sites as before, unless it gets `allow_unknown=true`.

**Test.** `test_a_repeated_deletion_deletes_every_site_and_forecasts_their_expiry` in
`tests/cluster/test_interrupted_site_changes.py` interrupts the command after each of its requests.
