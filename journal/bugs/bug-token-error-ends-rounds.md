# An error in the token function ended a site's rounds

**Found by** an independent test of the agent. After one `CalledProcessError`, no blend came in 80 s
of 3 s rounds, and `start()` did nothing.

**Cause.** The loop read the token outside its `try`, and only `OSError` and `ValueError` were
converted.

**Fix.** Every error of the function is an `AuthenticationError`, and `start()` replaces a loop that
has ended.

**Tests.** `test_error_in_the_token_function_does_not_end_the_rounds` in
`tests/unit/site/test_interruptions.py`.
