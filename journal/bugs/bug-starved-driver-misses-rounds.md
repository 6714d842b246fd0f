# A fault test failed on an overloaded machine

**Found by** one run of `test_rejoin_while_the_rounds_of_the_payloads_expire` under heavy load. Some of its 150 sites took
part in no round for 64 s.

**Cause.** The process of the simulated sites lacked CPU time. In one failed run, the nodes answered the coordinator in a
median of 0.04 s, while a site needed up to 7 s between reading the round and sending its upload. Rounds last 2 s, so it
got `round_closed` again and again. Such runs can fail before the test injects any fault.

| Copies on two busy cores | Version | Failed |
|---|---|---|
| 4 | 0.3.0 | 4 of 4 |
| 4 | 506134f | 3 of 4 |
| 3 | 0.3.1 | 5 of 6 |
| 3 | 0.3.1, with two site processes | 6 of 6 |

**No fix.** It is no regression, and a second site process did not help. A round must be longer than a read and an
upload take. The test is unchanged.
