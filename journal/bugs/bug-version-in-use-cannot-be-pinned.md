# The algorithm version in use could not be pinned while a node was down

- **Found by** an independent test, as a lead without a script.
- **Symptom:** 422, "algorithm_version is 5; node node3 is down". On three nodes with one killed, a first pin of version 5 succeeded. It failed after a pin of version 4, although the open round still used version 5.
- **Cause:** the route assumed that a node that is down supports only the version in the settings, which is that of the next round. It also read those settings without synchronizing with the commit log.
- **Fix:** the route synchronizes first, and always accepts the version of the open round.
- **Test:** `test_the_version_in_use_can_be_pinned_while_a_node_is_down` in `tests/unit/routes/test_concurrent_changes.py`.
