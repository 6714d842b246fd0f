# An idle agent could miss SIGTERM

**Found by** the test suite. `test_door_counter_file_corrects_a_running_agent` once waited 600 s for an
agent that it had terminated just after a count. The agent ended when its input was closed.

**Cause.** Python runs a handler in the main thread. A signal that arrives just before that thread
blocks, or at another thread, does not wake it. That fits the hang, which was not caught again.

**Fix.** The wait for input ends every second.

**Test.** `tests/unit/site/agent/test_signals.py`.
