import gc
import sys
import weakref

from protoblend.serving.ipc.garbage import GarbageCollector


class Cycle:
    def __init__(self):
        self.reference = self


async def test_old_cycles_are_collected_once_the_heap_has_grown_and_the_node_is_idle(monkeypatch):
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: block_count)
    block_count, is_busy, is_close_near = 100, False, False
    try:
        collector, cycle = GarbageCollector(lambda: is_busy, lambda: is_close_near), Cycle()
        await collector.collect_young_objects()
        old, young = weakref.ref(cycle), weakref.ref(Cycle())
        del cycle
        await collector.collect_young_objects()
        assert young() is None
        await collector.collect_old_objects()
        block_count, is_busy = 200, True
        await collector.collect_old_objects()
        is_busy, is_close_near = False, True
        await collector.collect_old_objects()
        assert old() is not None
        is_close_near = False
        await collector.collect_old_objects()
        assert old() is None
    finally:
        gc.unfreeze()
        gc.enable()
