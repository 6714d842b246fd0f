# An import removed labels that were over a week old

**Found by** an independent test of the clients. A device was off for three weeks. The next import
from the same path removed a label from before that.

**Cause.** A source forgot its old periods, while their rows were still recorded. A row without a
period looked like a deleted line.

**Fix.** Only the time that an import covers is taken back from [the ledger](../label-ledger.md).

**Tests.** `test_import_removes_no_label_from_before_the_last_seven_days` in
`tests/unit/site/state/test_label_import.py`.
