# Concurrent first starts got different secrets

- **Found by** a review of the device's secret.
- **Symptom:** of four processes that started together on a new device, two kept a secret that the file no longer held. A file of 32 zeros was accepted as the secret, and a relative `XDG_STATE_HOME` put the file in the working directory.
- **Cause:** each process checked for the file and then replaced it, without a lock. Only its size was validated.
- **Fix:** the check and the write hold a lock on the directory. A file of one repeated byte is replaced, and a relative path is ignored.
- **Test:** `tests/unit/site/samples/test_mask_secret.py`.
