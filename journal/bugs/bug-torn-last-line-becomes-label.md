# A last line that was cut short became a sample

**Found by** an independent test of the clients: a value cut from 22 to 2 was saved. So was a label cut
from 12 to 1, in label files too.

**Cause.** The reader did not tell a line without a line end from one with it.

**Fix.** Such a line is invalid if its last cell is in use and looks cut:

| Last cell | In a file | On the agent's pipe |
|---|---|---|
| A label | [Never](bug-complete-label-file-refused.md) | It is the first digit of an earlier label |
| A time, or a feature that lost more than decimals | It is shorter than all of 8 or more earlier ones | It is shorter than an earlier one |

Refusing every unterminated line was rejected: many editors and programs save files that way.

**Limit.** A file that is cut within a label above 9 has the same bytes as a complete file, and
is read as one.

**Tests.** `tests/unit/site/agent/test_truncation.py`.
