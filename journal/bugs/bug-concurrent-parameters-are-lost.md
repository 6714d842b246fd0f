# Concurrent `settings set --parameter` commands undid each other

**Found by** an independent test of ordinary use. In 9 of 24 trials, three commands exited with 0 and one
parameter kept its earlier value.

**Cause.** The command read all parameters, and sent the whole map back unconditionally.

**Fix.** It reads the [revision](../admin-preconditions.md) before the settings, and starts again after a
conflict. Merging the map on the node was rejected, because `PATCH` has always replaced it.

**Test.** `test_concurrent_commands_each_set_their_parameter` in
`tests/cluster/test_interrupted_site_changes.py`.
