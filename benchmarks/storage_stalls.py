"""Measure each storage step of a state process with a large fleet: its CPU time and longest stall.

    python -m benchmarks.storage_stalls --sites 1000000

One aggregator runs in this process, without front ends or a kernel. Round 1 stores every upload,
and in each later round 3% of them change. A stall is the longest iteration of the event loop.
"""

import argparse
import asyncio
import contextlib
import random
import struct
import tempfile
import time
import tracemalloc
from pathlib import Path

import uvloop

from protoblend.control.archive import checkpointer
from protoblend.control.state.commands import decode_command
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.uploads import compute_digest
from protoblend.serving.ipc.messages import UploadContent
from protoblend.serving.ipc.process import configure_process
from tests.support.scripted import ScriptedCluster
from tests.support.scripted_ingest import ScriptedIngest, enroll_sites

CHANGED_FRACTION = 0.03
UPLOADS_IN_FLIGHT = 1024


@contextlib.asynccontextmanager
async def measure_step(title):
    stall_seconds = 0.0

    async def watch_loop():
        nonlocal stall_seconds
        while True:
            start_time, start_cpu_seconds = time.monotonic(), time.process_time()
            await asyncio.sleep(0.002)
            # The CPU time leaves out waits for a core of a busy machine.
            seconds = min(time.monotonic() - start_time, time.process_time() - start_cpu_seconds)
            stall_seconds = max(stall_seconds, seconds)

    watcher, cpu_seconds = asyncio.create_task(watch_loop()), time.process_time()
    await asyncio.sleep(0)
    yield
    await asyncio.sleep(0.005)
    watcher.cancel()
    print(f"{title}: {time.process_time() - cpu_seconds:.2f} s of CPU, stall {stall_seconds:.3f} s")


async def send_uploads(ingest, site_ids, revisions, size_bytes):
    indexes = random.sample(range(len(site_ids)), len(site_ids))
    async with measure_step("  ingest"):
        for start in range(0, len(indexes), UPLOADS_IN_FLIGHT):
            replies = []
            for index in indexes[start : start + UPLOADS_IN_FLIGHT]:
                payload = struct.pack("<II", index, revisions[index]).ljust(size_bytes)
                digest = compute_digest(payload)
                content = UploadContent(digest, "test/256", payload, int.from_bytes(digest[-8:]))
                replies.append(ingest.put_upload(site_ids[index], content))
            assert all([(await reply).is_new for reply in replies])


def measure_receipts(snapshot, entries, site_count):
    """Print what every node spends to apply `entries`, which are one round's receipts."""
    for is_traced in (False, True):
        state, cpu_seconds = decode_state(snapshot), time.process_time()
        if is_traced:
            tracemalloc.start()
        for entry in entries:
            state.apply(decode_command(entry))
        if is_traced:
            print(f"  a receipt: {tracemalloc.get_traced_memory()[0] / site_count:.0f} bytes")
            tracemalloc.stop()
        else:
            print(f"  a receipt: {1e6 * (time.process_time() - cpu_seconds) / site_count:.1f} us")


async def measure_steps(directory, arguments):
    site_ids = [f"site-{index:07d}" for index in range(arguments.sites)]
    revisions = [0] * len(site_ids)
    async with ScriptedCluster(directory, names="a") as cluster:
        node = cluster.nodes["a"]
        await enroll_sites(cluster, site_ids)
        for round_number in (1, 2, 3):
            print(f"round {round_number}")
            snapshot, entry_count = encode_state(node.follower.state), len(cluster.log.entries)
            await send_uploads(ScriptedIngest(node), site_ids, revisions, arguments.upload_bytes)
            if round_number == 3:
                measure_receipts(snapshot, cluster.log.entries[entry_count:], len(site_ids))
            async with measure_step("  manifest and checkpoint"):
                await node.checkpointer.maintain_log()
            async with measure_step("  close"):
                await cluster.close_round()
            async with measure_step("  repair"):
                await node.repairer.repair()
            revisions = [value + (random.random() < CHANGED_FRACTION) for value in revisions]
        async with measure_step("restart: load the state"):
            node = await cluster.start_node("a")
        async with measure_step("restart: repair"):
            await node.repairer.repair()
        async with measure_step("restart: load a manifest"):
            manifest = await node.archive.get_manifest(2)
        keys = list(manifest.iterate_payload_keys())[::6]
        async with measure_step("restart: read a sixth of the uploads"):
            assert len(await node.reader.read_uploads(keys)) == len(keys)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=200_000)
    parser.add_argument("--upload-bytes", type=int, default=3600)
    arguments = parser.parse_args()
    configure_process()
    checkpointer._SEAL_DELAY_SECONDS_PER_SITE = checkpointer._CHECKPOINT_PAUSE_SECONDS_PER_ROW = 0
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_steps(Path(directory), arguments))


if __name__ == "__main__":
    main()
