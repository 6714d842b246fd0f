# The agent took a pause of a non-blocking input for its end

**Found by** an independent test of ordinary use. On a socket with a timeout, the agent learned 15 of 60
rows and exited with 0.

**Cause.** On `EAGAIN`, Python's `readline` returns what it has, which may be half a line or nothing.

**Fix.** `open_csv` waits with `select` below the buffer, which also covers `site label -`. Clearing
`O_NONBLOCK` was rejected, because the launcher shares that flag.

**Test.** `test_pause_of_a_nonblocking_input_is_not_its_end` in `tests/unit/site/agent/test_headers.py`.
