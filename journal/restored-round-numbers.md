# The first round of a restored cluster

**Problem.** A restored cluster must open a round above every round that a site has seen, also of
clusters whose directories and disks are gone. Release 0.3.0 opened the higher of the Unix time in
milliseconds and the backup's round plus 2^20. Tests of repeated restores showed lower and repeated
versions, with correct clocks and after a fast one.

| Option | Result |
|---|---|
| Add 2^20 to the highest round that can be read | It still goes 17.5 minutes ahead of a correct clock, so a restore that cannot read that cluster falls below it |
| Use the clock alone | It falls after any wrong clock |
| Let only the command choose, and not the node | Bundles that start long after they were written would be below a cluster that ran meanwhile |
| The clock if it is above every known round; otherwise that round plus 2^20 plus the age of the saved state in milliseconds | Chosen |

With correct clocks, no round is ever ahead of the clock, so a restore needs no knowledge of other
clusters. After a wrong clock, the known rounds decide. They come from every linked cluster, even a
rehearsal: its running nodes, checkpoints, log and segment names, its saved registry, and the first
round in the link to it, which outlasts its directory. The age keeps two restores of one backup apart
if neither can read the other.

The command stores the round as a placeholder in `restore.snapshot`, and the node opens that round or
the present time, whichever is higher. A snapshot without a placeholder keeps the old rule.

**What remains.** If a cluster ran ahead of the clock, and its directory, its disks, its backups and
the link to it are all gone or unused, nothing knows its rounds. SDK sites then refuse the lower
versions.
