# A definition's body was read before its token was checked

**Found by** a review of the change that moved definitions to the front ends.

**How it showed.** With an invalid token and a withheld body of 1 MB, a node of 0.4.0 answered 401 at once. The new code gave no answer, and waited for the body. It also decompressed
and decoded up to 1 MB for anyone.

**Cause.** Uploads first ask the state process about a connection whose token is unknown. The new route had copied their reading of the body, but not that step.

**Fix.** On such a connection, the front end sends `CheckToken` first. An agent's definition follows its other requests, so it needs no further call. Both routes now share `serving/http/bodies.py`.
A join's body still precedes the decision, as in 0.4.0, because its secret can stand in for an expired join token.

**Test.** `test_a_definition_with_an_invalid_token_is_refused_unread` in `tests/unit/node/frontend/test_site_api.py`.
