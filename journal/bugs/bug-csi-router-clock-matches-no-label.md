# A live pcap from a router with an unset clock matched no label

- **Found by:** an independent test of raw CSI input.
- **Showed as:** rows dated years ago, which no label matched. No message named a remedy.
- **Cause:** any time after 2001 counted as true, but a router starts at the date of its firmware.
- **Fix:** if rows arrive at the pace of their own clock, and that clock is over 10 minutes off, they are dated
  by their arrival. A piped recording arrives faster, and keeps its times. A smaller error cannot be told from a
  steady delay in a buffer, so it stays.
- **Test:** `test_live_packets_of_a_wrong_clock_get_the_time_of_arrival`.
