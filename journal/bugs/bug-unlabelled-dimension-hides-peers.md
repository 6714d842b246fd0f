# A tags-only site joined a dimension without peers

**Found by** an independent test of room types. Three mean-only shops of another dimension emptied the
blend of a new bus.

**Cause.** It joined the most common dimension of all uploads.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). The labelled sites with its tags decide, or
else all labelled sites.

**Test.** `test_unlabelled_uploads_of_another_dimension_leave_a_tags_only_site_its_peers` in
`tests/unit/aggregation/test_unrelated_cohorts.py`.
