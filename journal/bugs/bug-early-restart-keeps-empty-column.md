# A restart before a new device's first valid row keeps an empty column for good

**Open.** Found by an independent test of the agent; 0.3.0 has it too. A device on a pipe gets a blend
while it waits for a value in an always-empty column, and is restarted. Every later start skips every
row as a warm-up, with a warning: 0 counts of 1,200.

**Cause.** The header's names are saved at the start. `_find_increasing_features` takes a blend as proof
that the columns have been checked, although it can arrive before the first row. Columns of text and
counters stay for the same reason.

**Tried and reverted.** A site with a blend and no accepted row checked its columns again, which gave
1,200 counts. An independent test of that fix found `restart_drops_blended_feature`: if a feature was
empty until the sensor exited after 10 rows, or read `starting`, the site dropped it for good. It lost
its blend and its peers, and printed `no_model` for 100 of 100 rows, where 0.3.0 counts. That is worse,
because the sensor is healthy and only a reset restores the feature.

A first start drops such a feature in every version. A fix of both needs a site without samples to
take a column back once it has numbers, which was not tried.

**Tests.** `test_restart_with_a_blend_and_no_row_still_drops_a_column`, which is expected to fail, and
`test_site_with_a_blend_keeps_a_feature_that_is_warming_up` in `tests/unit/site/agent/test_features.py`.
