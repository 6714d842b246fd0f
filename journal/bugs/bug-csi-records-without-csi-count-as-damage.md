# Valid records without CSI counted as damage

- **Found by:** an independent test of raw CSI input.
- **Showed as:** A pcap file lost each packet before an LLC frame. An Atheros log that started without CSI had an unknown format. Intel logs had both faults.
- **Cause:** A header was valid only with one of five EtherTypes or two record codes, and detection needed a packet with CSI.
- **Fix:** Any EtherType and every code of the tool is a record if another header follows it. Records without CSI identify a format.
- **Test:** `test_other_frames_in_a_pcap_file_cost_no_packet`, `test_other_records_in_an_intel_log_cost_no_packet` and `test_a_log_may_start_with_many_records_without_csi`.
