# `sites rotate --shown-to` undid a concurrent revocation

**Found.** An independent test of the operator's tools found it. The output had a valid token for
the revoked site.

**Cause.** The command selected its sites once, and a rotation also applies to a revoked site.

**Fix.** The node selects them again, on the state onto which it commits.

**Cost.** None.

**Test.** `test_a_rotation_for_an_operator_skips_a_withdrawn_site` in
`tests/unit/routes/test_concurrent_changes.py`.
