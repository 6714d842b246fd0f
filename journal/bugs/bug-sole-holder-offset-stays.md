# Part of a sole holder's offset stays in the blend

**A limit.** The fix below passes the test, but raises the error on recordings.

**Symptom.** One bus holds 11 classes, and eight hold only class 0. The holder's offset differs from a
recipient's by 2.6, and 1.56 of that stays in the recipient's occupied classes.

**Cause.** The alignment estimates a peer's offset from all of its classes. In a class that only this peer
holds, it compares the peer with itself. With `K` equally reliable classes, of which others hold one, it
removes at most `a / (K - a (K - 1))` of the offset. That is 27% for `K = 11` and `alignment` `a = 0.8`.

**Tried.** If one peer that is not suspect supplies every occupied class, each becomes the blend's class 0
plus that peer's difference from its own class 0. The mean error in the test fell to 0.02, and versions 1 to 3
kept their digests. An `alignment` of 0.99 for every blend passes the test too.

The recorded fleets are Wi-CaL's `links`, with one fully labelled link in each room. The other two peers
keep only class 0. Sites count in order, and ± is the standard error over fleets.

| Fleets | Change of MAE | Sites worse / better by over 0.05 |
|---|---|---|
| Recorded, labels of the empty room | **+0.145 ± 0.047** | 17 / 5 of 48 |
| Recorded, no labels | **+0.166 ± 0.062** | 21 / 6 of 48 |
| `deployment`, 20 sites, seeds 901 to 908, `motion` | -0.003 ± 0.008 | 5 / 3 of 160 |
| The same, `latent` | +0.001 ± 0.006 | 1 / 2 of 160 |
| The same, `multipath` | -0.016 ± 0.011 | 3 / 8 of 160 |
| Recorded, labels of the empty room, `alignment` 0.99 instead | **+0.136 ± 0.046** | 17 / 4 of 48 |

The recorded fleets reuse two rooms, so their standard errors are too small.

**Why it failed.** The fix takes a difference between two empty rooms for an offset of every class. That is
exact in the test, and the recordings do not bear it out. Any error in the holder's class 0 also reaches all
other classes whole. With class 0 labelled at another gain than the rest, the error rose from 1.43 to 2.59.
Class 0 is the only shared class, so no other upload shows which of the two cases applies.

Wrong guess: that generated fleets would show the harm. By them alone, the fix would have been kept.

**Test.** `test_offset_of_a_sole_holder_shrinks_beside_empty_rooms` asserts what remains.
