"""The `recovery` section of interfaces.py: restore, restart and rejoin."""

import asyncio
import itertools
import os
import shutil
import time

import msgspec
import numpy as np
from interface_support import (
    create_session,
    generate_fleet,
    generate_shaped_upload,
    print_times,
    record_time,
    require_equal,
    use_cores,
)
from node_usage import NodeUsage

from protoblend.config.node import RESTORE_FILE, load_node_bundle
from protoblend.control.state.machine import ClosedRound
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.rounds import Manifest, RoundRecord
from protoblend.protocol.uploads import (
    compute_digest,
    encode_canonical,
    encode_upload,
)
from protoblend.simulation.load.http_session import format_upload_path
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentStore

UPLOAD_SHAPE = (9, 256)
RECOVERY_TIMEOUT_SECONDS = 3600
UPLOAD_INTERVAL_SECONDS = 0.02


def write_history(data_directories, state, uploads, round_count):
    """Write a restorable state of `round_count` equal rounds, and return its size in bytes.

    The upload segments are hard links to one file, so nodes read them from the page cache.
    """
    payloads = {compute_digest(body): body for body in map(encode_canonical, uploads.values())}
    columns = {"site_ids": list(uploads), "sequences": [1] * len(uploads)}
    stores = [SegmentStore(path / SEGMENT_DIRECTORY) for path in data_directories]
    for store in stores:
        store.append(SegmentKey("uploads", 1), payloads)
    state.closed_rounds, state.unsealed_rounds, state.oldest_upload_round = {}, {}, 1
    for number in range(1, round_count + 1):
        manifest = Manifest(record=RoundRecord(round=number), digests=b"".join(payloads), **columns)
        payload = msgspec.msgpack.encode(manifest)
        state.closed_rounds[number] = ClosedRound(
            strategy="peer",
            closes_at=0,
            closed_at=0,
            site_count=len(uploads),
            upload_count=len(uploads),
            manifest_digest=compute_digest(payload),
        )
        for store in stores:
            store.append(SegmentKey("manifest", number), {compute_digest(payload): payload})
            if number > 1:
                os.link(store.directory / "1.uploads", store.directory / f"{number}.uploads")
    for path in data_directories:
        (path / RESTORE_FILE).write_bytes(encode_state(state))
    return sum(path.stat().st_size for path in stores[0].directory.iterdir())


async def send_uploads_during(operation, label, local, admin, tokens):
    """Upload to all nodes but the last until `operation` ends, and print the latencies."""
    session = create_session(local, urls=local.cluster.urls[:-1])
    round_number = (await admin.get_current_round()).round
    task, seconds = asyncio.ensure_future(operation), []
    while not task.done():
        site_id, token = next(tokens)
        path = format_upload_path(site_id, round_number, time.time_ns() // 1000)
        body = encode_upload(generate_shaped_upload(UPLOAD_SHAPE))
        start_time = time.perf_counter()
        await session.send_until_answered(site_id, token, path, body)
        seconds.append(time.perf_counter() - start_time)
        await asyncio.sleep(UPLOAD_INTERVAL_SECONDS)
    await session.close()
    await task
    median, p99, maximum = 1000 * np.percentile(seconds, [50, 99, 100])
    print(f"{len(seconds)} uploads {label}: p50 {median:.1f}, p99 {p99:.0f}, max {maximum:.0f} ms")


async def measure_recovery(local, admin, arguments):
    """Time a node from its start until it is ready. This replaces the cluster's data."""
    cores = {name: os.sched_getaffinity(local.get_pid(name)) for name in local.node_names}
    data_directories = {
        name: load_node_bundle(local.cluster.get_bundle_directory(name)).data_directory
        for name in local.node_names
    }

    def start_nodes(names):
        for name in names:
            with use_cores(cores[name]):
                local.start_node(name)
        local.wait_until_ready(names, RECOVERY_TIMEOUT_SECONDS)

    uploads = generate_fleet(arguments.sites)
    tokens = itertools.cycle((await admin.change_sites(uploads)).items())
    state = decode_state(await admin.get_snapshot())
    for round_count in arguments.retained_rounds:
        local.stop()
        for path in data_directories.values():
            shutil.rmtree(path)
        size_bytes = write_history(data_directories.values(), state, uploads, round_count)
        history = f"{round_count} rounds, {size_bytes / 1e9:.2f} GB"
        with record_time(f"start after a restore, {history}"):
            start_nodes(local.node_names)
        name = local.node_names[-1]
        for _ in range(arguments.repeats):
            local.kill_node(name)
            with record_time(f"restart after a kill, {history}"):
                start_nodes([name])
            local.stop([name])
            shutil.rmtree(data_directories[name])
            await send_uploads_during(asyncio.sleep(3), "with a node down", local, admin, tokens)
            with record_time(f"rejoin from an empty disk, {history}"):
                rejoin = asyncio.to_thread(start_nodes, [name])
                await send_uploads_during(rejoin, "during the rejoin", local, admin, tokens)
            store = SegmentStore(data_directories[name] / SEGMENT_DIRECTORY)
            for number in range(1, round_count + 1):
                record_count = len(store.list_digests(SegmentKey("uploads", number)))
                require_equal(record_count, len(uploads), f"the intact records of round {number}")
        usage = NodeUsage(local)
        usage.take_sample()
        print("peak MiB:", *(node["peak_memory_mib"] for node in usage.summarize_usage().values()))
        print_times()
