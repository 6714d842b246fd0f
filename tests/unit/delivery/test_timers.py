import time

from protoblend.delivery.timers import TimerBuckets
from tests.support.cluster import wait_until


async def test_only_the_items_that_remain_in_a_bucket_expire():
    expired, now = [], time.monotonic()
    timers = TimerBuckets(expired.append)
    timers.remove_item("alone", timers.add_item("alone", now))
    timers.add_item("late", now + 0.1)
    tick = timers.add_item("early", now)
    timers.remove_item("removed", timers.add_item("removed", now))
    await wait_until(lambda: {"early", "late"} <= set(expired), 20, 0.01)
    timers.remove_item("early", tick)
    assert sorted(expired) == ["early", "late"]
