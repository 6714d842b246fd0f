# Checks for reports and overlapping exports cost ordinary files their labels

- **Found by** a review of those checks, before their release. Version 0.4.0 read each file rightly.
- **Symptom:** a timetable whose last periods had one count lost the period in progress: all 26 samples of an exam, or all 71 of a closed day. An event log kept 1 of its last 15 samples. The file of one interval was refused if its counter's clock was 2 s ahead. So were a file with a line for each direction, and one whose side door was used once.
- **Cause:** the present period passed for a placeholder, whatever its count, its length and the file's age. The modification time was exact, and also ended the last event, which is what modifies a log. Any two series with one common interval passed for two exports.
- **Fix:** only a zero of up to an hour can be a present placeholder, and a file that is older than its periods has none. An interval may end 60 s after the export, and the last event holds until the import at most. Each direction is checked alone, and exports with one common interval must continue each other.
- **Still open:** `timetable_looks_like_report` and `report_hides_its_export_time`. See [label-exports](../label-exports.md#intervals-that-have-not-ended).
- **Test:** `tests/unit/site/agent/test_future_lines.py`, and `test_the_two_directions_of_an_interval_are_no_repeat` in `test_label_file.py`.
