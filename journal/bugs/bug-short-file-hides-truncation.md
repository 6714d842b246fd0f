# A cut last time was accepted in a short file

**Found by** a review of the changed tests. A file of up to eight rows that ended within its last time
was read as complete.

**Cause.** The check compares the length of the last cell with those of at least eight earlier rows.

**Fix.** One earlier row is enough if the time has lost its minutes, or digits of a Unix time.

**Limit.** A feature column with the values 22, 23 and 2 is a complete file, and also the first bytes of one
with 22, 23 and 24. So is a label column. No reader can accept the first and refuse the second, and many
editors write no last line end.

**Test.** `tests/unit/csv_input/test_truncation.py`.
