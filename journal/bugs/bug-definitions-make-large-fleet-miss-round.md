# After `spaces replace`, a large fleet missed its round

**Found by** an independent test of limits. With 150,000 sites, three idle nodes answered 210
requests for definitions a second, so the fleet needed 710 s before it could upload.

**Cause.** The route had two slots in each front end, and a request held one during a paced read of
the log. Joins shared two such slots with `/metrics`.

**Fix.** Both routes are calls on the front end's channel, and share reads. `/metrics` has its own
queue. See [the design](../site-routes.md).

**Tests.** `test_no_route_that_a_whole_fleet_calls_is_forwarded` in
`tests/unit/node/frontend/test_site_api.py`, and `tests/unit/routes/test_registry_calls.py`.
