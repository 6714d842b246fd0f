# Valid ESP32 lines were skipped

- **Found by:** an independent test of raw CSI input.
- **Showed as:** ESP32-CSI-Tool gave no counts after 11.6 days of uptime, and esp-radar's log was refused.
- **Cause:** The pattern of the metadata had no exponent, and only three column lists were known.
- **Fix:** Exponents, esp-radar's columns and its Base64 arrays are read. A header defines other columns.
- **Test:** `test_each_esp32_log_gives_the_same_packet`.
