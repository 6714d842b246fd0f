# A blend never expired while all later ones were empty

**Found by** an independent test of the clients. A site still counted with it after the promised two
weeks.

**Cause.** Only a blend with classes made the earlier one age.

**Fix.** An empty blend drops one that is over 1,584 rounds older, which are 11 days.

**Tests.** `test_last_blend_expires_in_the_second_week_of_empty_blends` in
`tests/unit/site/test_foreign_blends.py`.
