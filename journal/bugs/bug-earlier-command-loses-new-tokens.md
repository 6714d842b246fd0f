# A command of 0.3.1 issued tokens and crashed before it printed them

**Found by** an independent test of upgrades.

**Cause.** After a change it saves the registry, and could not decode a state of feature level 5.

**Fix.** That command tolerates a refusal. So a command now sends the level that it can decode, and a node of level 6 refuses one that sends none. Commands of 0.4.0 send the same bytes as those of 0.3.1, so they too print their result with a warning, and do not update `registry.snapshot`. The encoding of level 4 was no option: 0.3.1 refuses the settings of sites in it.

**Test.** `test_a_released_command_prints_the_token_that_it_has_issued` in `tests/compatibility/test_released_clients.py`.
