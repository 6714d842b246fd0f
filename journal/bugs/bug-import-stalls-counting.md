# A large import stalled counting

- **Found by:** an independent test of sites, as a lead.
- **Showed as:** With a week of 604,000 recorded rows, an import of 60,400 labels or an `--undo` delayed the next count by 11 to 12 s, and `--now` by 2 s. Release 0.4.0 took 12 to 14 s.
- **Cause:** The import held the model's lock while it read the rows from the disk.
- **Fix:** The import derives the samples from the immutable store, and takes that lock only to call the encoder and to set the result. The longest delay was then 0.15 s, and the import takes as long as before. A separate lock makes `add_samples` wait, so that the import cannot overwrite its samples.
- **Rejected:** Repeating the import if samples were added meanwhile. With a stream of labelled rows it would never end.
- **Test:** `tests/unit/site/test_concurrent_import.py`.
