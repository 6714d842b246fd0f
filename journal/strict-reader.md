# One strict reader

This replaces the rules of [agent-input](agent-input.md) for headers, columns and times.

## Problem

The agent inferred a line's meaning from the lines after it: whether a column held text, where a torn
header began, whether `-06:00` was an offset. Each rule had a counterexample, and 26 of them stood as
expected failures. Ordinary exports were misread with exit status 0. A column of complex numbers was
dropped, and the site counted with the rest.

`tests/support/generated_streams.py` prints streams whose true rows are known. An ordinary stream repeats
its header in any order. A hostile one also tears lines, renames columns and changes its delimiter. A
stream is misread if a returned row is not a true one, or if a row is lost without a message.

| Of 20,000 ordinary and 80,000 hostile streams | Misread | Refused | Rows skipped with an error | Complete |
|---|---|---|---|---|
| 0.3.1, ordinary | 721 | 20 | 258 | 19,001 |
| 0.3.1, hostile | 4,709 | 319 | 37,372 | 37,600 |
| Strict, ordinary | 0 | 0 | 0 | 20,000 |
| Strict, hostile | 0 | 55,357 | 1,027 | 23,616 |

The price is in the last column: 0.3.1 read 14,000 more hostile streams to their end. The strict reader
stops there, and a service restarts the sensor, which prints a clean header. These are the seeds on which
the rules were developed.

## Options

| Option | Result |
|---|---|
| One more rule for each case | The method of 0.3.1, whose expected failures grew with each review |
| Require a list of columns, and refuse every other line | Breaks every command line, and stops at each log line |
| An earlier prototype of 103 lines | 10 misreads in 5,000 streams. It had no times, roles, quotes or advice |
| After a doubtful line, skip rows until the next header | A sensor may never print one, and the site is silent until someone looks |
| **Classify each line alone, and stop at one that may be a header** | Chosen. `--ignore-line` settles a false alarm |

A line needs that suspicion only if rows under it would be valid under the old header. So a narrow log line is
just an invalid row.

## What failed

- The first test for "may be a header" parsed the line as CSV, and compared whole names. It missed 58 of
  24,000 hostile streams, since a torn row leaves a quote open, or glues a word to the first name. Removing all
  quotes and comparing the ends of cells left 6 of 80,000. Four needed the torn cell to be no evidence, and
  a comment to need only one word.
- The other two could not be fixed. A header of only numbers, such as `3,0,2,1`, is a valid row. The generator
  no longer prints one. Likewise `1,people,0` under `label,a,b` has the form of the garbled row `1,ERR,0`. The
  generator can still print that.
- Comparing the ends of cells with every column's name took the room `classroom` for the header cell `room`.
  Only the names of numeric columns are compared that way.
- The reader was planned at 800 lines, and has 1,580. Times and their spellings are 400 of them. Refusing
  those spellings would have stopped devices that print them.

## Sites that count already

Refusing is right while somebody installs a device, and wrong on a bus after an unattended upgrade. So the
state records whether this version chose the columns. If not, an ambiguity is a warning, and its rows match no label.
A new site's first 32 rows are checked until they pass, even across restarts. Without that record, a service that
restarted after the refusal of a counter would have kept the counter as a saved feature.

At first, a line that may be a header stopped those sites too. Of 63 constructed boot and log lines in the styles of common
firmware and tools, 19 to 21 stopped a sensor of 3 columns, 10 one of 4, 2 one of 6, and none one of 66. A service then restarts
the sensor, which may print the line again before its first row. Such a site now stops only at a line that names its label or
most of its columns, which none of the 63 does. The price is the misreading that 0.3.1 had: a later header that renames the
label and most features. A new site still stops at up to 21. Its advised pattern was the literal line, which never matched a
line with a time stamp again; numbers in it are now wildcards.

That misreading was a wrong count with no refusal, so such a site now also stops at a line of the header's width that is not
prose. `x,y,people` stops it, and so does `INFO,wifi,connected`, which has the same form and needs `--ignore-line`. The 63 lines
were not run again. What remains is a renamed header in the form of prose: `Head count, RSSI 1, RSSI 2` cannot be told from
`Link up, channel 1, width 20`.

A date such as `25/01/2027` has one reading, but the same sensor prints `01/02/2027` a week later. That is why an
ambiguous time stops a pipe only during those first rows.

A file is checked for a second room before any row is learned. Otherwise `--where room=B` would leave the labels of
room A in the model. That pass decides no line's meaning.

## Speed

Microseconds of CPU for each line, in three alternating runs on a busy machine. Rows have 16 features.

| Input | 0.3.1 | Strict |
|---|---|---|
| Rows with a Unix time | 13.0 to 13.9 | 10.2 to 10.5 |
| Rows with an ISO time | 22 to 33 | 12.1 to 12.4 |
| Rows with a device, a date and a time | 45 to 52 | 21.5 to 21.9 |
| A label file | 15.9 to 17.9 | 11.7 to 11.9 |

The whole agent, with `python benchmarks/agent.py --sections million --baseline PYTHON`, in three alternating runs. The
new side has the other changes of 0.4.0 too, and the last two runs with labels have later ones than the first.

| A million rows of 16 features | 0.3.1 | 0.4.0 |
|---|---|---|
| Counted: CPU seconds | 74.8, 71.2, 69.4 | 70.8, 71.2, 64.0 |
| Counted: peak MiB | 71, 71, 72 | 74, 73, 73 |
| Labelled: CPU seconds | 73.6, 79.3, 76.8 | 84.3, 56.2, 58.2 |
| Labelled: peak MiB | 82, 81, 81 | 82, 82, 83 |

The memory misses the goal of no increase. On 60,000 rows, the peak was 71.0 MiB in 0.3.1, 73.4 just before this reader,
and 73.4 with it, so the cause lies elsewhere.

[Label requests](label-requests.md) later raised the peak of the counted rows to 86 MiB. Counting them by batch brought it back to 75, in three alternating runs:

| A million rows of 16 features | 0.3.1 | 0.4.0 |
|---|---|---|
| Counted: CPU seconds | 82.5, 83.2, 92.0 | 82.4, 64.3, 73.4 |
| Counted: peak MiB | 74, 74, 74 | 75, 75, 75 |
| Labelled: CPU seconds | 94.0, 96.4, 90.9 | 105.1, 86.8, 95.1 |
| Labelled: peak MiB | 85, 84, 84 | 100, 99, 99 |

With smaller writes of rows, two more runs of the counted rows had 73.9 and 73.4 MiB, against 71.7 and 73.8. The labelled rows had 97.8 against 82.2, and so miss the goal.
The [log of blocks](block-log.md) takes 8 of those 15 MiB, and the imported modules 1 more.

Another 4 MiB were an array of all blocks' bounds, which each upload built. It is now searched by chunk. Three alternating runs:

| A million rows of 16 features | 0.3.1 | 0.4.0 |
|---|---|---|
| Counted: CPU seconds | 91.9, 94.1, 98.2 | 73.0, 90.1, 91.0 |
| Counted: peak MiB | 73, 73, 73 | 74, 74, 74 |
| Labelled: CPU seconds | 116.0, 116.2, 92.4 | 111.5, 109.5, 101.3 |
| Labelled: peak MiB | 83, 84, 83 | 94, 94, 95 |

The labelled rows still miss the goal by 11 MiB. The heap at the exit is 11 MiB larger, which is the size of the logs: 0.3.1 kept 8 bytes for each sample,
and the logs of labels and of blocks keep 10 each. Both hold the sample's key, so only one joint log could close the gap. That was not built.

## Other seeds

On the seeds 7,310,000 to 7,409,999, all 20,000 ordinary streams were complete, and 3 of 80,000 hostile ones were misread.
Each has a later header such as `11,people,10` and no time column, which is the documented limit above. So has the one misread stream of
the seeds 9,000,000 to 9,099,999.
