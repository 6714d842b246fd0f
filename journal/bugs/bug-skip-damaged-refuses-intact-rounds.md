# `--skip-damaged` refused a backup whose rounds were intact

**Found by** an independent test of backups. One flipped bit in `header.json`, the ZIP end record or
`snapshot` cost the whole backup.

**Cause.** The first two were read before the option applied, and the state had no second copy.

**Fix.** With the option, a file that does not open is copied member by member along its local headers.
A lost header is rebuilt from `cluster.toml` and the state. A new backup holds the state twice, and
older readers ignore the copy. A backup without an intact state is still refused.

**Test.** `test_skipping_damage_restores_every_round_despite_damage_outside_of_them`.
