# Open: rotating any token stops a site whose peers are offline

**Found by** a review of [withdrawals](../withdrawals.md). A site without labels drops its retained
blend after any site's withdrawal, and has no count until a peer uploads again.

**Cause.** The site gets the same empty blend with the same new digest, whether its peers are
offline or withdrawn. No change to the site alone can tell these apart.

**Attempt.** An empty blend kept the retained one. That fixed this case, but nine tests of the model
failed, because sites went on counting with withdrawn peers or old tags. It was undone.

**A protocol change would leave wrong blends in use.** Each blend could carry a filter of its peers, and
each round its withdrawn sites, in fields that 0.3.0 ignores. But a blend also depends on sites that are
not its peers, through the fleet scale. Eight faulty sites beside six hotel rooms gave a bus without
labels or tags a blend of only hotel rooms, in 20 of 20 seeds, with a mean absolute error of 1.58. Without
them it got no blend; one or three had no such effect. The filter would keep that blend for 11 days after
their withdrawal, so it was not built. Without a secret key, it would also name the peers.

Voiding only the withdrawn site's spaces would be complete, but helps no site of those spaces.

**Test.** `test_rotation_of_an_unrelated_token_does_not_stop_a_site_whose_peers_are_offline` in
`tests/unit/site/test_foreign_blends.py` is expected to fail.
`test_withdrawal_voids_a_blend_that_the_site_spoiled_without_being_a_peer` has the case above.

A restore that finds a later withdrawal has the same effect, so
`test_restore_after_an_unrelated_revocation_does_not_stop_a_site_whose_peers_are_offline` is expected to fail too.
