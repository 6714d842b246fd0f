# A typo after row 5,000 locked 5,000 sites out

**Found by** an independent test of operations. `sites rotate --file` and `sites delete --file` changed
the first batch, exited with 1 at the unknown site, and printed no token.

**Cause.** Only the node checked enrollment, one batch at a time.

**Fix.** A command with several batches first checks all sites against the inventory, which costs one
listing of the sites with their common prefix. If a later batch still fails, the error says how many sites
have changed, and a repeat prints every token.

**Test.** `test_an_unknown_site_in_the_last_batch_changes_nothing` in
`tests/cluster/test_interrupted_site_changes.py`.
