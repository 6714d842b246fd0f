# A stalled reader of the counts stopped the learning

**Found by** an independent test of the clients. Once the output pipe was full, the agent read no more
rows, so later labels were not learned.

**Cause.** The thread that processes rows also printed the counts.

**Fix.** Another thread writes them from a buffer of 2 MiB. If that is full and does not shrink for 5 s, an
agent on a pipe drops further counts, says so and finally exits with 1: labels cannot be replaced. With a
file as its input it waits, because nothing is lost by that.

A stalled reader of standard error blocked the agent too. After 5 s, messages are dropped until it reads.

**Tests.** `test_stalled_reader_of_the_counts_costs_no_label` in `tests/unit/site/agent/test_agent.py`, and
`test_output_writer.py` beside it.
