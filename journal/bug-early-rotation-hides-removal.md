# A rotation during a stalled removal counts as that removal's rotation

**Found by** an independent test of removals. `nodes remove node3` stalled and was interrupted, `secrets rotate nodes` gave
node3 new keys, and then the removal finished. The repeated command failed before its rotation. `status --check` passed,
while etcd accepted node3's key.

**Cause.** The status orders rotations against the audit entry of the removal's request. Its completion has no entry.

**Open.** No fix was tried: the state would have to record the completion. Another rotation withdraws the key.

**Test.** `tests/unit/node/state/views/test_removal_status.py`, expected to fail.
