# A second SIGTERM or a SIGHUP lost the recent rows

**Found by** an independent test of the site. Of 200 counted rows, none could be labelled. A single
SIGTERM also dropped the counts that a slow reader had not read yet.

**Cause.** The handler restored the default action before it saved, and did not wait for the output.
SIGHUP had no handler.

**Fix.** Both signals save the site and then wait up to 5 s for the output. Further signals do not
interrupt that, so a stalled disk now needs SIGKILL. An ignored SIGHUP stays ignored. At the end of its
input the agent still waits for its reader without a limit, as `| less` requires.

**Limit.** At any timeout, a disk that has stalled for good and one that finishes a second later have shown the agent the same. An exit
loses the state on the second, so the save has no timeout. After 5 s the agent logs why it waits, and its supervisor's SIGKILL decides.

**Test.** `tests/unit/site/agent/test_signals.py`.
