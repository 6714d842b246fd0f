# A new kind of room gets no blend

This replaces the treatment of unknown names in [room-types.md](room-types.md).

## Problem

A name without labelled sites was replaced by a labelled type if the site's mean was typical of it.
With offsets as large as recorded ones, that held for about half of the sites of a new type. So a
bus with right tags counted with the curve and the range of other rooms, and nothing said so.

## Method

Fleets of 16, 40, 150 and 600 sites of each generator, three seeds, every second site labelled. Each
of the four types was in turn the new one. The figure is the share of its unlabelled sites whose blend
had any peer of another true type. Looking for the fault's kind found three more ways to it.

| The new type | Before | After | Change |
|---|---|---|---|
| Has three sites | 33% to 44% of `motion`, from 40 sites | 0% | A tag without labelled sites is never replaced |
| Is the wrong tag of some labelled rooms (10% wrong tags) | 58% to 100%, from 150 sites | 0% | Cohorts and blends by tags use each peer's inferred type |
| Has labelled only empty rooms | 38% to 46% among 16 sites; up to 3% among more | 0% | Only a peer with an occupied class makes a type labelled |
| Has a name one character from another type's, as `ship` and `shop` | 83% to 100%, from 40 sites | `motion` 11% to 19%; the others 0% to 10% | The mean must be typical of that very type |

The second row was the largest, and I had not expected it. The classifier corrected the wrong tags,
but the list of cohorts still came from the tags. It said that buses have labelled sites, none was
near the bus, and so the rule concluded that the *bus's* tag was wrong.

A labelled site with another tag can also no longer be classified into a type without labels. The
generators never did that, but two such errors in a large fleet would serve the whole type.

## What it costs

| Three sites with the tag | Blend from the true type, 40 sites | 150 or 600 sites |
|---|---|---|
| One wrong character | 94% to 100%, now 71% to 84% | 100%, now 97% to 100% |
| Two, in a name of 8 or more characters | | Now recognized by the name, and about as often as before |
| Two in `bus`, or an unrelated name | | Nearly all, now none |

Such a site has no blend and says so, which an operator can correct. A wrong blend looks right.
A similar name whose type has under 6 sites cannot be checked, and is taken for a misspelling: among
16 sites, 55% to 58% of the `ship` case still get that type's blend.

## Other types beside a few of the site's own

Up to three sites of other types still join 2 to 15 peers of a site's own type. With verified tags
their penalty removes them: from 150 sites, no blend had one. Among 16 sites, 42% to 71% had. I tried
again to exclude them, with the whole-day model. MAE of sites without labels that have a blend:

| Fleet | With them | Without |
|---|---|---|
| Whole days on Wi-CaL, occupied / empty rows | 1.82 / 0.03 | 1.91 / 0.08 |
| `motion`, 20 sites, 12 seeds | 2.42 | 2.74 |
| `latent` | 2.19 | 1.80 |
| `multipath` | 1.89 | 1.84 |

The recordings decide, so they stay.

Whole days on Wi-CaL with 0 and 30 labels, with right and with misspelled tags, have the same figures
for every site before and after all of these changes.
