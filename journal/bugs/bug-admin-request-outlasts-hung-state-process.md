# An admin request to a hung state process had no deadline

**Found by** a review of failure handling. A request that was forwarded just before the state process hung
ended only by its client's timeout, which is up to 300 s in the CLI.

**Cause.** A front end refuses forwarded requests after 3 s without a status. It exempted those of admins,
because such a request may be what blocks the process.

**Fix.** They get 503 after 60 s without a status. A slow request to a responsive process still has no limit,
and neither has a response whose head was already relayed.

**Test.** `test_an_admin_request_ends_when_the_state_process_is_silent_for_a_minute` in
`tests/unit/node/frontend/test_forwarding.py`.
