# Importing an unchanged file reverted a correction

**Found by** an independent test of the clients. A staff file corrected a door counter's 7 to 3. The
next import of the door counter's file restored 7.

**Cause.** The last import won, even if its line was not new.

**Fix.** A label that its source repeats keeps its position in [the ledger](../label-ledger.md).

**Cost.** Importing the right file again no longer undoes a wrong one, because it is the same sequence of
calls. The import logs how many rows keep the other label, and `--replace` overrides them.

**Tests.** `test_repeated_import_reverts_no_correction` in
`tests/unit/site/state/test_label_import.py`.
