# An integer as the source of labels made the state unreadable

**Found by** an independent test of the clients. `add_labels(source=1)` succeeded, and every later
start raised `StateError`.

**Cause.** The source was saved unchecked, and decoded as a string.

**Fix.** It is refused with `ValueError`, and a state that has one opens.

**Tests.** `test_no_argument_makes_the_state_unwritable_or_unreadable` in
`tests/unit/site/test_labels.py`.
