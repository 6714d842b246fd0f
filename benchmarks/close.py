"""Time the state process's part of a close, with one waiting poll for each site.

    python benchmarks/close.py --sites 80000 --cache uploads.msgpack
    py-spy record --gil --nonblocking -f raw -o gil.txt -- python benchmarks/close.py

The scheduler, kernel, delivery and channels are real. The commit log is a stand-in, every upload is
prefetched, and each front end is a process that discards what it receives.
"""

import argparse
import asyncio
import gc
import random
import resource
import socket
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import aiofastnet
import msgspec
import numpy as np
import uvloop

from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS, verify_version_once
from protoblend.delivery.blend_source import BlendSource
from protoblend.delivery.long_poll import Delivery
from protoblend.node.state.front_ends import FrontEnd
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.rounds import ReceiptColumns, RoundRecord
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import decode_canonical, encode_canonical
from protoblend.rounds.index import convert_columns, merge_indexes
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.owners import Owners
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.scheduler import Scheduler
from protoblend.runtime.tasks import Signal, run_periodically, spawn_task
from protoblend.serving.access.authentication import SiteCredential
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.process import configure_process
from protoblend.serving.ipc.supervisor import ChildProcess
from protoblend.serving.metrics import Metrics
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload

ALGORITHM_VERSION = max(SUPPORTED_ALGORITHM_VERSIONS)
ADDRESS = NodeAddress(name="node", host="localhost", port=1, peer_port=2)
FRONT_END_COUNT = 8
CLOCKS = {
    "wall_s": time.perf_counter,
    "cpu_s": time.process_time,
    "event_loop_cpu_s": time.thread_time,
    "page_faults": lambda: resource.getrusage(resource.RUSAGE_SELF).ru_minflt,
    "context_switches": lambda: resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw,
}


class Cluster:
    """Stands in for the log follower, its state, the authenticator and the round clock."""

    def __init__(self, uploads):
        self.state = self.current_state = self
        self.failure, self.round_signal = None, Signal()
        self.round, self.newest_closed_round, self.oldest_upload_round = 1, None, 0
        self.latest_rounds, self.closed_rounds = {}, {}
        self.generations = dict.fromkeys(uploads, 1)
        columns = ReceiptColumns(
            site_ids=np.array(list(uploads), np.bytes_),
            digests=np.zeros(len(uploads), "V32"),
            sketches=np.array([compute_sketch(upload) for upload in uploads.values()], np.uint64),
            payload_rounds=np.ones(len(uploads), np.int64),
        )
        self.index = merge_indexes([convert_columns(columns)])
        self.index.attach_uploads(uploads)

    def close_round(self):
        self.latest_rounds = dict.fromkeys(self.generations, self.round)
        self.closed_rounds[self.round] = time.monotonic()
        self.newest_closed_round, self.round = self.round, self.round + 1
        self.round_signal.notify()

    async def synchronize_lazily(self):
        return self

    async def load_index(self, round_number):
        return RoundRecord(round=round_number, algorithm_version=ALGORITHM_VERSION), self.index

    def require_quorum(self):
        assert self.failure is None

    def require_current(self, credential):
        assert self.generations[credential.site_id] == credential.generation

    def get_seconds_since_close(self, round_number):
        return time.monotonic() - self.closed_rounds[round_number]


def load_uploads(arguments):
    if arguments.cache and arguments.cache.exists():
        payloads = msgspec.msgpack.decode(arguments.cache.read_bytes())
    else:
        recipes = (UploadRecipe(0, index, 0, arguments.uploads) for index in range(arguments.sites))
        payloads = [encode_canonical(generate_upload(recipe)) for recipe in recipes]
        if arguments.cache:
            arguments.cache.write_bytes(msgspec.msgpack.encode(payloads))
    # Uploads arrive, and are therefore allocated, in no particular order.
    indexes = random.Random(0).sample(range(len(payloads)), len(payloads))
    return {f"site-{index:07d}": decode_canonical(payloads[index]) for index in indexes}


async def start_front_end(delivery, metrics):
    def start_poll(call, message):
        call.credential = SiteCredential(call.site_id, 1)
        delivery.start_poll(call, message.query)

    own_end, other_end = socket.socketpair()
    with other_end:
        process = subprocess.Popen(["cat"], stdin=other_end, stdout=subprocess.DEVNULL)
    front_end = FrontEnd(
        ChildProcess("cat", process.pid, process.kill), start_poll, metrics, FRONT_END_COUNT
    )
    await front_end.channel.connect(own_end)
    return front_end


async def time_closes(uploads, arguments):
    cluster, metrics, is_verified = Cluster(uploads), Metrics(), asyncio.Event()
    is_verified.set()
    heartbeat = SimpleNamespace(address=ADDRESS, ready=True, computed_round=0)
    owners = Owners(SimpleNamespace(get_live_heartbeats=dict), lambda: heartbeat)
    inputs = RoundInputs(cluster, None, None, None, None)
    inputs.load_index = cluster.load_index
    pool = ComputePool(arguments.threads, 1, is_verified)
    scheduler = Scheduler(ADDRESS.name, cluster, inputs, owners, pool, metrics)
    source = BlendSource(ADDRESS.name, cluster, scheduler, None, owners, None, None)
    delivery = Delivery(cluster, cluster, source, owners, cluster, metrics, 900)
    front_ends = [await start_front_end(delivery, metrics) for _ in range(FRONT_END_COUNT)]
    for step in (scheduler.schedule_shards, delivery.release_polls):
        spawn_task(run_periodically(step, 0))
    for after in range(arguments.rounds):
        for call_id, site_id in enumerate(random.Random(after).sample(list(uploads), len(uploads))):
            call = messages.Call(call_id, "", site_id, True, messages.GetBlend(after, 200))
            call = msgspec.msgpack.decode(msgspec.msgpack.encode(call), type=messages.Call)
            front_ends[call_id % FRONT_END_COUNT]._handle_message(call)
        await asyncio.sleep(0.3 + len(uploads) / 80_000)
        cluster.close_round()
        starts = {name: read_clock() for name, read_clock in CLOCKS.items()}
        while any(
            each._calls or each.channel._transport.get_write_buffer_size() for each in front_ends
        ):
            await asyncio.sleep(0.002)
        results = {name: read_clock() - starts[name] for name, read_clock in CLOCKS.items()}
        job = scheduler.get_live_job()
        results |= {
            f"{step}_s": getattr(job, f"{step}_seconds") for step in ("load", "prepare", "plan")
        }
        print(*(f"{name}={round(value, 3)}" for name, value in results.items()), flush=True)
        await asyncio.sleep(0.1)
        served_count = metrics.registry.get_sample_value("protoblend_blends_served_total")
        assert served_count == (after + 1) * len(uploads)
        scheduler.release_retired_job(scheduler.get_retired_job())


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--sites", type=int, default=80_000)
    parser.add_argument("--uploads", choices=("fleet", "typical", "full"), default="fleet")
    parser.add_argument("--cache", type=Path, help="a file that keeps the uploads between runs")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    configure_process()
    gc.disable()
    verify_version_once(ALGORITHM_VERSION)
    loop = aiofastnet.patch_loop(uvloop.new_event_loop())
    loop.run_until_complete(time_closes(load_uploads(arguments), arguments))


if __name__ == "__main__":
    main()
