# Rotating etcd's write-ahead log

## Problem

etcd starts a new file of this log only after 64 MB, keeps five, and reads them only at a start. Two bugs followed.

- In a small fleet, [expired receipts and deleted sites' tags](bugs/bug-commit-record-keeps-expired-receipts.md) stayed for years.
- [Damage](bugs/bug-running-wal-damage-goes-unnoticed.md) could collect on a majority until a restart, which then needed `recover`.

Both need one operation: removing a file from the log of a running member.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Replace the member | Takes a vote out of a healthy cluster. With damage on a majority, nodes must take turns, and one more fault loses the majority |
| Stop the member, and write its log again | Needs a parser of etcd's private format, and intact content |
| Overwrite old entries in place, with bytes that keep the chained CRC | A torn write damages the log. Repairs nothing |
| Encrypt the entries with keys that expire | A new format and new keys. Repairs nothing |
| **Fill the log until etcd deletes the file** | Uses only etcd's API and `--max-wals`. Every member keeps voting, so all can do it at once |

## Design

The padding deletes an absent key of 8,000 bytes, which passes through Raft but makes no revision. etcd deletes a file only after a
snapshot in a later one, and takes a snapshot every 5,000 entries. So larger requests would not finish sooner. etcd keeps 5,000 to 10,000
entries in memory, which is 40 to 80 MB by calculation.

A file's age is the time between two modification times, so the node's own clock is not involved. Birth times would be wrong for all
but the first file, because etcd allocates each file while it still writes the previous one.

The newest file is verified up to the guard's checksum. A complete file is verified to its end, by a checksum that is kept in memory.
Damage to its last seconds before that checksum is taken goes unnoticed, unless the page cache still has them.

## Cost

On two busy cores, three members wrote and deleted two files in about 100 s. With 40 sites in rounds of 2 s and damage on all three, that took
about 130 s, and the history kept all four promises (one run each). A fleet whose log grows by over 64 MB a day is never padded. A small one
now holds three files instead of two, and a large one three instead of six. One of them is allocated in advance.

In an upgrade from 0.4.0 under load, with 20 sites in rounds of 4 s, the first upgraded node padded the log while the second restarted. Every member
started one file, all four promises held, and the slowest receipt took 0.1 s (one run).

## Limits

- An old file stays while a disk is [nearly full](bugs/bug-wal-padding-fills-nearly-full-disk.md).
- With a retention below two hours, an entry stays for about two hours.
- etcd's database keeps the last four entries of each writer, also of a removed node.
- A restart in the minutes between the damage and the deletion still needs a rejoin, or `recover` for a majority.
