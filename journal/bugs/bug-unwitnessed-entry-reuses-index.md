# A node skipped acknowledged uploads after etcd had lost an entry

**Found by** an independent test of the cluster's core.

**Symptom.** Node 3 is down. Just after a maintenance entry, node 1 is paused, and node 2 is killed and loses that
entry to damage. Nodes 2 and 3 then acknowledge uploads. When node 1 resumed, it answered 404 for some of them, served
blends of the partial round, and could seal it, which lost them for good.

**Cause.** Nodes apply receipts and maintenance before they are [witnessed](bug-damaged-wal-tail.md). etcd gave the lost
revision to a new entry, which node 1 took for one that it had applied.

| Option | Verdict |
|---|---|
| Apply nothing before it is witnessed | One more round trip for most reads. An entry could still be replaced between its read and its witnesses |
| Read the last entry again with every call | It is often overwritten, and a read of history takes another round trip |
| **Do that once in each Raft term** | Chosen. Only a new leader can undo a commit |

**Fix.** Before a node uses any revision or witness of a later term, it reads its newest item again. If that has changed
or is compacted, it answers 503 until it has [rebuilt its state](bug-undone-entry-stops-every-node.md). Answers of
members in an earlier term are refused. While etcd cannot be read, the node compares its newest entry with the other
nodes' instead. A checkpoint is stored only once its entries are witnessed.

A later review noticed that all filler revisions were equal, so a new one could pass for an undone one. Their values
are now random (`test_no_filler_equals_the_undone_filler_that_it_replaces`).

Its etcd member may have to [rejoin](bug-diverged-member-never-rejoins.md).

**What remains.** Damage can also [erase a vote](bug-damage-erases-last-vote.md) of the second before a crash.
Two leaders can then share a term, and
nothing is verified. Those files equal the ones of a member that never voted, which must start. A first version of the
test could erase a vote, and 3 of its 10 runs lacked the receipt on one node.

**Cost.** One or two reads on each node after an election.

**Tests.** `test_a_node_that_applied_an_undone_entry_skips_no_upload`,
`test_only_a_log_that_a_later_term_has_kept_is_continued` and
`test_a_member_without_a_leader_differs_only_if_its_last_commit_was_undone`.
