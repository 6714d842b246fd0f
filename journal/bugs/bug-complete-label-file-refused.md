# A complete label file without a last line end was refused

**Found by** an independent test of the recent fixes to the site. Its last label was 1, and an
earlier one was 10 to 19.

**Cause.** [The check for a cut line](bug-torn-last-line-becomes-label.md) took that label for the
first digit of another.

**Fix.** In a file, a valid label is complete. A file that is cut between a label's digits has the
same bytes as a complete one, which is far more common. On a pipe, the label is still invalid if it
is the first digit of an earlier one. An hour without a leading zero no longer makes a time look
cut.

**Tests.** `test_file_needs_no_last_line_end` in `tests/unit/site/agent/test_truncation.py`.
