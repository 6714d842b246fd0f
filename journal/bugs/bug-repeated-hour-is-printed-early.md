# The repeated hour's counts were printed an hour early

- **Found by:** an independent test of the site agent.
- **Showed as:** with `--time-zone`, both 02:00 hours at the end of daylight saving time had the first one's
  Unix times, and `--every` printed the same periods twice.
- **Cause:** the output always took the earlier of a local time's two meanings.
- **Fix:** the device's clock decides for a live row, and otherwise the order of the rows. A recording that
  starts within that hour has no times until its clock steps back or leaves the hour.
- **Test:** `test_repeated_hour_is_printed_with_its_true_times`.
