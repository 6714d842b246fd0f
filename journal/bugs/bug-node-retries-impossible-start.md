# A node restarted a child forever that could never start

**Found by** an independent test of platforms. On a Python without `os.memfd_create`, every front end ended with the same
traceback. The node kept running, and `cluster up` waited for its whole timeout.

**Cause.** The state process knew only that a child had ended, and not why.

**Fix.** A launcher runs each child's module, so it also sees a failed import, and passes the exception to the parent. The node
exits with 1 and that cause if no child of the kind has ever answered, and two in a row fail. It still waits after a signal, an
`OSError`, a `MemoryError` or an unusable key file, which can all pass. It also waits once such a child has run: an import then
fails because packages are being installed, and the node is still a voter.

The exit status alone was rejected as the signal, because Python exits with 1 for a full disk and for a missing library alike.

**Test.** `tests/cluster/test_failed_start.py`.
