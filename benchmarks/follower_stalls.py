"""Measure the longest stall of the event loop while a node catches up with a large fleet's log.

    python benchmarks/follower_stalls.py --sites 1000000

The log and the checkpoint are in memory, so only the follower's own work is timed.
"""

import argparse
import asyncio
import contextlib
import os
import time
from unittest.mock import AsyncMock

import uvloop

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.log.interface import Checkpoint, CompactedError, LogPage
from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.sites import SiteRecord
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import Membership
from protoblend.serving.ipc.process import configure_process

BATCH_SIZE = 256
PAGE_SIZE = 200


class MemoryLog:
    def __init__(self):
        self.entries = []
        self.checkpoint = Checkpoint(0, b"")

    async def read(self, after_index):
        await asyncio.sleep(0.001)
        if after_index < self.checkpoint.log_index:
            raise CompactedError
        entries = self.entries[after_index : after_index + PAGE_SIZE]
        indexed = dict(enumerate(entries, after_index + 1))
        return LogPage(indexed, after_index + len(entries), len(self.entries))

    read_linearizable = read

    async def get_checkpoint(self):
        return self.checkpoint

    def add_receipts(self, round_number, site_ids):
        for start in range(0, len(site_ids), BATCH_SIZE):
            receipts = [
                commands.NewReceipt(site_id, 1, 1, os.urandom(32), "space/256", 0)
                for site_id in site_ids[start : start + BATCH_SIZE]
            ]
            command = commands.CommitReceipts(
                round=round_number, epoch=0, new=receipts, unchanged=[]
            )
            self.entries.append(commands.encode_command(command))

    def add_close(self, round_number):
        command = commands.CloseRound(round=round_number, closed_at=0, is_scheduled=False)
        self.entries.append(commands.encode_command(command))


@contextlib.asynccontextmanager
async def measure_step(label):
    stalls = []

    async def record_stalls():
        while True:
            start_time = time.monotonic()
            await asyncio.sleep(0.002)
            stalls.append(time.monotonic() - start_time)

    task = asyncio.create_task(record_stalls())
    await asyncio.sleep(0)
    yield
    await asyncio.sleep(0.01)
    task.cancel()
    print(f"{label}: {sum(stalls):.2f} s, longest stall {max(stalls):.2f} s")


async def measure_follower(site_count):
    site_ids = [f"site-{os.urandom(6).hex()}" for _ in range(site_count)]
    log, replicator = MemoryLog(), AsyncMock()
    follower = LogFollower(log, replicator, lambda: 0, AsyncMock())
    follower.current_state = create_initial_state(RoundSettings(), Membership(voters={}), 0, None)
    follower.state.raise_versions(commands.NEWEST_VERSIONS)
    follower.state.sites.update((name, SiteRecord(1, False, os.urandom(32))) for name in site_ids)

    async def catch_up(label):
        async with measure_step(label):
            await follower.read_to_head()

    for round_number in (1, 2):
        log.add_receipts(round_number, sorted(site_ids, reverse=round_number == 2))
        await catch_up(f"replay the receipts of round {round_number}")
        log.add_close(round_number)
        await catch_up(f"close round {round_number}")
    replicator.read_payload.return_value = encode_state(follower.state)
    log.checkpoint = Checkpoint(follower.applied_index, b"")
    follower.applied_index -= 1
    await catch_up("replace the state by a checkpoint with both rounds")
    if follower.state.closed_rounds[2].site_count != site_count:
        raise SystemExit("the state lacks receipts")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=200_000)
    site_count = parser.parse_args().sites
    configure_process()
    uvloop.run(measure_follower(site_count))


if __name__ == "__main__":
    main()
