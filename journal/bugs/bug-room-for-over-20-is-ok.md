# In a room for over 20 people, 30 were counted as 20 with the status `ok`

**Found by** an independent test of a pilot, with `--capacity 32`.

**Cause.** The capacity was clipped to the highest class before anything read it, so 32 ruled out a fuller room exactly as 20 does. Intervals ended at 20 too.

**Fix.** `max_occupancy` keeps the declared capacity for the risk of a fuller room and for intervals. Only the classes are clipped. A site without a capacity still assumes 20.

**Test.** `test_room_for_over_20_people_may_be_fuller_than_the_highest_class`.
