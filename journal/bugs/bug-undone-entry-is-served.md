# A node served an undone entry to nodes that could not read etcd

**Found by** an independent review of the fix for [a reused log index](bug-unwitnessed-entry-reuses-index.md).
Reproduced in a unit test only.

**Symptom.** A read-only node received the undone entry instead of the close that was published at its index.

**Cause.** A node that had noticed the loss kept the entry in `RecentEntries` until it had rebuilt its state, and
served it with the new term, which the reader trusts.

**Fix.** `get_published_log` returns no page that starts at or below `suspect_index`.

**Test.** `test_a_node_does_not_serve_an_entry_that_etcd_has_undone`.
