# One fast monotonic clock closes a round early

**Found by** an audit of the documents, which had excepted this case from the promise that a minority of clocks
cannot close a round early. In a unit test, at a rate of 1.08, a round of 600 s has closed after 560 s. It was not run on real nodes.

**Cause.** An aggregator submits the close once the round's duration has elapsed on its own monotonic clock, so that
slow wall clocks cannot delay it. The first close wins. That clock cannot be stepped, but NTP changes its rate.

**Effect.** Sites that upload in the missing time get `round_closed`, and join the next round. P1 to P3 hold.

**Open.** No fix was tried. Heartbeats already carry each node's countdown, so a close could require a majority of them.

**Test.** `test_the_rate_of_one_clock_closes_no_round_early` in
`tests/unit/rounds/test_fast_monotonic_clock.py`, whose fast case is expected to fail.

**Fixed in 0.4.0** by [one rule for the close](../close-rule.md).
