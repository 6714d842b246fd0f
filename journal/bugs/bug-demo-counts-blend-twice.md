# The demo reported 600 blends, but checked 400

- **Found by** a run of `protoblend demo` on a busy machine. On two busy cores, one of two runs checked 500.
- **Cause:** the check was right. A driver process needs 6.5 s of CPU time to apply the blends of its 100 sites, and a round lasts 12 s. With half a core, its uploads missed the last round. Each site then fetched the blend that it already had, and the progress line counted that again.
- **Fix:** a blend counts once, and the driver says how many sites missed the last round.
- **Test:** `test_site_that_misses_the_last_round_does_not_count_its_blend_again` in `tests/unit/simulation/load/test_simulated_site.py`.
