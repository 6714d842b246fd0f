# A remark hid a repeated interval of a door export

**Found by** a review of the label import. Two lines of one interval were both counted if one had a note.

**Cause.** A remark was taken for the name of a door, and was part of the text by which equal lines are found.

**Fix.** Both checks for repeats leave out the columns of remarks, also if they are ignored.

**Open: `ignored_column_hides_repeated_interval`.** Any other ignored column may name the door, and
`--ignore-column` is how doors are added up. Two overlapping exports with a column `export` have the form
of two doors that omit their intervals of zeros.

**Tests.** `test_remarks_do_not_hide_a_repeated_interval` and `test_remarks_do_not_hide_a_repeated_export` in
`tests/unit/site/agent/test_label_file.py`.
