# Column orders are declared

## Problem

Three cases mixed column orders with no error. A site that had shared without names stayed in the space
of named sites, unless a blend fitted a shuffled order clearly better. That missed two swapped columns.
A site that gave all features unrelated names kept its samples by position, with an MAE of 3.5. Two sites
without names were assumed to have one order.

## Decisions

| Case | Options | Choice |
|---|---|---|
| A site without names, in a space that named sites define | A stricter test of the blend, which would also reject right orders. Or leaving | It leaves, forgets its blends and logs that it needs `feature_names` |
| Several new names | Refusing every rename. Or a declaration | `StateError`, until `renamed_features` or the agent's `--feature-columns` declares them. One new name, or a common prefix or suffix, leaves no doubt |
| Two sites without names | A space for each, which would end all sharing of such programs. Or the assumption | The assumption stays, and the docs state it |

The last case cannot be detected. A site with reversed columns in one room, and a site with the right
order in a room whose signals are reversed, have the same rows, labels and uploads.

## What was deleted

[A cohort used to keep its order](space-definitions.md) while it had sites that send no definition.
That served version 0.2.0, and needed the test of blends and a scan of the site table on every node. It also
left a new device in such a cohort without peers. Sites of 0.3.0 and later send definitions, so all of it is
gone. A plain client must use the order of its space's first site. A site that had stayed adopts the
definition at its next start, and lacks a blend for one round.
