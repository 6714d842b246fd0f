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

`tests/compatibility/test_released_peers.py` runs old, upgraded, new, reordered and different agents
on three nodes. All but the different one count every row right, and that one gets no blend.

## Cohorts that differ from the first site

The first version assumed that every site of version 0.2.0 matches the first upgraded one. A fleet
whose buses and shops had different orders or names was right before its upgrade, but not during it:
an upgraded shop left the order or the space of its old peers, forgot its blends and stopped counting.

| Option | Why not |
|---|---|
| An upgraded site never changes | Two orders in one cohort stay wrong, and a new device never meets its cohort |
| A definition for each cohort | One stray site that upgrades first reorders all others |
| **Wait until the cohort is upgraded** | Chosen, and the only one built |

Only a site that contradicts a definition asks, before each upload, whether its cohort has uploaded
without a status tag within a day. Nodes answer from the [site table](site-table.md), so a cohort
changes in one round. Meanwhile the site uses the order in which its blend is less than half as far
from its own means, and otherwise the one that it has. It keeps blends that pass this test.

Until its cohort has changed, a new device with that cohort's names has no peers. An encoder that
cannot be inverted allows no test: its site has no blend for one round after the change.

## Remaining assumptions

| Case | Decision |
|---|---|
| Other names under `create_encoder` with another dimension or seed | Fixed. Only the default encoder was known to be untrained, so unrelated columns were blended by position. The form of the weights now decides |
| A `Site` without `feature_names` | Refusing it was built and dropped, because every program written for 0.2.0 would stop. A space for nameless sites would cut them off from agents with the same columns, and still mix two nameless orders. It was [built later](bugs/bug-column-order-without-names.md) |
| A new device in a cohort of 0.2.0 with other names | Not changed. It could try the cohort's space and test the blend, but a device with unrelated features would first enter that cohort's blends. Having no peers is the safer failure |

## Replacing a definition

The first definition was final, so one faulty site kept a space for good. Nodes do not interpret a definition, and
an admin cannot type one. So the admin names a site, and that site's next proposal is the replacement.

| Option | Decision |
|---|---|
| Delete the definition, and let the next proposal win | Not built. The faulty site may be first again. Also, a site proposes the definition that it has adopted, so that a restore keeps its column order |
| Replace it whenever its site is revoked | Not built. A thousand sites may have adopted it, and one stray device would then move them all |
| **Replace it at once only if no second site has received it** | Chosen. It costs one more log entry for each definition, when the second site asks |
| **An admin names a site, and the change waits for the close** | Chosen. An immediate change would put two meanings into one round's space |

A site asks again when `definition_revision` changes, which it reads with the open round. A restore already
made sites ask again, so both use one version tuple. A running site of 0.3.1 does not ask again, and uploads
under the old definition until it restarts.
