# A pipe in another format was discarded without a message

**Found by** an independent test of the SDK and agent: 5,000 space-separated rows, or JSON Lines, gave no
output on either stream.

**Cause.** Only lines of mostly numeric CSV cells counted toward the limit of the search for a header.

**Fix.** The agent exits with an error after 20 consecutive lines in which a third of the words are
numbers, or 1,000 lines of any kind, and warns before that. One limit of 20 was rejected, because a boot
log may precede the header. It also exits if over 1,000 rows under a header are invalid and none is
valid, so that its service restarts the sensor. Bad values after a valid row never end it.

**Tests.** The three `test_pipe_*` tests in `tests/unit/site/agent/test_headers.py`.
