# Some tags passed `create_upload`, and then broke `send_upload`

**Found by** an independent test of the clients. A `numpy.str_` raised `StateError` when the outbox was
saved, an integer raised `TypeError`, and a key that was added to `upload.tags` later made the call time out
although the upload was committed.

**Cause.** Types were checked only when a node decoded a body, and msgspec encodes no subclass of `str`.
`encode_canonical` relied on the order of a mutable dictionary, so the site expected another digest.

**Fix.** `create_upload` converts subclasses and refuses other types, and `encode_canonical` sorts.

**Test.** The three tests of strings and tags at the end of `tests/unit/protocol/test_uploads.py`.
