# `--replace` removed nothing after 64 other files

**Found by** an independent test of the SDK. With one file an hour, a correction 64 hours later left
6 wrong samples.

**Cause.** The state kept only the last 64 sources.

**Fix.** A source stays in [the ledger](../label-ledger.md) for as long as it covers a recorded row.

**Tests.** `test_replace_reaches_the_oldest_of_many_sources` in
`tests/unit/site/state/test_label_import.py`.
