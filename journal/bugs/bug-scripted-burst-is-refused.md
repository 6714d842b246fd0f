# A pause of the test process failed the tests of manifests

**Found by** a run of the unit tests on busy cores. The set-up of `tests/unit/control/archive/test_payload_writer.py` got `QueueFull` for an upload.

**Cause.** The test was wrong. It sends 200 unchanged uploads at once, which are twelve minimal write windows, and never retries. After any pause of 0.4 s, the
batcher rightly refuses the end of such a queue.

**Fix.** `ScriptedIngest` has no limit on its queue. `test_overload.py` and `test_batcher.py` test the refusals on a simulated clock.

**Test.** With a SIGSTOP of 0.6 s about once a second, 2 of the file's 11 tests failed before, and none after.
