# The interval of a full room without labels missed

**Found by** an independent test on Wi-CaL. 8 to 10 people were counted as 2.7, and 54% of the intervals missed.

**Cause.** Part of the crowd's rows were quiet, and were taken for the empty room although the blend put
them high on the curve. That guess then halved the interval, as a certain empty room does.

**Fix.** Such a guess adds the count that the blend gives those rows to every deviation; 27% now miss.
Steady rows also move a curve without labels only as far as their count varies or they may be empty.
That took `crowded` from 2.36 to 2.10, and its `motion` version from 2.97 to 1.95.

**Still open.** The count of such a room stays too low, and adapting can raise its error. These attempts failed:

| Steady rows move a curve without labels | `full` | `crowded` | What got worse |
|---|---|---|---|
| Fully, as before | 2.19 | 2.36 | |
| Along it only if the count varies, even beside an empty room | 2.09 | 2.36 | `hotel` 1.76 to 2.20 |
| By the square of the spanned share | 2.17 | 2.08 | `latent` deployment 1.33 to 1.75 |
| Only if they may be empty | 2.17 | 1.89 | `latent` deployment 1.90, `motion` 2.23 to 2.46 |

**Tests.** `test_interval_of_a_full_room_without_labels_covers_a_crowd_that_is_quiet_at_times`.
`test_adapting_does_not_raise_the_error_of_a_full_room_without_labels` is expected to fail.

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.
