# A rotation left the certificates of a rehearsal valid

- **Found by** a review of the costs of [key epochs](../key-epochs.md).
- **Symptom:** after `restore --nodes` and `secrets rotate nodes` of the real cluster, sites still accepted the rehearsal's keys.
- **Cause:** a restore takes its epoch from the clock, and a rotation adds one second to the real cluster's older epoch.
- **Fix:** a rehearsal records its start time in the named directory's `certificates.issued`, which the next rotation follows. It does not after a restore to other hosts, because that rotation would then refuse the cluster to which the sites may be moving.
- **Test:** `test_a_rotation_refuses_a_rehearsals_certificates_unless_the_cluster_moves` in `tests/unit/admin/backup/test_restored_certificates.py`.
