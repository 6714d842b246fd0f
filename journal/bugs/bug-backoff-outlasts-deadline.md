# Beside clients without a backoff, an SDK site slept past its deadline (partly fixed)

**Found by** [a full restart](bug-clients-without-backoff.md) of 12,000 sites on nodes of one core. One of
1,200 SDK sites got its blend 68 s after the close, and 63 s after the restart.

**Cause.** Every attempt has the same chance of a handshake, and the other clients made one each second. This
site made 11 in 60 s. Its last backoff took 14 s, and the nodes were idle for half of them.

**Fix.** The backoff's limit still grows for 22 s, but then falls to 2 s. After 60 s, the deadline has passed,
and it is 15 s as before. A constant 2 s was rejected: shed attempts cost most in the first seconds, when the
whole fleet makes them.

**Cost.** Sites that still wait after 22 s make several times as many attempts. That was not measured at
100,000 sites. A handshake remains a matter of chance, and the next run still had one late blend,
after 16 attempts. A gain in the load itself has therefore not been shown.

**Test.** `tests/unit/site/client/test_timing.py`.
