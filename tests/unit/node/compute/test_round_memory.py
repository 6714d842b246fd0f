"""A node that computes nothing must not accumulate rounds in memory."""

import asyncio
from types import SimpleNamespace

from protoblend.node.compute.inputs import RoundData
from protoblend.node.compute.job import RoundJob
from protoblend.node.compute.pool import ComputePool
from protoblend.node.monitoring.metrics import Metrics
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload, encode_canonical
from protoblend.replication.upload_buffer import UploadBuffer
from protoblend.storage.segments import SegmentKey


def test_a_node_that_has_lost_the_log_keeps_only_the_newest_rounds():
    buffer = UploadBuffer()
    buffer.discard_rounds_below(1)
    payload = encode_canonical(create_upload("test", [0], [3], [[1.0]]))
    for round_number in range(1, 21):
        buffer.add_records(SegmentKey("uploads", round_number), {b"digest": payload})
    assert [number for number in range(21) if buffer.get_uploads(number)] == [18, 19, 20]


async def test_a_retired_job_ends_although_the_kernel_failed_its_check():
    is_loaded = asyncio.Event()

    async def load_round(round_number):
        is_loaded.set()
        return RoundData(RoundRecord(round=round_number), {}, {})

    pool = ComputePool(1, 0, is_verified=asyncio.Event())
    job = RoundJob(1, SimpleNamespace(load_round=load_round), pool, Metrics())
    await is_loaded.wait()
    job.retire()
    await asyncio.wait([job.task], timeout=5)
    assert job.task.done()
