# An invalid row, a note or a comment was taken for a header, and stopped all counting

**Found by** an independent test of the agent, as `invalid_row_taken_for_header`,
`comment_switches_delimiter` and `padded_note`. All were regressions of
[the handling of later headers](bug-torn-line-stops-counting.md), and affected `evaluate` too.

| Line | Counts of 480 |
|---|---|
| A row with missing values, if the features are named `0,1,2,...` | 0 or 12 |
| `# time, label, rssi, ...` in a file with semicolons or tabs | 0 |
| `rssi,antenna replaced,,,,` | 12 |

**Cause.** One cell that equalled a feature's name made a line a candidate, even a number. Empty cells
counted as names, and a delimiter was adopted although no row had it.

**Fix.** In `site/agent/headers.py`:

- A later header names the label column, or most of the current columns. Numbers alone are no evidence.
- A line that leaves a feature's column unnamed invalidates nothing. If it is a real padded header, its
  rows lack that feature and are invalid anyway.
- A line with another delimiter is no header if the next row keeps the current one.
- A comment with another delimiter or width needs a row that confirms it. Text before or after its
  list of columns makes it a plain comment.

The property test also found the opposite mistake: rows were read by the old indices under a header
with new numeric names, under `12label,x,y`, and under a second `savetxt` header with other features.
They are now skipped.

| Failures, with 4 seeds for each of 36 layouts | 0.3.0 | Before | After |
|---|---|---|---|
| An inserted line changed another row, of 19,152 | 557 | 6,492 | 0 |
| Rows under other features were read, of 1,120 | 688 | 700 | 0 |

**Regressions of that fix.** A second independent test found three, and one lead. All are fixed.

| Name | Line | Correct counts of 200 | Fix |
|---|---|---|---|
| `label_suffix_stops_counting` | A first cell `3 people`, `no_label`, or `nan` in a column `n` | 0, now 200 | Beside values, only a torn value may precede the label's name |
| `long_preamble_hides_header` | A wider commented header before 16 log lines | 0, now 200 | A comment looks ahead 1,000 lines for its row |
| `torn_comment_hides_header` | `# gain set to 1# label,f7,...` | 0 or 50, now 200 | A header starts after its own `# ` |
| The lead | `people,2,1,0` after `label,0,1,2` | Read by index | All numeric names beside a label of text are a header |

| That test's 16,000 random inputs | 0.3.0 | Before the fix | With the regressions | Now |
|---|---|---|---|---|
| Rows were read wrongly | 2,638 | 2,150 | 1,269 | 887 |
| Rows were lost | 2,548 | 566 | 835 | 484 |

Most of those inputs combine a torn line with a changed header. 16 end worse than in both older
versions, 14 of them with skipped rows. Another seed gave 850 and 427.

A third independent test found three more, which are fixed too. No result of those 16,000 inputs changed.

| Name | Input | Fix |
|---|---|---|
| `label_suffix_still_stops_counting` | `lobby,NA,NA` under the label `y` | A line that names no column is a row if it has missing, repeated or decimal cells |
| `settings_hide_later_header` | `channel,6` and `bandwidth,40` under a later header, whose rows were then read by the old indices | A line that is too short for the features gives no column count |
| `comment_stalls_live_counts` | A comment among rows that start with `#4 bus` withheld 1,000 counts | The lookahead uses the header's rule for comments |

A fourth test found that two of those rules were too broad, and one too narrow.

| Name | Input | Fix |
|---|---|---|
| `narrow_header_prevents_exit` | The rows under a header with fewer features were taken for settings | Short lines are skipped only under a line that names every feature |
| `comments_confirm_header` | Commented-out rows gave a header their column count | Such a line only ends a comment's lookahead, and only with the current width |
| `settings_cut_first_header` | Settings under a first header such as `-4,...,4,label` | A line with at most half of the header's cells is no row |

A fifth test found four more. Three came from those rules.

| Name | Input | Fix |
|---|---|---|
| `short_settings_hide_header` | Settings under a later header with other features, or with a torn first one | The rule of half the cells applies to later headers too |
| `wide_torn_row_before_first_header` | A torn row that is wider than the first header | Undone, see below |
| `comment_refutes_commented_header` | `#gain,...` in the old width under a wider commented header | Such a line cuts no cell |
| `trailing_delimiter_in_torn_header` | A torn header with a trailing delimiter that its rows lack | Its empty last cell does not count |

A sixth test found that the last rule broke an intact later header with one column less, so it now applies only if the same
header returns. Counting short lines under a first header let 16 settings cut it, unlike in 0.3.0, so that is undone.
`wide_comment_stalls_pipe` and `trailing_delimiter_shifts_changed_header` stay open. So do three finds of a seventh test, for which no fix was tried:
`padded_header_after_second_cell`, which can give wrong counts in every version, `padded_torn_header_drops_first_column` and
`first_header_after_first_cell`.

Of the fourth test's 20,000 generated inputs, most with torn lines or settings, 0.3.0 misreads 10,530, the code before all
these fixes 4,931, and the present code 1,773. 170 are worse than before the fixes. Each round of rules caused new
regressions on rarer inputs, so we stopped here.

**Limits.** Eighteen kinds of ambiguous line remain, each with a test in `test_headers.py` that is expected
to fail and names its cause. Where the choice is between wrong columns and skipped rows, as for a cut
header, rows are skipped. A first column `10` in place of `0` is read as a torn `1` and `0`.
`spaced_names_hide_header` could be fixed by allowing spaces if the current names have some, but then a
comment such as `# label, amp 0, amp 1 (in dB)` would stop all counting.

**Cost.** None for valid rows. In a long run of comments that each end a cell with the label's name,
each takes 0.7 ms.

**Tests.** `tests/unit/site/agent/test_random_lines.py` and `test_headers.py`.
