# A full disk under the output file ended the agent

**Found by** an independent test of the clients. The agent exited at its first failed write, and learned no
later label.

**Cause.** Only errors of the state directory were handled.

**Fix.** [The output thread](bug-stalled-output.md) keeps the unwritten bytes and retries every second, so a
line that was cut is completed. Lines that remain unwritten make the exit status 1. A closed pipe still
ends the agent, so that its service restarts the reader.

**Tests.** `test_full_disk_of_the_counts_costs_no_label` in `tests/unit/site/agent/test_agent.py`, and
`test_write_continues_within_a_line_once_the_disk_has_space` in `test_output_writer.py` beside it.
