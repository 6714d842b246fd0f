# The dashboard misstated or hid several figures

**Found by** an independent test of the dashboard in a browser, with 120 simulated sites. The tests are in `tests/cluster/test_dashboard.py`, except the last, which is in `tests/unit/reporting/report/test_builder.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A viewer saw 26.4% "of blend weight" where an admin saw 22.4% | The node rescales a viewer's rows without the small cohorts, and did not say so | `is_rescaled` selects the caption and the cells' titles | `test_only_a_viewer_s_heat_map_is_described_as_rescaled` |
| A long-silent site was `ok`, also in `sites list --health` | The status is that of the last upload | `silent (was ok)` if the site missed the newest closed round | `test_site_health_shows_silence_and_its_filter` |
| The pending filter did not look pressed, and no match read as an empty fleet | The style applied only to tabs, and the table had one placeholder | Every pressed button has the style, and the placeholder names the filter | The same |
| A gain of -0.001 was "-0.00", also in `sites list --health` | Rounding keeps the sign | A zero has no sign | The same |
| At 390 px, a button covered the footer, and open requests had no label | The pager could not wrap, and the table's headings are hidden | The footer has its own line, and the number its own label | `test_the_health_footer_and_open_requests_are_readable_on_a_phone` |
| Sorting kept the scroll position | Updates in place keep it | A new order scrolls to the top | `test_sorting_scrolls_to_the_first_cohort_and_a_refresh_does_not` |
| Advice showed backticks | Messages are written for a terminal | The advice has none, and a node's other messages show commands as code | `test_a_command_in_a_node_s_message_is_shown_as_code` |
| A cohort of 0 sites was "100% unreliable" | Shares came from the last period in which it had a site | A cohort without an uploading site has no shares | `test_a_cohort_that_its_sites_have_left_has_no_shares` |
