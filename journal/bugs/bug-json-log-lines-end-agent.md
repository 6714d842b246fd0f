# Twenty JSON log lines before the header ended the agent

**Found by** an independent comparison with 0.3.0.

**Cause.** [Any JSON object with a number](bug-settings-before-header-end-agent.md) counted as a row in another format.

**Fix.** It counts only if it has the label column, with a number or no value. Other objects get a warning after
20 lines, and end the agent after 1,000.

**Test.** `test_json_log_may_precede_the_header` in `tests/unit/site/agent/test_headers.py`.
