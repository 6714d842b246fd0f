"""Keeps the pauses of Python's garbage collector short, and away from the delivery of blends.

A full collection visits every waiting poll and the whole cluster state, and Python would start
several during a close. Only failures leave reference cycles. See journal/recovery.md.
"""

import gc
import logging
import sys
import time
from collections.abc import Callable

logger = logging.getLogger(__name__)

# Python's own trigger counts allocations minus frees, which bounds nothing under a steady load.
YOUNG_INTERVAL_SECONDS = 0.5
# Counting the blocks of a large heap takes 40 ms.
OLD_INTERVAL_SECONDS = 17.0
# A full collection is due when the heap has this many times the blocks that the last one left.
_FULL_COLLECTION_GROWTH = 1.5


class GarbageCollector:
    def __init__(self, is_busy: Callable[[], bool], is_close_near: Callable[[], bool]) -> None:
        self._is_busy = is_busy
        self._is_close_near = is_close_near
        self._block_count = sys.getallocatedblocks()
        gc.disable()

    async def collect_young_objects(self) -> None:
        """Survivors, and objects created during a delivery, wait for a full collection."""
        if not self._is_busy():
            gc.collect(0)
        gc.freeze()

    async def collect_old_objects(self, expected_block_count: int = 0) -> None:
        """A heap of up to `expected_block_count` blocks needs no collection."""
        limit = max(_FULL_COLLECTION_GROWTH * self._block_count, expected_block_count)
        if not (self._is_busy() or self._is_close_near()) and sys.getallocatedblocks() > limit:
            start_time = time.monotonic()
            gc.unfreeze()
            object_count = gc.collect()
            self._block_count = sys.getallocatedblocks()
            seconds = time.monotonic() - start_time
            logger.info("a full collection freed %d objects in %.2f s", object_count, seconds)
