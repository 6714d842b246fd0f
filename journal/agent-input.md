# The agent's input

## Problem

The agent took every column except `label` and `time` as a feature, by position. With 64 features
and a true MAE of 0.00, reversed columns after a restart gave 3.92, a changed `device_id` 5.39, and
a row counter 0.93. All three now give 0.00. Nothing was logged in any of them.

## Which columns are features

| Option | Why not |
|---|---|
| Require a list of features | Breaks every existing command line |
| Names only | Misses a counter called `tick` |
| Hold back the first rows and inspect them | A slow sensor's first counts would wait for 32 rows |
| **Names at once, values later** | Chosen. When row 32 shows a counter, the column is removed from the saved samples too. The result does not depend on how the input is batched |

A name is an identifier only if all of its words are, or its last word is one such as `id` or `seq`,
because `doppler_index` is a feature. A counter must increase in all 32 rows and hold integers,
constant steps or Unix times, so that a slow drift is kept.

The first version looked for text columns before starting the site. A fault test hung on it: an agent
with a header and no row joined no round. The check now runs after the start.

## Short rows

A row without its final, empty label cell was accepted. It cannot be told from a row that lost a
feature, whose label is then counted as a feature, so both are now invalid.

## Times

`1801011012345` was read as ISO 8601, in the year 1801, and `20270108` as 234 days after 1970. Numbers
now never reach the ISO parser. The first value decides whether a column holds compact dates, so an
uptime cannot become one. Rewriting a sample file in 56 ways found one silent misreading: a
spreadsheet's day number, which looks like seconds since midnight. It now warns and has a format.
Day-first and month-first dates, thousands separators and typographic minus signs are refused.

## Speed

CPU seconds to read the rows into batches, single runs on a busy machine:

| | 100,000 rows of 64 | 20,000 rows of 512 |
|---|---|---|
| `float` for each cell, through a thread and a queue | 2.18 | 2.44 |
| Without the thread, for a file | 2.07 | 1.33 |
| Also adjacent features as one JSON array, through msgspec | 1.24 | 0.55 |

Any row that the JSON decoder refuses takes the general path. A fuzz target checks that both agree.

## One reader, and four more silent misreads

The agent, `evaluate`, site lists and label files now split records in `runtime/csv_records.py`. Site
lists had their own parser, which accepted rows of any length, so an unquoted comma moved a tag.

| Fault | Chosen | Rejected |
|---|---|---|
| A rolling feature that starts empty was taken for text | Empty cells decide nothing. The reader looks ahead for three consecutive numbers, and the rows before them are a warm-up, not errors | Adding the column when it fills: the saved samples lack it, and a `5` in a remark would discard them |
| `#4 bus` was a comment | If the first column holds names, a line with a number in another cell is a row | No comments at all: NumPy writes them |
| One wrong time became the held-out day | Up to 1% of the times may be reported and skipped, if 6 hours from all others or from both neighbours in a sorted site. A label file is refused, and the agent warns | A fixed range of years, which misses a wrong day |
| A wrong first time made all compact dates milliseconds | A number is a date unless it continues the previous number. This replaces the rule under "Times" | |

A quoted cell may span lines, but on a sensor's pipe never a line that is a complete row. Otherwise
one garbled quote would swallow the next rows, and delay their counts.

A wrong guess: numbers at the very end of a file were first enough to make a feature. A battery level
in every tenth row then invalidated nine rows of ten, whenever the file ended on one.

## Two warnings that stood for wrong results

**Day numbers.** With only a warning, a year of a spreadsheet's rows still became six minutes. A file
whose first time is a day number of 2020 to 2049 is now refused until `--time-format` or the column's name
gives the unit. Guessing days was rejected, because those values are also 12:10 to 15:13 in seconds
since midnight. Refusing them on a pipe was rejected too: an agent that restarts in those hours of its
sensor's uptime would stop counting. There the first step decides, since a step below 0.01 would be
over 100 rows a second. Piped day numbers whose first rows are 15 minutes or more apart still pass.

**Labels without a zone.** On a device in UTC, `site label` read times without an offset as UTC, with a
notice. A door counter in local time then labelled the rows of another hour, and the site shared
them. Such a file now always needs `--time-zone`.

Afterwards, 219 rewritten forms of a label file, a site list, the agent's input and a fleet file were
each read correctly or refused. Reversing the fleet file's columns changed one of its 108 counts.
