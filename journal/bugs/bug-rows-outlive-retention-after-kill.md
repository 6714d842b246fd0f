# Rows from before a kill stayed for another 7 days

**Found by** an independent test of sites, which restarted an agent 30 days later.

**Cause.** An hour's retention started when a scan first found it, and the killed process had not saved that.

**Fix.** A running site saves the time of each hourly scan. An earlier process's unknown rows arrived at most an hour
after it. The file's modification time was rejected, because erasing a row or copying the directory changes it.

**Test.** `test_rows_of_a_killed_site_expire_from_their_arrival` in `tests/unit/site/state/test_row_history.py`.
