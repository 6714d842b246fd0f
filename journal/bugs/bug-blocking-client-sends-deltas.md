# `SiteClient` lacked `sends_deltas`

**Found by** an independent test of the agent. The documented option raised `TypeError`.

**Cause.** Only `AsyncSiteClient` had it.

**Fix.** `SiteClient` passes it on.

**Tests.** `test_blocking_client_sends_deltas` and
`test_blocking_client_takes_every_option_of_the_asynchronous_one` in
`tests/unit/site/client/test_blocking.py`.
