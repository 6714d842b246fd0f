# Forked workers kept a closed site locked

**Found by** an independent test of ordinary use. A program that had started a
`multiprocessing.Pool` could not open its `Site` again.

**Cause.** A `flock` belongs to the open file description, which the workers had inherited.

**Fix.** A forked process closes its copy of the descriptor, and `close` unlocks explicitly.

**Tests.** `test_forked_worker_keeps_no_lock` in `tests/unit/site/state/test_ownership.py`.
