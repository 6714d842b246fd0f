# A front end closed valid long polls as connections without a token

**Found by** an independent test of [the limits of a client](bug-one-client-takes-all-connections.md). 9,000
sites each opened a connection to one front end and polled, and it closed those above 8,192. With 1,100 more
header bytes, 4,000 sites exceeded the limit on buffers.

**Cause.** A front end learned only from a response that a token is valid. A connection whose first request
was a long poll counted as anonymous until the round closed. A fleet reconnects like that after a failover.

**Fix.** The state process confirms the token of each long poll that it holds. Exempting waiting connections,
or counting them by their unchecked token, was rejected: a client without a token could evade the limits.

**Cost.** One more small message to the front end for each long poll. It was not measured.

**Test.** `test_a_first_poll_counts_for_its_token_while_it_waits` in `tests/cluster/test_client_limits.py`.
