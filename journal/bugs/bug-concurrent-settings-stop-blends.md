# Two concurrent settings changes stopped all blends

**Found by** an independent test of operations. `--algorithm-version 2` and `--parameter
reference_count=1000` were each valid, and both got 200. Every node then failed to compute each round.

**Cause.** The route validated the settings only before the commit.

**Fix.** [Preconditions](../admin-preconditions.md) refuse the second change. For a log that already has such
settings, or gets them before feature level 4, a round ignores a parameter that its algorithm version
lacks. Release 0.3.0 computed no blend for such a round, so no blend's bytes change. The next settings
change drops the parameter. Repairing the settings in the state machine was rejected, because the rounds
that are already closed would stay without blends.

**Tests.** `tests/unit/routes/test_concurrent_changes.py`, and
`test_a_round_ignores_a_parameter_of_a_later_version` in `tests/unit/aggregation/test_rounds.py`.
