# A child that hung while it started was kept for 60 s

**Found by** an independent test of a node's processes.

**Cause.** Every child that had not answered yet counted as busy.

**Fix.** One rule holds from the start: a child is busy only while it uses CPU time. Before its first answer any amount
counts, because it may be importing from a cold disk.

**Test.** `test_a_child_that_hangs_before_its_first_answer_is_killed_after_4_seconds`.
