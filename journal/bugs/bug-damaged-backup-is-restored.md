# A damaged backup was restored without one of its rounds

**Found.** An independent test of backups found it. After one flipped bit in a member's name,
`restore` exited with 0, and round 3 was lost.

**Cause.** Members were found by their names, so a renamed one was never read and never checked.

**Fix.** Every member is read, which compares its two copies of the name. A damaged comment length
could hide the next entries in the same way, so a comment counts as damage. A new backup also lists
its members in `members.json`.

**Cost.** A backup has one more member, which earlier releases ignore.

**Test.** `test_damage_that_hides_a_member_is_refused` in `tests/unit/admin/backup/test_backups.py`.
