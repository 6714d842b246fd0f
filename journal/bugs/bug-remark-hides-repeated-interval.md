# A remark hid a repeated interval of a door export

**Found by** a review of the label import. Two lines of one interval were both counted if one had a note.

**Cause.** A remark was taken for the name of a door, and was part of the text by which equal lines are found.

**Fix.** Both checks for repeats leave out the columns of remarks, also if they are ignored.

**Other ignored columns** hid a repeat too, because `--ignore-column` is how doors are added up. Now a column must show that
it names doors: by its name, or by having few values whose series are no copies. Two series are copies if they agree where
they overlap, except in the last interval. Requiring the name would have refused every working file with a column `Eingang`.
The price is a refusal of such a file if one door has only one line, or if two count alike. Renaming the column settles it.

**Open: `ignored_column_hides_repeated_interval`.** Exports that differ in several common intervals have the form of two doors.

**Tests.** `test_remarks_do_not_hide_a_repeated_interval` and the tests after it in
`tests/unit/site/agent/test_label_file.py`.
