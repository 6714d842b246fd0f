# A viewer could see which occupancy a room had labelled

## Cause

`explain` gave viewers a site's sample counts by class. Polling it showed that a hotel room had just labelled two people.

Removing that field is not enough. The same fact is in the peers and support of each class of any other site's blend,
and in the counts that a labelling visit asks for, which are the complement of the site's classes.

## Fix

`views/redaction.py` builds a viewer's explanation from a list of fields, so a new field stays hidden until it is added there.

The first version kept a site's peers, pooled over the classes and without weights. The test refuted it: a room that
holds a rare count is a peer of other sites than a room that holds a common one. The heat map had the same flaw for a cohort of one site,
also in the remainder of the other rows. Viewers now get no peers, and no cohort of under 5 sites in the heat map.

The estimated gain of a single site would give its label level, so a cohort of under 5 sites has none. An upload
without prototypes has few variants, so its digest would give that level too, and is hidden.

What remains is that a site has labels or needs them, and small movements of sums over 5 sites or more. Hiding those would
need noise in the report.

## Test

`tests/cluster/test_viewer_privacy.py` runs two clusters that differ only in one room's classes and sample counts. It takes
the routes from the route table, calls each as a viewer, and requires equal responses apart from times, addresses and sizes.
