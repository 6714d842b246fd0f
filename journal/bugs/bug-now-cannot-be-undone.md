# A mistyped `site label --now` could not be undone

**Found by** an independent test of sites. A second `--now` covers another minute, so some rows kept the wrong count.

**Cause.** The label had no source, and such a label is never taken back.

**Fix.** Each `--now` is a source of its own. The command prints its id, and `--undo ID` imports an empty version of it.
A stack of undos was rejected, because a call that is answered twice after a crash would take back two labels.

**Test.** `test_undo_takes_back_one_now_and_restores_the_label_before` in `tests/unit/site/test_label_requests.py`.
