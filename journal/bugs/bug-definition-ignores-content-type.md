# A space definition with `Content-Type: text/plain` got 200

**Found by** an independent test of the HTTP API, whose documentation promises 415.

**Cause.** The route read every body that is not MessagePack as JSON, as the admin routes do.

**Fix.** It has the check of uploads. Admin routes stay lenient, so that a script with `curl -d` keeps working.

**Test.** `test_a_definition_with_an_unsupported_media_type_is_not_stored` in
`tests/cluster/test_shared_capacity.py`.
