# A restore lost the health of sites whose uploads had expired

- **Found by** a review of the report after a restart.
- **Symptom:** after `restore` or `recover`, such a site had no gain, mode or reported tags, and the report estimated no other site's gain from it.
- **Cause:** only `data/absent-sites` describes those sites. A backup did not hold it, and `recover` did not copy it.
- **Fix:** a backup has the merged files of the live nodes as a member, and `recover` takes that of the disk with the newest checkpoint. Each restored aggregator gets it. A summary counts only if its round is the site's latest, so a later device with the same id inherits nothing. If no compute process answers, the backup is written without it, and the command exits with 1.
- **The first fix took only the newest file.** A review emptied a node while the other compute processes restarted. That node's file then lacked every site, was the newest, and went into the backup. The node also never asked again, as in 0.4.0; now it does with its next table if a live node did not answer. `recover` prefers the largest file among equal checkpoints. See `test_a_backup_has_the_summaries_that_the_newest_file_lacks` and the test after it.
- **Not chosen:** the summaries in the state, which would add them to every checkpoint.
- **Test:** `test_a_restore_keeps_the_health_of_a_site_whose_upload_has_expired` in `tests/cluster/test_managed_sites.py`.
