# A forked process lost the labels that it had saved

**Found by** an independent test of the SDK. A parent and its forked child added 30 samples three
times through one `Site`, and 60 remained. The child's `send_upload` never returned.

**Cause.** The child shared the directory's lock, and the parent took its transaction for a torn
write. The thread of the event loop does not exist in a child.

**Fix.** A forked process can count, but gets `StateError` from every call that would save or send.

**Tests.** `test_forked_process_counts_but_neither_saves_nor_sends` in
`tests/unit/site/state/test_ownership.py`.
