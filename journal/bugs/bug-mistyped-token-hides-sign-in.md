# Without a quorum, a mistyped token hid the sign-in form

**Found by** an independent test of the dashboard. The same test found a link to a removed worker in the
outage banner, and failed lookups of `.` and `..`.

**Cause.** A node without a quorum answers an unknown token with 503, and the form was hidden as soon as
a token was saved. The links came from every address that the node had ever known. A browser removes dot
segments from a URL's path.

**Fix.** The form stays until a node accepts the token. Removed nodes get no link. The page answers the
two IDs itself with "not enrolled". The finding also said that they can be enrolled, which is wrong: the
API answers 422, as the pattern has required since 0.1.0.

**Test.** `test_a_mistyped_token_can_be_corrected_without_a_quorum` and
`test_an_explanation_shows_peers_or_the_reason_for_none` in `tests/cluster/test_dashboard.py`, and
`tests/unit/reporting/dashboard/test_activity.py`.
