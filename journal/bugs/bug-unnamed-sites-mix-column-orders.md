# Sites without feature names mixed column orders

- **Found by** an independent test of the SDK, and known since 0.4.0.
- **Symptom:** two `Site`s with `create_encoder` and no `feature_names` shared one space, whatever the order of their columns. A data frame in another order than `feature_names` was read by position.
- **Cause:** nothing declared the order. Swapped columns give the rows of a room with swapped signals, so no check of the values can find them.
- **Fix:** such a site uploads no prototype and no mean, applies no new blend, and logs what to pass. It keeps its earlier blend, so that an unlabelled site still counts. A private space for each site would have published prototypes that nobody uses. A data frame that has a feature's name at another index is refused. Reordering it instead would silently misalign the saved samples of a program that has always passed that order.
- **Test:** `test_site_without_names_counts_but_shares_nothing` in `tests/unit/site/test_foreign_blends.py`, and `test_data_frame_in_another_column_order_is_refused` in `tests/unit/site/test_spaces.py`.
