# Slow DNS for two dead nodes blocks connections to live nodes

**Found by** an independent test of the core, by reading. With a mock `getaddrinfo` that takes 10 s for some names, a
call of `HttpClient` to a live host timed out beside two such lookups, and succeeded beside one. It was not run on whole nodes.

**Cause.** uvloop resolves names in libuv's thread pool, which runs 2 lookups at once. Heartbeats to two dead nodes keep
both busy.

**Fix.** Lookups use their own executor, which starts a thread only if none is idle. An IP address needs no lookup.

**Rejected.** Using a host's expired addresses during its lookup does not help a node that has just started.

**Cost.** Up to one thread for each host name and client, and at most 256.

**Test.** `test_blocked_lookups_do_not_delay_that_of_another_host`.
