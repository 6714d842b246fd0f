# Labels before assumptions, and wide intervals where rows cannot decide

## Problem

Independent tests found counts that were wrong with a narrow interval. In each, an assumption that
helps on the recordings overrode the site's labels, or a guess was treated as certain:
[still people](bugs/bug-still-people-count-as-empty.md), [attenuation](bugs/bug-attenuation-is-taken-for-gain.md),
an [unlabelled empty room](bugs/bug-empty-room-degrades-counts.md), [vacant](bugs/bug-vacant-room-counts-as-occupied.md),
[full](bugs/bug-full-room-is-undercounted.md) and [fuller](bugs/bug-fuller-room-is-not-marked.md) rooms, and
[moves](bugs/bug-move-goes-unnoticed.md).

## Method

Each option ran by itself on 788 saved site states: six schedules of Wi-CaL with 0, 30 and 100 labels,
five of `motion`, five recorded splits, and five scenarios of each generator. The figures in the bugs'
files come from those states. No value of `Parameters` changed. Nothing was held out.

## Cost

Whole Wi-CaL days with 0 / 30 / 100 labels, both with algorithm version 3. The first four rows are means of five schedules.

| | Before | After |
|---|---|---|
| MAE of occupied rows | 1.72 / 1.11 / 0.91 | 1.72 / 1.10 / 0.91 |
| MAE of empty rows | 0.08 / 0.10 / 0.07 | 0.10 / 0.08 / 0.07 |
| Coverage of empty rows | 0.96 / 0.96 / 0.95 | 1.00 / 0.97 / 0.94 |
| Interval width, without `capacity` | 6.2 / 2.8 / 2.3 | 6.3 / 3.4 / 2.8 |
| MAE of `crowded` | 2.16 / 1.37 / 1.19 | 1.96 / 1.38 / 1.19 |
| MAE of `vacant` | 0.13 / 0.20 / 0.09 | 0.22 / 0.21 / 0.09 |

## With algorithm version 4

With its first rule for room types, sites without labels scored 1.97 on occupied rows and 0.78 on empty ones, and the earlier model
lost as much on the saved states. Most of it is one link of eight. Version 3 let the other room's links join its three
peers. Without them, its blend puts the empty room at eight people, and that link's empty room is hardly
quieter than a crowd: its gap is 0.8 to 2.3, and that of always crowded rooms up to 2.1. Accepting a
small gap anywhere on the curve took empty rows of `shop` from 1.08 to 0.75, but `crowded` from 2.00 to
2.79, so it was undone. Version 4 now admits another type with a like count curve, and scores 1.77 and 0.11.
