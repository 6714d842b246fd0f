# Some repeated headers and comments were not skipped

**Found by** an independent comparison with 0.3.0.

| Line | Effect and cause | Fix |
|---|---|---|
| A quoted header after a byte order mark, from `cat a.csv b.csv` | The mark looked like a torn row, so the agent exited with 1 | Every line loses that mark |
| `#restart!, run 2` | It looked like a row with a spreadsheet's error value | Such a row needs a cell that starts with a number |
| `# columns: a, b, label, time` | It looked like a torn header, and reordered the columns | A comment with `: ` before its first name is no header |

**Test.** `test_repeated_header_or_comment_changes_no_row` in `tests/unit/site/agent/test_headers.py`.
