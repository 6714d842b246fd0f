# The dashboard's outage test accepted a bare `Error`

**Found by** an audit of changed tests.

**Cause.** The cohort table gained a column named Error, and 7a0c6d5 loosened the pattern for the whole
page.

**Fix.** The test removes the word from that heading and its legend, and applies the original pattern to
the rest of the page's text.

**Test.** `test_an_outage_names_the_missing_nodes_and_gives_the_advice_of_status` in
`tests/cluster/test_dashboard.py`.
