# A repeated `sites configure --percent` changed too many sites

- **Found by** an independent test of the operator's tools, as a lead, and confirmed by a review.
- **Symptom:** `--room-type bus --percent 50 --tag room_type=coach` on 24,000 buses was killed after its first batch, and repeated as documented. 14,500 sites became coaches instead of 12,000.
- **Cause:** the changed sites no longer matched the selector, so the repetition took half of the rest.
- **Fix:** such a command saves the highest rank of its share in the cluster directory until it has succeeded. A repetition selects the matching sites up to that rank.
- **Not chosen:** a refusal of these commands, which 0.4.0 accepts. A saved list of identifiers would also change sites that no longer match, and fail on deleted ones.
- **Limit:** a read-only cluster directory cannot hold the file. The command then warns.
- **Test:** `test_a_repeated_command_that_changes_its_selector_finishes_its_share` in `tests/cluster/test_site_settings.py`.
