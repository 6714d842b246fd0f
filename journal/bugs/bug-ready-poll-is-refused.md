# A poll was refused although its blend was ready

**Found by** the load driver, with 400,000 sites of 0.4.0 and a paused node.

**How it showed.** The last blend took 79 s, against 43 s on nodes of 0.4.0. Polls got 503 "not ready yet" after 30 s, and their sites connected to other nodes.

**Cause.** A front end sent only 64 blends between two reads of requests, so ready blends waited for 9 s. A poll's timeout for the computation kept running during that wait.

**Fix.** A poll's timer stops when its blend is queued for sending, and a front end sends half of its ready blends at a time. [The design](../listener-steps.md#what-failed) has the trial.

**Test.** `test_a_blend_that_only_waits_to_be_sent_is_not_refused` in `tests/unit/delivery/test_long_poll.py`.
