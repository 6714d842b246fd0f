# An upgrade forgot an admin that had been removed before it

**Found by** an independent test of the operator's tools. An admin took a backup of a 0.2.0 cluster and was
removed. After the upgrade, `--shown-to` listed none of the sites whose tokens it could derive.

**Cause.** The rise to feature level 3 assumed the worst only for present admins and for the authors of
audit entries.

**Fix.** The rise to level 4 adds the admins whose removal is in the audit log and precedes level 3. Entries
have no level, but each later removal or rotation added a site key, so the number of keys since then says
how many to skip. Correcting the rise to level 3 was rejected, because a replay would then differ from
0.3.0. A removal that has left the audit log stays unknown.

**Test.** `test_an_admin_that_was_removed_at_level_2_may_know_that_level_s_tokens` in
`tests/unit/control/state/test_level_4.py`.
