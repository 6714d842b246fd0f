"""Time one whole round on protoblend and on Flower, alternately, with the same uploads and cores.

    uv venv .tools/flower && uv pip install --python .tools/flower flwr -e .
    PYTHONPATH=benchmarks .tools/flower/bin/python -m alternatives.flower_round

A round starts with every client connected over TLS and holding a new upload. It ends when the
last client holds its own blend. protoblend closes the round at the last acknowledgement. Flower
runs the NumPy FedAPA of kernel.py, and the ratio uses its fastest configuration. Every blend is
checked. See journal/flower-comparison.md.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import multiprocessing
import os
import signal
import sys
import time
from collections import defaultdict

import numpy as np
import uvloop
from alternatives import flower_processes
from kernel import blend_with_numpy, convert_to_arrays, format_seconds
from node_usage import open_cluster
from threadpoolctl import threadpool_limits

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.aggregation import PreparedRound
from protoblend.protocol.rounds import compute_input_digest
from protoblend.protocol.uploads import compute_upload_digest
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from protoblend.site.client.asynchronous import AsyncSiteClient
from protoblend.site.client.tls import create_ssl_context

ROUND_INTERVAL_SECONDS = 3600
REPLY_TIMEOUT_SECONDS = 180
# Lets one system's background work end before the other's round starts on the same cores.
SETTLING_SECONDS = 0.5


def run_sdk_clients(pipe, cluster, tokens):
    """For each batch of uploads: report readiness, the last receipt, and then the blends."""

    async def send_upload(client, upload):
        # A site asks for the open round once a round, so that request is timed too.
        await client.get_current_round()
        await client.send_upload(upload)
        return asyncio.create_task(client.wait_for_blend())

    async def serve_rounds():
        context = create_ssl_context(cluster.ca_path)
        clients = [
            AsyncSiteClient(site_id, token, cluster.urls, ca=context, state_path=None)
            for site_id, token in tokens.items()
        ]
        for client in clients:
            await client.get_current_round()
        gc.freeze()
        while True:
            uploads = await asyncio.to_thread(pipe.recv)
            pipe.send("ready")
            pipe.recv()
            polls = await asyncio.gather(*(send_upload(c, uploads[c.site_id]) for c in clients))
            pipe.send("acknowledged")
            blends = await asyncio.gather(*polls)
            pipe.send(time.monotonic())
            await asyncio.to_thread(pipe.recv)
            pipe.send(dict(zip(tokens, blends, strict=True)))

    uvloop.run(serve_rounds())


class ProcessGroup:
    """Child processes that each run `target(pipe, *arguments)` until `stack` exits."""

    def __init__(self, stack, target, argument_lists):
        context = multiprocessing.get_context("spawn")
        self.pipes, self._pids = [], []
        for arguments in argument_lists:
            pipe, child_pipe = context.Pipe()
            process = context.Process(target=target, args=(child_pipe, *arguments))
            process.start()
            child_pipe.close()
            stack.callback(pipe.close)
            stack.callback(process.kill)
            self.pipes.append(pipe)
            self._pids.append(process.pid)

    @contextlib.contextmanager
    def suspend_processes(self):
        for pid in self._pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in self._pids:
                os.kill(pid, signal.SIGCONT)

    def broadcast(self, message):
        for pipe in self.pipes:
            pipe.send(message)

    def receive_replies(self):
        if not all(pipe.poll(REPLY_TIMEOUT_SECONDS) for pipe in self.pipes):
            raise SystemExit(f"a child process sent no reply in {REPLY_TIMEOUT_SECONDS} s")
        return [pipe.recv() for pipe in self.pipes]

    def distribute_uploads(self, uploads):
        for index, pipe in enumerate(self.pipes):
            pipe.send(dict(list(uploads.items())[index :: len(self.pipes)]))
        self.receive_replies()
        time.sleep(SETTLING_SECONDS)

    def collect_blends(self):
        self.broadcast("collect")
        return {key: blend for part in self.receive_replies() for key, blend in part.items()}


async def time_protoblend_round(admin, clients, uploads):
    """Return the seconds of the whole round, and of the part after the last upload."""
    round_number = (await admin.get_current_round()).round
    clients.distribute_uploads(uploads)
    start_time = time.monotonic()
    clients.broadcast("start")
    clients.receive_replies()
    uploaded_time = time.monotonic()
    await admin.close_round(round_number)
    end_time = max(clients.receive_replies())

    blends = clients.collect_blends()
    input_digest = compute_input_digest(
        (site_id, bytes.fromhex(compute_upload_digest(upload)))
        for site_id, upload in uploads.items()
    )
    prepared = PreparedRound((await admin.get_manifest(round_number)).record, uploads, input_digest)
    if prepared.compute_blends(list(uploads)) != [blends[site_id] for site_id in uploads]:
        raise SystemExit(f"the blends of round {round_number} differ from a recomputation")
    return end_time - start_time, end_time - uploaded_time


def time_flower_round(server, clients, uploads, cores, worker_count):
    """Return the seconds of the whole round, and of the part after the last upload."""
    clients.distribute_uploads(uploads)
    server.broadcast((cores, worker_count))
    [(start_time, uploaded_time)] = server.receive_replies()

    hold_times, blends = zip(*map(clients.collect_blends().pop, uploads), strict=True)
    prototypes, is_present = convert_to_arrays(uploads)
    expected = blend_with_numpy(prototypes.astype(np.float64), is_present)
    is_held = is_present.any(axis=0)
    np.testing.assert_allclose(np.array(blends)[:, is_held], expected[:, is_held], atol=1e-4)
    return max(hold_times) - start_time, max(hold_times) - uploaded_time


def print_comparison(size, times_by_system):
    medians = {system: np.median(times, axis=0) for system, times in times_by_system.items()}
    for system, times in times_by_system.items():
        whole, delivery = map(format_seconds, zip(*times, strict=True))
        print(f"{size}, {system}: round {whole}, after the last upload {delivery}")
    own_medians = medians.pop("protoblend")
    ratios = np.min(list(medians.values()), axis=0) / own_medians
    print(f"{size}: round {ratios[0]:.2f}x faster, after the last upload {ratios[1]:.2f}x")


async def compare_systems(stack, cluster, server_cores, arguments):
    async with AdminClient(cluster) as admin:
        tokens = await admin.change_sites(f"site-{index:06d}" for index in range(arguments.sites))
        await admin.update_settings(
            round_interval_seconds=ROUND_INTERVAL_SECONDS, strategy=arguments.strategy
        )
        await admin.close_round()
        count = arguments.processes or len(os.sched_getaffinity(0))
        shares = [dict(list(tokens.items())[index::count]) for index in range(count)]
        sdk_clients = ProcessGroup(stack, run_sdk_clients, [(cluster, share) for share in shares])
        address = f"127.0.0.1:{allocate_ports(1)}"
        server = ProcessGroup(
            stack, flower_processes.run_server, [(address, cluster, len(tokens), server_cores)]
        )
        server.receive_replies()
        flower_clients = ProcessGroup(
            stack, flower_processes.run_clients, [(address, cluster, share) for share in shares]
        )
        server.receive_replies()
        configurations = list(itertools.product(arguments.flower_cores, arguments.flower_workers))
        for size in arguments.uploads:
            times = defaultdict(list)
            for revision in range(arguments.warmup_rounds + arguments.rounds):
                if revision == arguments.warmup_rounds:
                    times.clear()
                uploads = {
                    site_id: generate_upload(UploadRecipe(arguments.seed, index, revision, size))
                    for index, site_id in enumerate(tokens)
                }
                # gRPC's threads poll even between rounds.
                with server.suspend_processes(), flower_clients.suspend_processes():
                    times["protoblend"].append(
                        await time_protoblend_round(admin, sdk_clients, uploads)
                    )
                for core_count, worker_count in configurations:
                    cores = server_cores[:core_count]
                    times[f"Flower, {len(cores)} cores, {worker_count} workers"].append(
                        time_flower_round(server, flower_clients, uploads, cores, worker_count)
                    )
                seconds = ", ".join(f"{values[-1][0]:.2f}" for values in times.values())
                print(f"{size} round {revision}: {seconds} s", file=sys.stderr)
            print_comparison(size, times)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.set_defaults(cluster=None, nodes=3, workers=0, node_python=sys.executable)
    parser.add_argument("--cores-per-node", type=int, default=4)
    parser.add_argument("--sites", type=int, default=1000)
    parser.add_argument("--processes", type=int, help="client processes; default: one a core")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--warmup-rounds", type=int, default=1, help="checked but not measured")
    parser.add_argument("--strategy", default="peer", help="of protoblend")
    sizes = ["typical", "full"]
    parser.add_argument("--uploads", nargs="+", choices=sizes, default=sizes)
    parser.add_argument("--flower-cores", type=int, nargs="+", default=[2, 12], help="to try")
    parser.add_argument("--flower-workers", type=int, nargs="+", default=[32], help="to try")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    all_cores = os.sched_getaffinity(0)
    with open_cluster(arguments) as local, contextlib.ExitStack() as stack:
        server_cores = sorted(all_cores - os.sched_getaffinity(0))
        # Otherwise each client process starts a BLAS thread for every core.
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        stack.enter_context(threadpool_limits(1))
        uvloop.run(compare_systems(stack, local.cluster, server_cores, arguments))


if __name__ == "__main__":
    main()
