# A viewer got false ranks for the labelling visits

- **Found by** an independent test of the dashboard and the report, with 120 simulated sites.
- **Symptom:** `report` numbered the ten lowest site ids 1 to 10, and omitted half of the best ten. The CSV had the same ranks, and scores and open requests of 0. The page listed 20 sites by id without saying so.
- **Cause:** the node sorts a viewer's visits by id, because their order shows how each site is labelled. The command cut and numbered that list as it does an admin's.
- **Fix:** a viewer's report names the best ten in `best_visit_site_ids`. The command and the page show them as an unordered group, and the CSV leaves the withheld columns empty. Sending only ten visits would have been simpler, but would have halved the list that a viewer's programs read. A node of 0.4.0 names none, so all 20 are then shown as the group.
- **Cost:** a viewer learns in which half of the list a site is.
- **Test:** `test_a_viewer_gets_the_best_ten_visits_as_an_unordered_group` in `tests/cluster/test_dashboard.py`.
