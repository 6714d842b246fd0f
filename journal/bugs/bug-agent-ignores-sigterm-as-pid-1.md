# The agent ignored SIGTERM as PID 1

**Found by** an independent test of ordinary use. In a PID namespace, as in a container, it still counted
10 s after the signal.

**Cause.** After saving, it raised the signal again with the default action, which the kernel discards for
PID 1. While it waited for its header, it had no handler at all.

**Fix.** The handler is installed before the input is opened, and exits with 143 if the signal did not end
the process.

**Test.** `test_agent_exits_on_sigterm_as_pid_1` in `tests/unit/site/test_interruptions.py`.
