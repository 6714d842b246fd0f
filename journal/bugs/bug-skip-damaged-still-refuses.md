# `--skip-damaged` still missed intact members

**Found by** an independent test of [the first repair](bug-skip-damaged-refuses-intact-rounds.md). A
damaged first signature cost the whole backup, and a damaged name or length in the ZIP directory cost
intact rounds.

**Cause.** The repair ran only if the file did not open, and used only the local headers.

**Fix.** It also runs if the list of members is wrong, and takes each member from the local headers or
the central directory, whichever leads to it.

**Test.** Three more cases of
`test_skipping_damage_restores_every_round_despite_damage_outside_of_them`.
