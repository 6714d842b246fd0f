# Stale reads and revocations

## Problem

P3 rested on one etcd member's linearizable read. A follower repeats an unanswered ReadIndex
request after 0.5 s with the same identifier. A leader that was paused and deposed takes a delayed
acknowledgement of the first copy for one of the second, and confirms every read queued before it.
This is etcd's issue 20418, fixed in 3.4.42, 3.5.28 and 3.6.9. Debian ships affected versions.

`tests/faults/test_stale_reads.py` scripts it. With reads from one member, a site got an older
blend after a newer one in 5 of 8 attempts on etcd 3.4.23.

## Options

| Option | Result |
|---|---|
| Refuse affected versions | Not built: it refuses the etcd that the README installs |
| Commit a write instead of a read | Not built: an fsync on every member for each read, and no blend under NOSPACE |
| Read one member, and compare its term with a majority's | Not built: a response has the term at its end, and it takes as many calls |
| Take the highest revision that a majority reads | Chosen. No stale answer in any attempt |

Only members that still follow the old leader can answer stale. A commit in a newer term needs a
majority in that term, and every other majority includes one of its members. A read counts its
majority among the voters known at its start, so it is repeated if it finds a membership change.

Only reads that a request waits for pay for a second call, and so do the checkpoint pointer and
the list of writers. An append goes through Raft and needs nothing more. The cost in availability:
a node that reaches only one working member now answers 503. That broke key rotation, in which a
node had for a while accepted only its own member.

While testing NOSPACE, reads became plain ranges, because etcd before 3.4.20 and 3.5.7 refuses even a
read-only transaction while its database exceeds the quota. Reads of etcd's history then fall back to
single ranges; see [the cluster audit](cluster-audit.md).

## Revocation

A revocation slept for two poll intervals, and a duplicate upload was answered from local state. So
a slow or paused node gave a receipt to a revoked token.

A lease would keep local answers, but depends on clocks and on knowing every worker. Instead, every
answer that grants something follows a commit or a majority read, and a check of the token against
that state. The commit of the revocation is then itself the confirmation. Only refusals stay local,
which covers the stale replays of a storm. So that those become 401 too, a revocation waits until
each live node has applied it, and a node that has not reached the log's head for 2 s reads first.

## Other faults in etcd's changelogs

| Fault | Fixed in | Response |
|---|---|---|
| Corruption in a defragmentation; a WAL that disagrees with its snapshot | 3.4.4, 3.4.8 | Earlier releases are refused |
| Revisions differ between members after a crash, also during a defragmentation | 3.5.3, 3.5.6 | Refused, because an entry's index is its revision |
| Corruption if a snapshot arrives during a defragmentation | 3.4.38, 3.5.23, 3.6.5 | A member defragments only just after it has completed a linearizable read |
| A read races a leader change; a removed leader answers a read | 3.4.42, 3.5.36 | The majority read covers both |
| The revision falls after a crash during compaction | 3.4.32, 3.5.14 | A member with a lower revision than the reader's is not used |
| A learner is promoted before it has started | 3.4.24, 3.5.7 | A node promotes only its own running member |
| Promotions and removals are missing from the v3 store | 3.5.26 | The upgrade page names that release as the step before 3.6 |
| Lost durability with one member; watches; a write together with a range at a revision | | Not used |

## Mixed versions

One member with etcd 3.6 made every 3.4 member panic at each start. A member now starts only with
the cluster's minor version or the next. The cluster's version comes from a running member, else
from what the aggregators have saved, else from the oldest of their programs. Asking a member
alone would miss an upgrade during a full outage. Only etcd 3.4 was available for this change, so
the tests use a program that reports another version.
