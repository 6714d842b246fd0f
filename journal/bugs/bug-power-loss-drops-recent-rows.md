# A power loss dropped the last 10 minutes of recorded rows

**Found by** a review of [flash writes](../flash-writes.md). Later labels could not match those rows.

**Cause.** Rows were written every 10 minutes, without a sync. A failed write discarded them.

**Fix.** Rows are written and synced within a second, but at most every 30 s. A failed write is retried.
An import logs the labels that matched no row.

**A later bug.** The sync was due only while rows were pending in memory. A read or the hourly expiry wrote them without a sync,
so the last rows before a pause were never synced. The history now counts the rows since its last sync.

**Cost.** MB a day, from one run each of `python benchmarks/agent.py --sections day` on a busy machine.
The file system's own journal is not included.

| Interval | No labels | 3 a round | Door counter | 60 a round | 512 features, 3 a round |
|---|---|---|---|---|---|
| 600 s | 12.8 | 15.5 | 20.5 | 34.3 | 21.6 |
| 30 s | 21.4 | 23.7 | 27.1 | 39.2 | 29.9 |

**Limit.** Up to 30 s of rows are still lost, which is at most two at 256 features. A sync before each
count would make counting wait for the disk. With few features it would also rewrite a page every
second: 354 MB a day by calculation, against a target of 30. No design avoids that trade-off: a row survives only if a page was written
after it, so a loss of at most `T` seconds takes 354 / `T` MB a day in pages of 4 KiB. No call promises that an unlabelled row is saved.

**Two losses beyond that limit.** A review found both. Rows waited in memory for the sync, so a kill of the process lost them too. And the 30 s were of
arrival, so a backlog of hours that arrived just after a sync waited as well. Rows now reach the page cache within a second, and are synced at once if they
span over 30 s. The kernel then writes some pages between two syncs: 27 instead of 20 MB a day for 16 features and one row a second, scaled from one run
of 10 minutes each on ext4. A sync after each kept row would close the rest, but write 180 MB a day for that sensor, to the medium with the only copy of the labels.
`test_killed_site_keeps_the_rows_of_each_earlier_second` and `test_backlog_is_synced_within_a_second` test both.

**Tests.** In `tests/unit/site/test_interruptions.py`, `test_running_site_syncs_its_rows` keeps only
synced content, and `test_rows_are_synced_every_30_seconds_while_they_arrive` and
`test_power_loss_keeps_the_rows_before_the_last_sync` assert the bound.
`test_nothing_confirmed_depends_on_the_periodic_sync` turns that sync off, and keeps only synced files and
directory entries after a sample, a label, an import and an upload. It found no loss.
