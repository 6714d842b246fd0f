# Labels before assumptions, and wide intervals where rows cannot decide

## Problem

Independent tests found counts that were wrong with a narrow interval. In each, an assumption that
helps on the recordings overrode the site's labels, or a guess was treated as certain:
[still people](bug-still-people-count-as-empty.md), [attenuation](bug-attenuation-is-taken-for-gain.md),
an [unlabelled empty room](bug-empty-room-degrades-counts.md), [vacant](bug-vacant-room-counts-as-occupied.md),
[full](bug-full-room-is-undercounted.md) and [fuller](bug-fuller-room-is-not-marked.md) rooms, and
[moves](bug-move-goes-unnoticed.md).

## Method

Each option ran by itself on 788 saved site states: six schedules of Wi-CaL with 0, 30 and 100 labels,
five of `motion`, five recorded splits, and five scenarios of each generator. The figures in the bugs'
files come from those states. No value of `Parameters` changed. Nothing was held out.
