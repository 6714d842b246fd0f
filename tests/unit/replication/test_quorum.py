import asyncio
from types import SimpleNamespace

import pytest

from protoblend.replication import quorum
from protoblend.replication.disk import StoreRequest, StoreResponse
from protoblend.replication.voters import Membership, Voter
from protoblend.storage.segments import SegmentKey
from tests.support.scripted import Clock

MEMBERSHIP = Membership(voters={name: Voter(SimpleNamespace(name=name), name) for name in "abc"})


@pytest.mark.parametrize(("is_needed", "expected"), [(False, [1]), (True, [1, 2])])
async def test_a_lagging_node_gets_only_writes_that_need_it(monkeypatch, is_needed, expected):
    async def store_locally(request):
        return StoreResponse("a")

    async def send_request(address, request):
        if address.name == "c":
            numbers.append(request.key.number)
            await has_caught_up.wait()
        elif is_needed and request.key.number == 2:
            raise quorum.UnavailableError("node b is down")
        return StoreResponse(address.name)

    def start_write(number):
        request = StoreRequest(SegmentKey("uploads", number), {b"digest": b"payload"})
        return asyncio.create_task(writer.write(request, MEMBERSHIP, ["b", "c"]))

    monkeypatch.setattr(quorum, "time", clock := Clock())
    numbers, has_caught_up = [], asyncio.Event()
    writer = quorum.QuorumWriter("a", store_locally, send_request)
    await start_write(1)
    clock.seconds += 2
    write = start_write(2)
    for _ in range(20):
        await asyncio.sleep(0)
    assert (numbers, write.done()) == ([1], not is_needed)
    has_caught_up.set()
    await write
    assert numbers == expected


@pytest.mark.parametrize(("is_verified", "is_lost"), [(True, True), (False, False)])
async def test_a_disk_that_reads_nothing_shows_no_loss(is_verified, is_lost):
    async def store_records(name, request):
        return StoreResponse(name, request.references, is_verified)

    writer = quorum.QuorumWriter(
        "a",
        lambda request: store_records("a", request),
        lambda address, request: store_records(address.name, request),
    )
    request = StoreRequest(SegmentKey("uploads", 2), {}, [(1, 7)])
    holder_ids = (await writer.write(request, MEMBERSHIP, ["b", "c"]))[1, 7]
    assert (not holder_ids) is is_lost
