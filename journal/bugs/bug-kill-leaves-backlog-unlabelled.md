# After a kill, most hours of a backlog never got their labels

**Found by** an independent review of labels, with a real agent.

An agent with an imported timetable read five hours of buffered rows, and was killed within five minutes. After the
restart, only the last two hours had samples.

**Cause.** A start applied the statements only to the two hours that had arrived last.

**Fix.** It also applies them to every hour that has arrived since the previous process's last scan of its rows.
A backlog that arrives in the five minutes before an hourly scan, with a kill in between, still waits for the next import.

**Test.** `test_label_reaches_every_hour_of_a_backlog_after_a_kill`.
