# Where the documents of 0.3.0 promised less than the brief, or contradicted each other

An independent review listed 22 such points, and five limits that might be broken promises. The rule was
to fix the system where it breaks the brief, and to correct a sentence only where two contradict or no
system could keep it. The verdicts come from reading the documents and the code, not from new runs.

## Less than the brief

| Point | Verdict |
|---|---|
| 1. The 60 s need capacity, and a lost reference cancels a round | No system meets a deadline without capacity; the sizes that miss it are known issues. A lost upload now costs only its own space, which cannot be served without giving up P2 |
| 2. Uploads expire, and a rotation withdraws them | Disks are finite, and retention is a setting. A withdrawn upload and its receipt stay stored. That a rotation costs other sites their earlier blends was treated as a bug |
| 3. Blends also depend on settings, version and withdrawals | The log fixes these for a round, and the brief compares blends of one round. P2's row now names them |
| 4. Sites count with older blends | Each blend is of one round, and the brief has sites keep their last one. No change |
| 5. Offline rounds' uploads are refused | Using them would change a closed round, against P2 and P3. The refusal is explicit. `simulate --scenario storm` replays 48 rounds by default; the published latencies are of 4 |
| 6. Sites send more than prototypes | Counts, tags and a mean of 256 rows are neither weights nor raw rows, and the mean can be turned off. A class of three samples has their mean as its prototype by definition |
| 7. Other room types contribute | A bug: [algorithm version 4](algorithm-version-4.md) applies the room type in every round. The remaining harm is a known issue. No recording of buses was available |
| 8. Classes can stay unfilled | Without a similar holder, filling a class breaks the brief's stronger demand that a bus not learn from a hotel suite |
| 9. Counts end at the highest label | No data shows what a higher count looks like. The status and the interval say so |
| 10. Not all pairs are compared | The search is exact up to 16,384 sites of a space, four times the brief's fleet. The misses above that are a known issue |
| 11. FedAPA is not the default | The brief names it as an approach to study. [peer-rule.md](peer-rule.md) has the reasons for another rule |

## Contradictions

| Point | Resolution |
|---|---|
| 12. Final answers | "Final" had two meanings: a refusal that would repeat, and one that rules out an earlier attempt. The API page now separates them |
| 13. Clocks and versions | The guarantees name the restore as the exception. That a wrong clock could lower a version was [a bug](restored-round-numbers.md) |
| 14. One monotonic clock closes a round | [An open bug](bugs/bug-fast-monotonic-clock-closes-early.md). The promise was at first weakened, and is restored below |
| 15. Single samples | Fixed in the system: [noise after a reset](reset-blocks.md), and `trains_locally` no longer trains |
| 16. Old sites "keep working" | The changelog links that sentence to its exceptions |
| 17. Answers without a quorum | All three places now agree with the API page |
| 18. The number of aggregators | 2 to 7. `cluster restart` refuses 2, which its page now says |
| 19. One URL or two | One works; two let a site start while a node is down |
| 20. The same features | New sites without names now share only with their like. Their column order is a known issue. A trained encoder defines its inputs by position |
| 21. "Any client" | Clients without a backoff are now measured, and the sizes at which they miss the deadline are a known issue. No server can help a client that waits forever on a paused node |
| 22. A million sites | The README gives the one trial's result |

## Limits that break no promise

| Limit | Why |
|---|---|
| `--trust-backup-tokens` and `--trust-survivor-tokens` can revive tokens | The revocation is on no readable disk. The default refuses, and each option's text says what to repeat |
| An admin with the cluster directory, or a disk with a 0.1.0 bundle, may have every token | Admins are trusted, and no release can take a secret back from an old disk. The security page has the remedy |
| A site can estimate a peer's prototypes | The brief keeps raw data at the site, and shares prototypes. A blend that said nothing about them would be useless |
| Nodes are trusted, nothing is encrypted at rest, and tokens do not expire | Neither the brief nor the documents promise otherwise. One part of this item was a bug and is fixed: a site with a slow clock accepted an expired CA |
| `fedapa` may differ from its authors' code | The documents say so, and it is not the default |

## Promises that changed after 0.3.0

A second audit read every change to the documents since 0.3.0, under the same rule.

| Restored, with a known issue and an expected failure | Why the weaker text did not stand |
|---|---|
| A minority of clocks cannot close a round early | The exception for [a fast monotonic clock](bugs/bug-fast-monotonic-clock-closes-early.md) was justified by cost. The architecture page describes a mechanism, so no two promises contradicted, and a majority of timers could keep this one |
| `cluster restart` avoids a round's last 10 s | Only rounds of 10 s or less make that impossible, but the page excepted [those under 13 s](bugs/bug-restart-in-last-seconds.md). The command now keeps it, except in rounds just over 10 s |
| An edited line replaces its earlier label, also one that 0.3.0 imported | The exception stood in the manual as well as in the known issues. It is now only a known issue. [No fix exists](bugs/bug-edited-correction-stays-released.md) while a repeated line must change nothing, because both have the same state and input |

| Stays as changed | Why |
|---|---|
| With a majority's disks stalled or failing, no round closes and admin changes get 503 | 0.3.0 promised only blends there, and that stays. A close or a revocation that only a minority has stored is undone if that minority is lost and the others restart, against P3 and the promise of revocations. [Blends after a restart](bugs/bug-stalled-majority-serves-no-blend.md) are a known issue |
| A restore uses clocks | Its round number was contradiction 13. Two clusters that exchange no message have [no other order](bugs/bug-merge-ignores-later-rotation.md) for their changes, which the guarantees now say too |
| A rejoin or a removal waits for a record's last possible holder | The same row promises that a node fetches all retained data before it votes. [Going on without it](bugs/bug-absent-holder-blocks-rejoin.md) could lose an upload |
| A restore can void retained blends | "Sites keep their blends" contradicted the promise that peers drop a withdrawn site |
| `restore` does not recognize every old copy of the disks | [Such a copy equals a stopped cluster](bugs/bug-old-data-copies-count-as-current.md) |
| Piped day numbers with few decimals, a cut last label in a file, and times that a clock passed twice | Each has the bytes of a valid input with another meaning. The first two are known issues |
| A misspelled room type gets no blend | Matching it contradicted the brief: [a ship learned from shops](bugs/bug-similar-room-type.md) |
| A new site without names shares only with its like | Contradiction 20 |
| The SDK accepts a certificate that has not started | A site cannot tell that from [its own slow clock](bugs/bug-slow-site-clock-stays-offline.md), which must not keep it offline. Replaced keys from a fast clock are a known issue |
| A delta needs its digest; a token's connections are limited; a read-only bundle needs `new-cluster` | Costs of fixes, with upgrade steps. The API page of 0.3.0 already asked for the digest |

The audit also removed a claim without evidence: the guarantees said that some fault tests had run with etcd 3.5, but
[those runs](fault-testing.md#etcd-versions) predate this version. The known issue of etcd's quota rested on
[a figure for 2 GiB](audit.md#left-as-it-is), and the quota is 8 GiB.
