# A repeated `spaces replace` never took effect

**Found by** an independent test of fleet management.

**Cause.** The repetition discarded the site's proposal. The site saw the same request as before,
and so did not propose again.

**Fix.** From feature level 6 on, a request for the same site changes nothing. One that supersedes
another site's raises the revision, so a site that is chosen a second time proposes again.

**Test.** `tests/unit/control/state/test_deleted_sites.py`.
