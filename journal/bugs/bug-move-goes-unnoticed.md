# A move to a room with steady rows was not noticed

**Found by** an independent test of counting. None of ten sites reported an offset of three standard
deviations, so each kept publishing its former room's prototypes.

**Cause.** Steady rows were never a move, because they may show one count that was never labelled. A
weak signal looks steady at any occupancy. The empty night before the move, the first guess, played no part.

**Fix.** If the empty room is labelled, steady rows are a move once they are farther from the curve than
its length and than their distance along it. All ten sites report the move, and none the night. Among 788
sites that had not moved, the rule added no report.

**Still open.** A similar room has a distance of about 0.9 ([recorded-csi](../recorded-csi.md)), but 22 of
those 788 sites exceed that without a move, before and after this fix. Seven are recorded ones, at 1.0 to
14; nine have an unlabelled empty room with short visits. No limit separates the two.
A fix of those nine was [tried and undone](bug-unmoved-site-reports-move.md).

**Tests.** `test_move_to_another_room_is_noticed` and `test_steady_count_far_beyond_the_labels_is_no_move`.
The two tests between them show what is open.

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.

**Limit.** I tried other limits on Wi-CaL. Each link was labelled on one day, and then got the rows of another day: its own, those of another link in its room, or those of the other room.

| Limit | Own rows reported as a move, of 48 | Another link noticed, of 72 | The other room noticed, of 96 |
|---|---|---|---|
| 0.1 | 23 | 72 | 93 |
| 0.2 | 14 | 72 | 93 |
| 0.3 | 5 | 70 | 91 |
| 0.45 | 3 | 68 | 84 |
| 0.6 | 2 | 65 | 78 |
| **0.9** | 1 | 56 | 65 |
| 1.5 | 1 | 31 | 45 |

The two distributions overlap: a limit that reports half of the unmoved days still misses moves. The limit stays at 0.9, because 22 of the 788 unmoved sites above already exceed it.
The former expected failure demanded a move for the offset that `test_move_to_another_room_is_noticed` must accept as drift, from the same generator and seed.
`test_counts_after_a_move_to_a_similar_room_are_right_or_marked` asserts that the site reports no move, that its `ok` counts are within 1, and that its intervals cover the truth.
