# A contradicted node loaded a checkpoint of the undone history

- **Found by** repeated runs of `test_a_node_that_applied_an_undone_entry_skips_no_upload`, of which 2 in 67 still failed after [the first fix](bug-contradicted-state-is-kept.md).
- **Symptom:** after a block-level rollback of another node, the returning node reloaded its state 1,263 times in 27 s, and then answered 404 for an acknowledged receipt.
- **Cause:** the undone history had a checkpoint, at index 28, while the majority was at 18. A state from it has no earlier digests, so no answer of the shorter history can contradict it.
  1. The node's etcd member named that checkpoint, and stayed in use until its next comparison, up to a minute later. The highest checkpoint of two members wins.
  2. The node's disk had it too, and is used if etcd is slow or down.
  3. By the other nodes' logs, their states also came to list only a checkpoint above their own index. So the returning node had checkpointed its undone state, and appended the record of that to their log, before it found the contradiction. They then offered it that checkpoint.
- **Fix:** a contradiction takes the node's member out of use, and starts a comparison. The node loads the checkpoint that the other members name, never one that it finds on its disk, and deletes its later ones. A checkpoint or a seal is proposed only after a majority has confirmed the state's history, which also precedes a checkpoint's write. That costs two reads for each checkpoint, and one for each seal.
- **Not chosen:** a rejoin. It keeps the disk's checkpoints, and does not stop the third path. The member still rejoins when the comparison finds it different.
- **Still open,** within [the limit of such a rollback](../disk-guard.md#what-it-cannot-see): a pause between that confirmation and the append can still let the record through. Other nodes can use the member until a heartbeat tells them not to. A node whose two retained checkpoints are both above the majority's last index finds the contradiction only once the majority's log has reached them.
- **Tests:** `test_a_contradicted_node_loads_no_checkpoint_of_its_disk` and `test_a_checkpoint_of_an_undone_history_is_not_proposed` in `tests/unit/control/consensus/test_record_log.py`, and `test_a_node_loads_no_checkpoint_of_an_undone_history` in `tests/faults/test_hidden_rollbacks.py`.
