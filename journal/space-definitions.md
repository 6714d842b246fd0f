# Which sites share a space

## Problem

A space was only a name. The default encoder's name depends on the number of features alone, and an
`Encoder` kept the name that its user gave it through any retraining. An earlier trial on three nodes
gave a site without labels an MAE of 2.8 if its peers had the same columns in another order, and 2.7
with a retrained encoder, against about 0.1.

A longer name would fix that, but sites of version 0.2.0 upload under the short one, in their
header's order, and say nothing about their columns. They must keep their peers.

## Options

These were compared by the cases that they get wrong. Only the last was built.

| Option | Why not |
|---|---|
| Sort the columns, and put a hash of the names into the space | Cuts every upgraded site off from its peers of version 0.2.0 |
| The same, but only for new state directories | A new device never meets the existing fleet, whose orders stay unchecked |
| Sort the columns, and keep the space | Right for `f0, f1, ...`, but makes a fleet with `mean_0, std_0, mean_1, ...` wrong throughout its upgrade. Other names still share |
| Group uploads by a tag with a hash of the order | Never wrong, but two orders never share |
| Send the order in each upload, and permute in the kernel | Changes the canonical upload, deltas, the reference set and every blend, for a fact that never changes |
| Let sites vote on the order | When the majority changes, one round holds both orders |
| **The first site defines the space in the commit log** | Chosen. One request at each start; uploads and the kernel are unchanged |

## Design

A definition is an opaque string for a space and a subject, and is never changed, so a node answers
from any state that has it. For `encoder`, it is the name with a digest of the parameters. For
`columns`, it is a hash of the sorted names and the rank of each; no name leaves the site.

A site applies the answer by permuting the rows of its encoder. Its samples, and the digests that
keep them private, stay in its own order. It forgets the blends that it received in another order.
After a restore, sites propose the value that they last learned, so the order survives. A running
site does that when the round number jumps; see [the cluster audit](cluster-audit.md).

`Encoder.space` now ends with a digest, so `SiteModel` and `aggregate` are right without a cluster.
A stored encoder of an earlier version keeps its space.

## What cannot be known

A site of version 0.2.0 is assumed to match the first upgraded one. If such a fleet mixes orders or
names under one feature count, the sites that differ from the first share only with upgraded ones.

`tests/compatibility/test_released_peers.py` runs old, upgraded, new, reordered and different agents
on three nodes. All but the different one count every row right, and that one gets no blend.
