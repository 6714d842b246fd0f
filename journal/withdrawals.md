# Withdrawing a site from other sites' counts

**Problem.** A site retains its best earlier blend until `settings_digest` changes. That digest hashed
the excluded sites of the round, which were fixed when the round opened. So:

- `revoke` and `rotate` changed nothing. With six of eight peers labelled 4 too high and then revoked,
  a site without labels still had an MAE of 4.0 five rounds later, in an earlier trial.
- An upload after `sites exclude` entered the blends of the open round: 2.2 in the same trials.
- `delete` changed the digest for one round only, so a site that missed that round kept its blend.
- Every round's record listed every excluded site, whether or not it took part.

| Option | Verdict |
|---|---|
| List revoked sites in the record too | It grows with every site that was ever retired, and cannot describe a rotation |
| Tell each site whether its own peers were withdrawn | A blend would depend on earlier rounds, which breaks P2, or would have to name its peers |
| Only let retained blends expire | Wrong counts continue until then |
| A counter of withdrawals | Correct, but it voids the fleet's retained blends even for a site that never uploaded |
| **The first round whose blends are valid** | Chosen. One integer, which rises only if the site took part in a round that is still valid |

The close completes the record with that round, and with those withdrawn sites that have an upload in
the closing round. The log orders withdrawals and the close, so every node writes the same record, and
a blend remains a function of the record and the uploads. The digest hashes the integer and not the
list, which now varies with who is online.

A rotation counts as a withdrawal, because the cluster cannot tell the site's uploads from a thief's.
`include` still waits for the next round, because an upload in the open one may predate the repair. A
restore voids [unless it knows that no site was withdrawn](bugs/bug-restore-expires-retained-blend.md). An upgrade sets the
round if the registry shows an earlier withdrawal.

**Cost.** One withdrawal makes every site drop its retained blend, and not only those that had the site
as a peer. Each continues with its newest blend, so only a site without labels whose peers are all
offline notices. Algorithm version 2 keeps its bytes, so a cluster that pins it gets the exclusion from
the open round, and [voiding only from feature level 4 on](bugs/bug-pinned-version-keeps-withdrawn-site.md).

**Checked** by `tests/cluster/test_site_corrections.py`, which repeats the first trial on three nodes
for all four commands, also for a site that is offline in the round of the withdrawal. After `revoke`
and after `exclude`, the MAE fell from 4.0 to 0.0 at the next close, and stayed there for
five rounds.

## Voiding by room type, from algorithm version 5 on

**Problem.** The cost above was not small. Rotating one hotel's token at night stopped the counts of every bus without labels.

| Option | Verdict |
|---|---|
| A digest for each space | Unsafe. A site keeps its blends through a change of encoder, and would miss a withdrawal in its old space. Hotels and buses also share one space |
| `settings_digest` for each room type | It would help sites of 0.3.1 too, but is unsafe. The kernel corrects a wrong tag from the signal, so a site tagged `hotel_room` can be a bus's peer |
| The same, and never mix tags | Safe, and reveals nothing. It gives up the correction of wrong tags |
| A digest that depends on this round's peers | An empty blend cannot know what the retained one held |
| A Bloom filter of the peers, and a list of withdrawn sites | Nearly exact, but a site could test who its peers are |
| **A second digest for the site's room type, and a flag if a peer has another tag** | Chosen. The site remembers whether any of its blends had the flag |

Each receipt carries a bucket, a hash of the tag from 1 to 255. A site's record keeps that bucket, or a marker once it has used
two, so a thief cannot hide behind a change of tag. A round's record has at most 256 pairs of a bucket and a round, whatever the
fleet's size. Rotating a million sites took 3.9 s in the state machine, and one site 1 ms.

| Generated fleet | Blends with the flag, `motion` and `multipath` | Blends that a random withdrawal voids (before: 100%) |
|---|---|---|
| `standard` | 0%, 0% | 25%, 25% |
| `installation` | 7%, 0% | 30%, 25% |
| `deployment`, where 10% of the tags are wrong | 74%, 62% | 81%, 72% |

These are one round of one seed (`python -m benchmarks.withdrawals`). The flag lasts until the site's blends are voided, so over
many rounds more sites have it. With four room types, 25% is the least that this design can reach. With wrong tags it gains little,
because a wrongly tagged peer really is in most blends. `sites rotate --keep-uploads` voids nothing, at sites of any release.

**What it reveals.** One bit about a site's peers as a group, and whether a withdrawal concerned its own room type. Any design
that voids a blend according to its real peers shows that bit at the next withdrawal. Only the third option does not.

**Wrong guess.** The first version accepted a blend whose `settings_digest` was unchanged. But that digest does not change for a
site that last uploaded before the previous withdrawal, and a kept blend can hold such a site. Both digests are now always compared.

**Limits.** Fleet deviations come from every room type, so the site drops them after every withdrawal. A withdrawn site of another
type can also have moved the fleet scale, and so have affected which peers of the site's own type were chosen. That blend is kept.

**Why a site can still lose a blend that did not hold the withdrawn site.** Take two fleets in which site S has received the same blends, and W was
a peer of S only in the first. S must drop its blends in the first. To keep them in the second, the cluster must tell S which fleet it is in, at each
withdrawal. It would also have to know the peers of rounds whose uploads have expired, since S retains a blend for 11 days and each node computes only its
shards. So S drops them in both, and gives no count rather than a wrong one. A site of 0.3.1 compares one digest, so that must change at every withdrawal.
For later releases this is a cost of the design and no proof, because the cluster could remember the peers. So it is an open bug, `unrelated_withdrawal_stops_counts`.

**A restore** takes both limits from the cluster that sites used last, and so voids only what that cluster had voided. If it cannot
read all changes, or a source differs, it voids everything: the missing change may be any site's. So does the first withdrawal of a
site that has not uploaded since the restore.
