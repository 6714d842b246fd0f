# A removed admin's open requests still took effect

**Found by** an independent test of access control. An admin sent request heads before its removal, and
the bodies 10 s after it. It read an upload, deleted a site and changed the settings.

**Cause.** The token was checked only before the body arrived.

**Fix.** It is checked again after the body, which costs one read of the log. A change is also refused by
the state machine if the operators have changed since: see [preconditions](../admin-preconditions.md).

**Tests.** `test_a_body_that_arrives_after_the_operator_s_removal_is_refused`, and each pair with `remove`,
in `tests/unit/routes/test_concurrent_changes.py`.
