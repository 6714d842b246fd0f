# One added line in a file of answers erased earlier answers

**Found by** an independent test of combined features.

**Cause.** The gaps of a file took labels back unless every line was a request.

**Fix.** A statement records whether it answers a request, and no gap takes back an answer. A line is an answer if both
its bounds are within 150 s of a request's, or if half of the file's lines are.

**Test.** `test_added_line_in_a_file_of_answers_removes_no_earlier_answer` in
`tests/unit/site/state/test_label_statements.py`.
