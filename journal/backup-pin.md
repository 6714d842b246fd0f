# A backup pins retention, and can be streamed

**Problem.** A backup copied the oldest round first, to stay ahead of retention. If retention overtook it, the file had a gap, and
its restore reported those rounds as lost ([the bug](bugs/bug-expiry-during-backup.md)). A state can expire only its oldest rounds, so
no bookkeeping afterwards could describe the gap.

| Option | Verdict |
|---|---|
| Mark single rounds as expired in the backup's state | Hides the alert, and still loses the rounds |
| Keep the segments on the node that answers | The command fails over between nodes, and the state would still drop the rounds |
| A pin that counts closes | 15 minutes are one close or 900, depending on the interval |
| A pin with the requesting node's time | One wrong clock would keep it for ever, or end it at once |
| **A lease in the commit log, timed by the closes** | Chosen |

While a pin exists, a close expires nothing. Its 15 minutes begin at the first close after its last renewal, so only the times of
closes are compared, and a step backward ends it too. The backup renews it each minute, from its download loop and not from a timer:
a command that is blocked on a pipe for ever must not fill the nodes' disks.

Below feature level 5, or after such a stall, rounds can still expire. The oldest ones are then expired in the backup too. A gap makes
the command name the rounds and exit with status 1.

**Wrong guess.** The first version failed if it could not commit the pin. So a node whose disk refused writes could not be backed up,
although 0.3.1 could do that. Such a cluster closes no round either, so the backup now continues without the pin, and tries again
each minute. If a round expires meanwhile, the backup reports it as above.

That sufficed for one node. On three, every read waited until a majority had recorded the log's head, and the pin itself moved that
head. With a full etcd and failing syncs, 0.3.1 made a backup in 0.8 s, and 0.4.0 made none. The three routes of a backup now accept
the confirmation that serves blends in that state, and check the admin's token against it. A minority still answers 503. The backup
takes about 42 s, nearly all in the retries of the pin and of its release.

**SIGTERM** left the temporary file, with the CA's key, and the pin. A backup to a file now handles it like SIGINT. A stream keeps the
default action, because an orderly exit would flush to a pipe that may be stalled.

## Standard output

`backup -` used to create a file named `-`, with the CA's key in it. Python's `zipfile` can write to a pipe, but then leaves the sizes
out of the local headers, and `--skip-damaged` follows those when the central directory is lost. So the writer buffers one member,
and a pipe gets the same bytes as a file. After a failure it writes no central directory, so a partial stream is no valid archive.

Every other command refuses `-` for a path. The check wraps each command at its registration, so a new option cannot forget it.
Typer's parameter types were not used: their internals differ between the supported versions.

## A read that hangs

A review of the routes that serve a backup without writes found an older gap in every route. The wait for a read of the log ends after
10 s, also if that read still hangs. The node then had no recorded failure, so it decided from operators that may have been removed.
A route that needs a quorum now answers 503.
