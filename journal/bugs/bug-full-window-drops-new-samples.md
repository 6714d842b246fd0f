# A full window dropped new samples

- **Found by:** an independent test of sites, as a lead.
- **Showed as:** After 20,000 samples, 30% of the next 300 were gone when `add_samples` returned, although older ones remained. Release 0.4.0 does the same.
- **Cause:** A block expires a pseudorandom number of samples after its arrival, up to 8,192, so that the window spans more days. A window of 2,048 can keep only the longer-lived blocks, so a block with a short extension had expired when it arrived.
- **Fix:** The newer half of each class's blocks is never evicted. The older half still leaves by its expiry. With equal classes, the oldest samples are about 5,100 arrivals old instead of 5,800, by calculation.
- **Rejected:** Evicting strictly by age gives up the earlier days. Shorter extensions would still drop new samples of a class that gets most of the labels.
- **Test:** `test_full_window_keeps_the_newest_samples_and_some_old_ones`.
