# A volume that was mounted late lost every label

**Found by** an independent test of the agent. The agent started over an empty mount point, and then
its volume was mounted. 300 saved samples became 0 in both copies, without a warning.

**Cause.** An append accepted any file that was at least as large as the one that it had written,
and truncated it to that size.

**Fix.** Each copy remembers its file's inode, size and time, and the headers of its transactions. A
changed file is read before a write, and renamed if it holds other transactions. If the directory
holds only another state, the site releases its lock, writes no further byte to those files or
`rows.bin`, and saves its own samples as `state-*.unmerged`. The agent then exits, and the next
start merges them. Adopting the other state in place was rejected: it may have other features,
another encoder and another outbox than the running program.

A review of every call that truncates, renames or deletes found two more: a restored `state-a.log`
was overwritten if `state-b.log` had a higher serial, and files of 0.1.0 that appeared late were
renamed unread.

**Tests.** `tests/unit/site/state/test_ownership.py`, and
`test_other_log_that_is_copied_over_a_file_is_kept` in `tests/unit/site/state/test_record_log.py`.
