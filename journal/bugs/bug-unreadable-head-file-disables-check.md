# An unreadable head file switched off the check of a log's end

**Found by** a review of the fix for [damage to the end of a log](bug-damaged-wal-tail.md).

**Symptom.** With EIO or a wrong checksum in `wal-head` or `log-head`, a log that had lost acknowledged
entries was trusted. One failing disk can cause both.

**Cause.** The reader returned 0 for such a file, as it must for a disk of 0.3.0, which has none.

**Fix.** The file holds two copies in separate blocks, still written with one flush. If neither is intact,
an aggregator rejoins and a one-node cluster refuses to start. With one copy, that refusal would have made
a single flipped bit need an operator.

| The same mistake elsewhere | Now |
|---|---|
| EIO after the checksummed part of etcd's log, or in its database, passed the guard | The node rejoins |
| `recover` silently skipped an unreadable SQLite file | Its output names the file |
| From Python 3.14 on, `Path.exists` returns False after EIO, so a cluster could be founded again | The founding markers use `stat` |

A deleted head file still equals a disk of 0.3.0. Only the checksum and the database protect that log.

**Three more defects of the log's readers**, each shown on a log that a test wrote:

- The guard's checksum ended before the last frame, so damage could erase a trailing vote at any later
  time. It now covers a complete `HardState`. The second before its next update remains, because etcd sends
  a vote without asking the node.
- At a start, the checksum could cover a torn write with intact frames after it. etcd then cut them off, and
  the next start rejoined without need. The checksum now waits for that cut.
- `recover` did not verify state and snapshot records, so damage could commit an uncommitted entry. A
  damaged state is skipped, and a damaged snapshot drops the uncommitted entries before it.

**Tests.** `tests/unit/control/etcd/test_witness.py`, `test_an_unreadable_marker_permits_no_founding` and
`test_an_unreadable_head_file_does_not_hide_a_damaged_log`.
