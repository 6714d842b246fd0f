# Sites slept through the rounds after a shortened interval

- **Found by** an independent test of the clients.
- **Symptom:** an operator changed the interval from 3,600 s to 5 s, and closed the round. Twelve rounds later, 7 of 8 sites had neither uploaded nor read their new settings.
- **Cause:** a site waits up to half a round before its upload, and sent no request meanwhile.
- **Fix:** if that half is over 300 s, the site reads the open round every 30 s, or less often in a large fleet. The default interval sends no more requests, so its sites can still miss 300 s of shortened rounds. Checking there too would add five requests to each round of each site.
- **Test:** `test_site_notices_an_early_close_before_its_upload_time` in `tests/unit/site/test_site.py`.
