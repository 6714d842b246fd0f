# The disk guard

## Problem

etcd will vote with an empty or old disk. In the design study that lost 100 acknowledged writes,
with one other member down. The node must notice before its member starts, and without giving up
availability for the common case: a normal restart while another node is down.

## Options

| Evidence that the disk is current | Why not |
|---|---|
| A "first start" flag in `node.toml` | It survives a wipe of the data directory |
| Ask every other aggregator | A restart with one node down would wait, which breaks P4 |
| Compare etcd's applied revision with the peers' | It can go back legitimately after a crash |
| Always rejoin | It needs a quorum of the others, so a cluster could never restart after a power failure |
| **A counter that the node fsyncs and its peers persist, and a mark that no file copy preserves** | Chosen |

The counter catches a rollback if any reachable node saw the newer state. The mark (the inode and
ctime of a file) catches a restored copy even if none did. The counter is stored twice, beside the
segments and beside etcd's WAL, so restoring only one directory shows too.

`chown -R` changes ctime, so on every node at once it looks like a restore of all. The rule for
that case is the only one that needs everybody: if all answer and no counter is behind, all start.

The decision is a pure function, `control/membership/guard.py`, of the reports that arrived after the disk
was read.

## Wrong guesses

- A checksum of the WAL's last 512 bytes seemed enough. etcd takes a zeroed sector anywhere for the
  end of the log, and voted. The guard now keeps a running CRC of the file.
- Wiping the nodes of a test cluster one after another, while the others still ran, left a cluster
  that waited for ever. That is correct: each new disk had a witness of its old one, and no quorum
  was left to rejoin through. Stop all nodes before wiping a cluster.

## What it cannot see

A block-level snapshot preserves inodes. If every node that saw the newer state is unreachable too,
the node votes. Detecting that needs an answer from all nodes at every start.

No guard keeps both P1 and P4 here. Take three nodes, of which node 3 is down, and a time t.

1. Node 2 loses power at t, and node 1 fails for good. Nodes 2 and 3 start. They are a majority with intact
   disks, so P4 requires them to close the open round and serve its blends.
2. The device of node 2 is copied at t. Nodes 1 and 2 acknowledge an upload, and stop. The device is rolled
   back, and nodes 2 and 3 start.

Every byte that nodes 2 and 3 can read, and every message that they get, is the same in both histories. So
they serve in the second too, and close the round without the acknowledged upload. A second counter in the
bundle's directory would help only if that is on a device that was not rolled back, which it is not by
default. Sites could be witnesses, but the only one that holds the receipt may be offline.

## A changed owner is no copy (0.4.0)

Kubernetes runs `chown -R` at each mount of a volume with an `fsGroup`. That changed the sentinel's ctime, so a node
that restarted while another was down had to rejoin, and two running aggregators of three had no quorum.

| Evidence | Verdict |
|---|---|
| The inode number alone | ext4 gives the number of a deleted file to its copy |
| The inode's generation | The ioctl exists on few file systems, and would need a new field |
| A symbolic link, which a restore must replace | Copy tools fail on it or follow it, and 0.3.1 would take the disk for a copy |
| **The birth time, from `statx`** | Chosen. No program can set it |

A new sentinel's ctime is its birth time, so the stored ctime serves as the reference. The format is unchanged, and a
disk of 0.3.1 passes too. Without birth times, the ctime decides as before.

**Cost.** `cp -a` into the existing files changes only their ctime, as `chown` does. It is noticed only if the copy names
an older sentinel. So the data directory now gets a new one every second instead of every ten, for one more flush a
second. Such a restore of a copy from the node's last second is no longer noticed. For `rsync`, which skips unchanged
files, that window has shrunk from ten seconds to one.

### That second lost a receipt

On real nodes, node 2 was copied, and then acknowledged an upload with node 1. Both were killed, and `cp -a` put the copy
back over the existing files. Nodes 2 and 3 served, and the receipt answered 404 on all three, also after node 1 had returned.

No attribute tells that restore from `chown`, but it deletes no file. So the commit record renames an empty file to its
location before each vote, and is damaged if it ends before that name. This takes about 20 microseconds and no flush.
It also covers `rsync` without `--delete`. If every node is rolled back in this way, the cluster needs `recover`; replace
the directories instead.

`rsync --delete` removes that name, and so still hid a copy from the last second. The two histories do not have the same
disk, though: the restore must create the copy's older name again, and that file is new.

| Evidence | Verdict |
|---|---|
| A new sentinel for each vote | Two more flushes for each batch |
| The end file's identity in `progress` | A second thread writes that file, so the two could disagree after a crash |
| **The end file's inode and birth time in its own name** | Chosen. A rename keeps both, and the cost of a vote is unchanged |

A file that contradicts its name makes the disk a copy, not damaged, so a cluster can still be moved by copying all of its
disks. So does a record without that file, because a copy of a running node misses it if it is renamed meanwhile. The file is
created when the guard approves the disk, before the first vote. Without birth times only the inode is compared, and a full
disk that refuses the rename keeps voting under the old name.
