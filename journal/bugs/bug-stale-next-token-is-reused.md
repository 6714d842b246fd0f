# An admin rotation reused an earlier attempt's token

**Found.** An independent test of the operator's tools found it. A failed rotation left
`admin.token.next`, and a later one made it the valid token, although every copy of the directory
since then held it. After a kill at the last step, the next rotation changed nothing.

**Cause.** The command took any saved token for the resumption of its own attempt.

**Fix.** Each run creates a token. Earlier attempts' tokens stay on disk until a success, and serve
only to authenticate, because any of them may have been committed.

**Cost.** None.

**Test.** `test_an_admin_rotation_never_reuses_an_earlier_attempts_token` in
`tests/cluster/test_directory_copies.py`.
