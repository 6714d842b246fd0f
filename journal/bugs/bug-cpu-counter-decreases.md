# `process_cpu_seconds_total` decreased

**Found by** an independent test of ordinary use. It fell from 15.68 to 7.16 when the front ends were
replaced.

**Cause.** It summed only the processes that were alive.

**Fix.** The collector adds each front end's increase to a running total. The time between a front end's
last scrape and its exit is not counted.

**Test.** `tests/unit/node/state/test_process_metrics.py`.
