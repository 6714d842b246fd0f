# Open: rotating any token stops a site whose peers are offline

**Found by** a review of [withdrawals](withdrawals.md). A site without labels drops its retained
blend after any site's withdrawal, and has no count until a peer uploads again.

**Cause.** The site gets the same empty blend with the same new digest, whether its peers are
offline or withdrawn. No change to the site alone can tell these apart.

**Attempt.** An empty blend kept the retained one. That fixed this case, but nine tests of the model
failed, because sites went on counting with withdrawn peers or old tags. It was undone.

A fix needs each blend to identify its peers, and each round its withdrawn sites. That would tell a
site who its peers are, and was not built.

**Test.** `test_rotation_of_an_unrelated_token_does_not_stop_a_site_whose_peers_are_offline` in
`tests/unit/site/test_foreign_blends.py` is expected to fail.
