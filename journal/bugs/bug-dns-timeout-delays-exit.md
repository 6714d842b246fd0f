# A silent name server delayed the exit

**Found by** an independent test of the clients. With a lookup that never returns, the process did not
exit within 60 s.

**Cause.** aiohttp calls `getaddrinfo` in the loop's default executor. Both `close` and the interpreter's
exit wait for its threads.

**Fix.** The SDK resolves names in daemon threads, for which nothing waits.

**Test.** `tests/unit/site/client/test_resolver.py`.
