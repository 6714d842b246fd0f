# A second SIGTERM or a SIGHUP lost the recent rows

**Found by** an independent test of the site. Of 200 counted rows, none could be labelled. A single
SIGTERM also dropped the counts that a slow reader had not read yet.

**Cause.** The handler restored the default action before it saved, and did not wait for the output.
SIGHUP had no handler.

**Fix.** Both signals save the site and then wait up to 5 s for the output. Further signals do not
interrupt that. An ignored SIGHUP stays ignored. At the end of its
input the agent still waits for its reader without a limit, as `| less` requires.

**Limit.** At any timeout, a disk that has stalled for good and one that finishes a second later have shown the agent the same. An exit
loses the state on the second, so the save at first had no timeout, and a stalled disk needed SIGKILL. Now the agent logs after 5 s why it waits, and gives up after 20 s.
That loses only recent rows, because the labels before each printed count are on disk already.

**Test.** `tests/unit/site/agent/test_signals.py`.
