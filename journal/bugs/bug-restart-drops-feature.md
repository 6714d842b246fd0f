# A restart dropped a feature and the recorded rows

**Found by** an independent test of the agent. A rolling sum rose through the first 32 rows after a
restart. The agent cut it from every sample, left its space and deleted `rows.bin`.

**Cause.** Every start looked for counters and text in its first rows, whatever the site had saved.

**Fix.** A site with samples or recorded rows drops a column only if it also rises in those, and
none for holding text. Looking only at the first start was rejected, because a first file may have
fewer than 32 rows. [The rows stay](bug-ignore-column-deletes-rows.md) in any case.

**Tests.** `test_first_rows_after_a_restart_drop_no_feature` in
`tests/unit/site/agent/test_features.py`.
