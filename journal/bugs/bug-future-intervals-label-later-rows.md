# A report's future intervals labelled the rest of the day

- **Found by** an independent test of the agent.
- **Symptom:** a door counter's report for today, exported at noon with 8 people in the room, had zeros for the later intervals. The site learned 180 rows of the empty room as 8, and its error rose from 0.05 to 2.35.
- **Cause:** statements reach rows that are recorded after their import, and nothing told a measurement from a timetable.
- **Fix:** a door counter's labels end at the export, and so do a report's repeated future counts. See [label-exports](../label-exports.md#intervals-that-have-not-ended).
- **Test:** `tests/unit/site/agent/test_future_lines.py`.
