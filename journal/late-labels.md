# Labels that arrive after their rows

## Problem

A label had to be in the sensor's own row. Staff and door counters write a time and a count, hours
later, and a second `site run` with such a file failed with "state directory is in use".

## Keeping the rows

The budget is 7 days in 32 MB. Only the chosen options of this entry were built.

| Option | Why not |
|---|---|
| Records of the state log | Two copies and compaction write each row 2.7 times, and the log is loaded whole |
| A file for each day, or a ring with a head | One wrong time evicts the week, and a replayed file is stored twice |
| float16, for twice the rows | A row would no longer be recognized if it also arrives with a label, which the privacy rule needs |
| **One slot for each interval of the week** | Chosen. Each row is written once, without an index, and a wrong time costs one slot |

## Reaching a running agent

A request file, which the holder of the lock replaces with a result. The command answers its own
request if nothing holds the lock, so both cases run the same code. A Unix socket would need a second
path for a stopped agent, and loses the labels while an agent waits for its sensor's header.

## Which rows become samples

The window holds 2,048 samples, but each sample ever added keeps an 8-byte digest. With every matched
row, a door counter would add 9,600 a day at 105 features. With 15 for each label and hour, it adds 360
to 920. They are chosen by a hash of the time, so that a second import selects the same ones, and not
from the start of a period, where a clock's offset does most harm.

## Corrections

Another label for a row corrects it. A deleted or shortened line must also remove labels, but only
those of the same path. Making each import the whole truth of its path was rejected: `today.csv` and
rolling exports drop old lines that are still true. So an import replaces its own span, and `--replace`
does the remainder. It first also replaced the rest of the previous import, which
[lost labels](bugs/bug-short-import-removes-later-labels.md). [A ledger](label-ledger.md) now holds the rule.

One early time in the first line extended that span, and removed all 75 samples of the previous hour's
import. An import is now refused if the gap after its earliest line holds labels of another version
of the file.

The agent reads a date without an offset as UTC. With a sensor and a door counter both in Paris time,
`--time-zone Europe/Paris` matched labels an hour away, with a mean label error of 2.4. The rows could
also be in UTC, so the command asks. `--row-time-zone` converts the labels; an option of the agent
would not have repaired the rows that are already recorded.

## Results

`python -m benchmarks.accuracy.door_counter` ran agents of the device package on three nodes. MAE of
the occupied rows of another recorded day, without and with one day's file:

| Room | Shop | Classroom | Hotel | Bus |
|---|---|---|---|---|
| Small | 0.99 to 0.44 | 2.46 to 1.30 | 1.40 to 0.50 | 1.23 to 1.01 |
| Medium | 4.26 to 1.30 | 3.70 to 0.88 | 1.39 to 0.07 | 1.82 to 0.53 |

With the final model, the mean of these cases is 1.78 to 0.75.

A week of 60,480 labels for 30,240 rows of 256 features took a running agent 2.5 s. Importing it again
changed no sample.
