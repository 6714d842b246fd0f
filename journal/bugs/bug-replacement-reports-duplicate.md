# A device that replaced a deleted one reported `duplicate`

- **Found by** a review of [what a device inherits](bug-later-device-inherits-from-deleted-site.md).
- **Symptom:** if the old device had uploaded in the same round, the site's health said that two devices use its id, and the report left out its gain.
- **Cause:** a device took every sequence that it had not used itself for a second device's.
- **Fix:** a join succeeds only for an id that no other device holds. So between its join and its first receipt, a device skips taken sequences without a report.
- **Still open** for a device with a token from an admin. It gets the same answers as a second device that shares a token. Reporting nothing before the first receipt would fix it, but would report a real duplicate a round later, and a short-lived one never. An exact fix needs the token's generation in each receipt, which is a new format.
- **Test:** `test_a_device_that_replaces_one_in_the_round_of_its_upload_is_no_duplicate` and the test after it in `tests/cluster/test_managed_sites.py`.
