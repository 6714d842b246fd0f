# `14.30` was read as 14:00

**Found by** an independent test of the clients.

**Cause.** A clock of unknown form went to `datetime.fromisoformat`, which reads `.30` as 0.3 s.

**Fix.** One pattern must match the whole clock, and `fromisoformat` sees only normalized text. Dots may
separate hours, minutes and seconds. `14.3` is refused.

**Tests.** `test_spellings_of_one_time` and `test_ambiguous_time_is_refused` in `tests/unit/site/agent/test_times.py`.
