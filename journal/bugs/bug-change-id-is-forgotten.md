# A repeated change took effect again

**Found by** an independent test of limits. After 1,024 other changes, a repeated enrollment gave a
revoked site a valid token. A test of faults found that overlapping attempts created a join token
twice, and reported its revocation as refused.

**Cause.** The state kept the last 1,024 identifiers, and only the receiving node compared them. A
review of the other routes found that a repeated enrollment set its tags again, a repeated change of
settings answered with settings that were not in force, and a repeated removal of an operator got
404.

**Fix.** From feature level 6 on, [the state machine keeps each identifier for 30 days, and checks
it itself](../change-identifiers.md). Tags that need log entries of their own get identifiers
derived from the request's.

**Test.** `tests/unit/routes/test_repeated_changes.py`.
