# The 12-bit CSI of an ESP32-C5 hid people

- **Found by:** an independent test of raw CSI input.
- **Showed as:** Two moving people were counted as 0, and `inspect` called the log usable.
- **Cause:** The two bytes of a component were read as two components.
- **Fix:** The bytes are joined. A packet whose bytes were scaled one by one is skipped, with the build option that avoids it.
- **Test:** `test_12_bit_components_are_joined` and the two tests after it.
