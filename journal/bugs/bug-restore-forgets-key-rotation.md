# A restore undid a rotation of node keys for new sites

**Found by** an independent test of the operator's tools. The restored `ca.pem` announced no cutoff time, so a new site sent its token to a replaced key.

**Cause.** The cutoff time came only from the directories' files. The commit log's key epoch was discarded.

**Fix.** The highest epoch of any state becomes the cutoff time, and stays in the new log. The epoch of an interrupted rotation counts too, which is safe because every restored node has a new key.

**Test.** `test_a_rotation_from_another_directory_stays_in_force` in `tests/unit/admin/backup/test_restored_certificates.py`.
