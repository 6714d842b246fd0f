# A node kept a state that the majority had contradicted

- **Found by** repeated runs of `test_a_node_that_applied_an_undone_entry_skips_no_upload`, of which 3 in 9 failed on two cores.
- **Symptom:** a block-level rollback of one node had undone entries that a paused node had applied. After the pause, that node answered 404 for a receipt that the other two had acknowledged, or 503 for a minute.
- **Cause:** any call to the log could find the contradiction, and emptied the node's chain. But only the follower's loop discarded the state, and the other callers ignored the error. The next call then started the chain again at the void state's position, where no answer of a shorter history could contradict it.
- **Fix:** the log keeps the contradiction, and refuses every call until the follower has discarded the state.
- **Still open:** if a voter has not yet learned that the new entry is confirmed, its answer equals that of a voter whose entry has lost. A read on the returning node can then miss that receipt. Both histories have had a majority, which is [the limit of such a rollback](../disk-guard.md#what-it-cannot-see).
- **Considered, and not built:** the returning node could notice that this voter had earlier voted for the undone entry. It keeps that knowledge only in memory, and only if it counted the votes itself. It would then have to wait for the third node, which may be gone for good.
- **A second cause** was [a checkpoint of the undone history](bug-undone-checkpoint-is-loaded.md).
- **Test:** `test_a_contradicted_state_is_discarded_whichever_call_finds_that` in `tests/unit/control/consensus/test_record_log.py`. `tests/unit/control/log/record/test_rolled_back_vote.py` has the expected failure.
