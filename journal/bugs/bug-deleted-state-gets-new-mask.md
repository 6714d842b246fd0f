# A deleted state got a new mask, and correlated columns averaged it out

- **Found by** a review of the mask with a secret.
- **Symptom:** the same samples gave another prototype after each deletion of the state, so 100 deletions halved their error. One upload of 32 proportional columns identified a block more often than its exact mean.
- **Cause:** only the state had the secret, and each feature's noise was independent.
- **Fix:** the device keeps the secret, and a block's common factor has noise of its own. See [keyed-masking](../keyed-masking.md#second-step).
- **Test:** `test_device_keeps_its_own_secret_when_the_state_is_deleted`, and the tests of proportional columns and of three fixed sets of rows, in `tests/unit/site/samples/test_upload_privacy.py`.
