# Audit of the cluster code of version 0.3.0

**Problem.** Majority reads, payload references, delta manifests and checkpoints, the reference set,
withdrawals and the new restore and rotation rules were each built and tested alone. This audit read
them against P1 to P4, and tried their combinations on running clusters. Most faults below lie where
two of these features meet.

## Faults

Each was reproduced before its fix, and has a test.

| Fault | Fix |
|---|---|
| A node that was cut off answered a revoked token's `PUT space-definition` with 200 | The route needs a quorum, like every other site route |
| `POST /v1/admin/records` returned raw checkpoints, with the caller's sealed site keys, and recorded no disclosure | The route refuses checkpoints |
| An admin got site tokens through an operator that it had added, or through an `admin` token that it had set. Its removal named no site | Each operator stores who may have its token, and a disclosure is recorded for all of them |
| A restore kept the old cluster's checkpoint bases. A new checkpoint with the same log index then needed a base that no disk had | The bases are dropped with the digests |
| A restore loses later space definitions. A running site never asked again, and kept a space that a new site had defined with another encoder | A site asks again when the round number jumps by 1,000 or more |
| `backup` of 0.2.0 exited with status 0 on an upgraded cluster, without the unchanged uploads, which it reported as lost | From feature level 3 on, the records route needs `format_version=2` |
| With etcd 3.4.16 above its quota, no node became ready after a full restart: reading history took a transaction, which etcd refuses before 3.4.20 and 3.5.7, and freeing space needs the history | Such a refusal is followed by single ranges on the same member |
| A delta whose body arrived after its head was refused if another node had just committed its base: 4 of 12 attempts | Every delta with a base in the open round waits for a read of the log |
| A damaged ZIP directory in a backup or export gave a bare `Invalid argument` | Every failure to read a member counts as damage |

Rejected: finding indirect disclosures in the audit log, which drops old entries; serving the old
`backup` completely, since its format cannot hold compressed manifests; and refusing etcd before
3.4.20, since conda-forge has only 3.4.16.

## What held

- **The two releases agree at feature level 2.** Their state machines applied 1,000 random logs of 120
  commands, with checkpoints in between. All outcomes, manifest bytes and final states were equal.
- **A mixed cluster** ran 13 operator commands of both releases, a downgrade of one node, and six
  revocations, after which every node answered 401. All seven rounds verified after the upgrade, and a
  backup of 0.2.0 was restored with the later revocations.
- **Withdrawals.** The MAE of a site without labels fell from 3.9 to 0.06 at the next close, also after
  a revocation between a close and the fetch, a restart of the site, and an immediate `enroll` or
  `include`. Under `fedapa` and `fedproto` it fell from 2.7 to 0.06. With every peer revoked, the site
  stopped counting. A site with labels had the same counts as one that never had the wrong peers.
- **Restore** kept a revocation made over HTTP from two of three killed disks, and refused with one or
  none. An admin restored without site keys could issue tokens after `secrets rotate sites`.
- **Key rotation** was interrupted at five steps across its three passes. Each time the cluster
  survived a full restart, and a second run closed every port to the old keys.
- **HTTP.** 19 variants of upgrades, half-closes, `Host`, transfer codings, HTTP/1.0 and gzip gave the
  same final status on an upload, a space definition and an admin route.
- **Leaks.** No path without a token showed a site, space or tag. `support` was the same for a peer's
  histogram and its reverse. `tests/cluster/test_roles.py` covers each route for seven kinds of caller.
- **`rounds verify`** detects a changed upload and a changed blend digest.
- **Fuzzing.** 21 targets ran for 60 s each under atheris with a limit of 1 GiB, without a failure on
  the corrected code. Exports and space definitions had no target. The target for site requests could
  neither reach a fetch nor decode a delta, because its stand-in for the state process was outdated.
- **Dependencies.** etcd's quota check and its changelogs gave the versions above. The discussion of
  its issue 20418 was compared with the argument for majority reads. aiohttp gets every connection,
  pooled or not, from `connect`, where the certificate cutoff is checked.

## Fault tests

No limit or seed had changed. The network, disk and upgrade tests now send deltas, as intended. The two
injected defects that got another setup still need the checker to report the same rule. The new rule
for unanswered uploads accepts only content that was sent to an open round and never refused.

| Test | Weakness | Now |
|---|---|---|
| Scheduler | It no longer checked the order of tiles, or the input digest | Both again, with a first tile that lasts until the other site's upload is read |
| `wait_for_replica` | It ignored payloads in the segments of expired rounds | It needs every payload that a retained round refers to |
| Stalled disk, rolling upgrade | Sites fall back to whole uploads and to other nodes, which hides a refused delta or a node without blends | Direct requests to the node |
| Rejoin with references | It had been changed to keep all receipts | A second case replaces every disk after the receipts of the payloads' round have expired |
| Retention | Two of five cases failed, because an expired checkpoint stays while it is a base | The same assertion on the checkpoints that are no base |

## Left as they are

These come from reading, and were not reproduced.

- A reference is confirmed from the index, without a read. If every copy of a payload decays silently,
  the next round that reads it has no blends until its site uploads again.
- With three overlapping checkpoints, a node that loads the middle one ignores the record of the first.
  It could then refuse a delta of the first that the other nodes accept.
  [The promise audit](promise-audit-0.3.md) later reproduced and fixed this.
- An admin that holds the cluster directory has `admin.token`, and no record can show what it read.
