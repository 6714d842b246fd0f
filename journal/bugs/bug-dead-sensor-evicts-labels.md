# A dead sensor's labelled rows evicted every real sample

**Found by** an independent test of the recent fixes to the site. After 3 hours of labelled zeros, 0
of 600 samples remained, and the error rose from 0.00 to 0.81. Version 0.3.0 kept the samples, but
its error was 0.75.

**Cause.** [Equal coarse rows at different times](bug-equal-rows-lose-labels.md) had become
different samples, without a limit. Nothing checked labelled rows for sensor faults.

**Fix.** A run of equal rows gives only a few samples, and flat samples far from every class are not
used ([the rules](../sample-identity.md)). All 600 remain, and the error is 0.00.

**Tests.** `tests/unit/site/samples/test_sample_identity.py`.
