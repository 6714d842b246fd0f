# A site without feature names counted with blends of another column order

**Found by** a test of the documented limits. With reversed columns, its mean absolute error was
3.39, against 0.00 with names.

**Cause.** It was assumed to have the order of the first site with names.

**Fix.** With an untrained encoder, having no names counts as a set of names of its own. Whichever
kind of site comes first [defines the space](../space-definitions.md), and the other gets another one.
A trained encoder defines its inputs itself. A new site must pass `feature_names` to share with
agents, and logs a warning until then. [One that already shared stays](bug-nameless-site-loses-blend.md).

Sites without names still share with each other, and are assumed to have one order. No check can be
complete, because swapped columns give the same rows as a room whose signals are swapped. Refusing
such sites would stop every program written for 0.2.0.

**Tests.** `test_sites_without_names_share_only_with_each_other` and
`test_site_without_names_counts_with_no_blend_of_another_column_order` in
`tests/unit/site/test_foreign_blends.py`.
