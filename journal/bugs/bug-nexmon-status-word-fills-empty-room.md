# Nexmon's status words were read as subcarriers

- **Found by:** an independent test of raw CSI input.
- **Showed as:** An empty room was occupied at about -64 dBm on a BCM4366c0.
- **Cause:** The firmware overwrites three words with the PHY's status. As a packed float, the RSSI in one of them had an ordinary amplitude.
- **Fix:** On every chip, those words and the guard subcarriers are left out by index.
- **Test:** `test_nexmon_status_words_are_no_subcarriers`.
