# `sites configure` changed half of the sites, and then refused the file

**Found by** an independent test of the operator's tools. The file had 4,000 different rows and one unknown site.

**Cause.** The sites were checked first only above 5,000, but a large message was also split by its size.

**Fix.** The requests are planned first. With more than one, the sites are checked before any change, and a later failure gives the number that have changed.

**Test.** `test_a_change_that_needs_two_requests_is_checked_first_or_reports_its_progress` in `tests/unit/admin/client/test_api.py`.
