# A path as the source of labels stopped all saving

**Found by** an independent test of the clients. After `add_labels(source=Path(...))`, every save
raised `TypeError`, and `close` left the directory locked.

**Cause.** The argument entered the state before anything encoded it.

**Fix.** Sources, tags and the site id become plain strings first, and `close` always unlocks.

**Tests.** `test_no_argument_makes_the_state_unwritable_or_unreadable` in
`tests/unit/site/test_labels.py`.
