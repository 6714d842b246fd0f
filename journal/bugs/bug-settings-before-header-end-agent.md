# Twenty lines of settings before the header ended the agent

**Found by** an independent comparison with 0.3.0, with 48 lines such as `subcarrier 3: gain 1.03`.

**Cause.** A line counted as a row in another format if a third of its words were numbers.

**Fix.** Only a JSON object or a line without names counts. A file may have 1,000 of those.

**Cost.** A pipe of `name=value` rows gets a warning after 20 lines, and ends the agent after 1,000.

**Test.** `test_settings_may_precede_the_header` in `tests/unit/site/agent/test_headers.py`.
