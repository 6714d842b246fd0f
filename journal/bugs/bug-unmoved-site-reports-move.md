# An unlabelled empty room was reported as a move

**Found** while fixing [unnoticed moves](bug-move-goes-unnoticed.md): 22 of 788 sites reported one without
having moved. Half of them had no label of the empty room.

**Cause.** Every run then mixes short visits with empty rows, which are far from the labelled curve.

**Tried.** Without that label, the distance also omitted the rows' principal direction across the curve, which
leads to the empty room. To count noticed moves, each site got the rows of two other sites.

| Omitted direction | False reports | Noticed, of 1,010 |
|---|---|---|
| **None** | 22 | 692 |
| The first, without a label of class 0 | 11 | 685 |
| The first, at every site | 5 | 642 |
| The first two, at every site | 1 | 624 |

**Open.** The second row was undone, since it [hid real moves](bug-move-without-class-0-is-missed.md).
Its 11 sites have a drift as large as the offset of a similar room.

**Tests.** `test_mostly_empty_room_without_its_label_is_no_move` is expected to fail. See also
`test_move_is_noticed_without_a_label_of_the_empty_room`.

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.
