# After a fallback to checkpoint 0, retention deleted it

**Found by** an independent test of damaged files.

**Symptom.** The only later checkpoint was damaged. The node started from checkpoint 0 and deleted it,
so a crash before the next checkpoint lost the whole state.

**Cause.** A checkpoint cannot list its own digest. The normal load added it, but the fallback did not,
and no log entry records checkpoint 0.

**Fix.** The fallback adds the digest if the table is empty. Adding it always was rejected: the
fallback may load a checkpoint that was stored but never recorded, and the node's state would then
differ from the others'.

Reading the code showed one more fault. Nodes that found a cluster at the same time store different
states at index 0, and the fallback took any of them. It now uses index 0 only if there is one.

**Cost.** If the first checkpoint after such a start is damaged on every disk and all nodes restart,
they wait instead of guessing, and the cluster needs `protoblend recover`.

**Tests.** `tests/unit/control/archive/test_checkpoint_fallback.py`. It replaces a test with mocks.
