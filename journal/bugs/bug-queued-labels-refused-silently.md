# Queued labels were refused without any message

**Found by** an independent test of combined features, which paused an agent during `site label`.

**Cause.** The refusal went only to a result file that nobody read any longer.

**Fix.** The process that answers logs it. Three related paths are closed too: a command that cannot save leaves the
queued labels of others, a failed command withdraws its own, and labels are reported as queued only if they still are.

**Test.** `test_refusal_of_queued_labels_is_logged` and the test after it, in `tests/unit/site/test_labels.py`.
