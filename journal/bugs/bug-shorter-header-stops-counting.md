# A later header with fewer columns or another delimiter stopped counting

**Found by** an independent test of the SDK and agent. An updated sensor restarted without its unused
`note` column, or with semicolons, and all 131 later lines were skipped.

**Cause.** A later header had to be as wide as the current one, and was split at its delimiter.

**Fix.** Each header has its own delimiter and width, which [its rows confirm](bug-torn-line-stops-counting.md).
It may also lack a column of `--ignore-column`, and a renamed time column gets its own unit.

**Tests.** `test_restart_at_any_character_of_a_row_costs_only_that_row` and
`test_later_header_may_lack_an_ignored_column` in `tests/unit/site/agent/test_headers.py`.
