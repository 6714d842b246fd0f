# Selectors and the report split a room type by its spellings

**Found by** an independent test of mixed workflows. `--room-type hotel_room` missed `Hotel Room`.

**Cause.** They ignored only letter case, but the algorithm also ignores spaces and punctuation.

**Fix.** All use the algorithm's function. The report shows the spelling of its previous round while
a site has it, so that the cohort keeps its history, and otherwise the commonest.

**Test.** `test_spellings_of_a_room_type_are_one_cohort_that_keeps_its_name` in
`tests/unit/reporting/test_table_loader.py`.
