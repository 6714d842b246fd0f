"""Measure durable uploads a second, and acknowledgement latency at a fixed rate.

    python benchmarks/ingest.py --cores-per-node 4

Both phases send new full uploads (21 classes, dimension 256, MessagePack) over kept-alive TLS.
The latency phase is open-loop: arrivals are Poisson, and each latency counts from the scheduled
arrival, with every retry. The throughput phase keeps a fixed number of requests in flight. Each
phase has its own round, whose manifest must list exactly the acknowledged uploads. The last line
is the headline figure.
"""

import argparse
import asyncio
import multiprocessing
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import uvloop
from node_usage import NodeUsage, add_cluster_arguments, open_cluster

from protoblend.admin.client.api import AdminClient
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.limits import MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import compute_upload_digest, encode_upload
from protoblend.simulation.history.report import summarize_latency
from protoblend.simulation.load.http_session import (
    RoundRobinSession,
    format_upload_path,
    read_problem_code,
)
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from protoblend.site.client.tls import create_ssl_context

FINAL_CODES = (ErrorCode.ROUND_CLOSED, ErrorCode.SEQUENCE_CONFLICT, ErrorCode.TOO_MANY_UPLOADS)
ROUND_INTERVAL_SECONDS = 3600


class Sender:
    """One process's share of a phase. Every upload is built before the phase starts."""

    def __init__(self, cluster, round_number, sites, upload_count, seed):
        self.receipts = {}
        self.latencies_seconds = []
        self.refusal_counts = Counter()
        self._round = round_number
        self._node_count = len(cluster.urls)
        self._session = RoundRobinSession(
            cluster.urls, create_ssl_context(cluster.ca_path), self._count_refusal
        )
        # Uneven traffic: the site of rank r has weight 1 / sqrt(r), up to the limit for a round.
        generator = random.Random(seed)
        weights = [(rank + 1) ** -0.5 for rank in range(len(sites))]
        sequences = Counter()
        self._requests = []
        while len(self._requests) < upload_count:
            missing_count = upload_count - len(self._requests)
            for site_index, site_id, token in generator.choices(sites, weights, k=missing_count):
                if sequences[site_id] < MAX_UPLOADS_PER_SITE_AND_ROUND:
                    sequences[site_id] += 1
                    recipe = UploadRecipe(round_number, site_index, sequences[site_id], "full")
                    upload = generate_upload(recipe)
                    receipt = Receipt(
                        site_id, round_number, sequences[site_id], compute_upload_digest(upload)
                    )
                    self._requests.append((token, encode_upload(upload), receipt))
        generator.shuffle(self._requests)

    async def run_phase(self, barrier, rate, concurrency):
        """Return the start and end of the phase, and this process's CPU seconds in it."""
        # Every request in flight can end up on one node, so each node gets that many connections.
        await asyncio.gather(
            *(
                self._session.send_until_answered(receipt.site_id, token, "/v1/rounds/current")
                for token, _, receipt in self._requests[: concurrency * self._node_count]
            )
        )
        barrier.wait(timeout=300)
        started_at, cpu_at_start = time.monotonic(), time.process_time()
        requests = iter(self._requests)
        async with asyncio.TaskGroup() as group:
            if rate:
                due_at = started_at
                for request in requests:
                    due_at += random.expovariate(rate)
                    await asyncio.sleep(due_at - time.monotonic())
                    group.create_task(self._send_upload(request, min(due_at, time.monotonic())))
            else:
                for _ in range(concurrency):
                    group.create_task(self._send_remaining_uploads(requests))
        times = started_at, time.monotonic(), time.process_time() - cpu_at_start
        await self._session.close()
        return times

    async def _send_remaining_uploads(self, requests):
        for request in requests:
            await self._send_upload(request, time.monotonic())

    async def _send_upload(self, request, started_at):
        token, body, expected = request
        path = format_upload_path(expected.site_id, self._round, expected.sequence)
        attempt = await self._session.send_until_answered(
            expected.site_id, token, path, body, final_codes=FINAL_CODES
        )
        self.latencies_seconds.append(time.monotonic() - started_at)
        if attempt.status > 201 or self._session.decode_answer(attempt, Receipt) != expected:
            raise RuntimeError(f"{path} answered {attempt.status} {attempt.body!r}")
        self.receipts[expected.site_id, expected.sequence] = bytes.fromhex(expected.digest)

    def _count_refusal(self, attempt):
        if attempt.status not in (200, 201):
            self.refusal_counts[read_problem_code(attempt) or attempt.error] += 1


def run_sender(barrier, rate, concurrency, *sender_arguments):
    sender = Sender(*sender_arguments)
    times = uvloop.run(sender.run_phase(barrier, rate, concurrency))
    return times, sender.receipts, sender.latencies_seconds, sender.refusal_counts


async def measure_phase(admin, arguments, sites, upload_count, rate):
    """Send `upload_count` uploads in a new round, and return the uploads a second."""
    round_number = (await admin.close_round()).round
    count = arguments.processes
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(count, context) as executor:
        common = (manager.Barrier(count), rate / count, arguments.concurrency // count)
        futures = [
            executor.submit(
                run_sender,
                *common,
                *(admin.cluster, round_number, sites[index::count], upload_count // count, index),
            )
            for index in range(count)
        ]
        results = await asyncio.gather(*map(asyncio.wrap_future, futures))
    times, receipt_parts, latency_parts, refusal_parts = zip(*results, strict=True)
    receipts = {key: digest for part in receipt_parts for key, digest in part.items()}

    await admin.close_round(round_number)
    manifest = await admin.get_manifest(round_number)
    keys = zip(manifest.site_ids, manifest.sequences, strict=True)
    listed = zip(keys, manifest.get_all_digests(), strict=True)
    site_ids = {site_id for _, site_id, _ in sites}
    if {key: digest for key, digest in listed if key[0] in site_ids} != receipts:
        raise SystemExit(f"the manifest of round {round_number} differs from the receipts")

    seconds = max(end for _, end, _ in times) - min(start for start, _, _ in times)
    latency = summarize_latency([value for part in latency_parts for value in part])
    print(
        f"{f'open loop at {rate:g}/s' if rate else f'{arguments.concurrency} in flight'}: "
        f"{len(receipts):,} uploads in {seconds:.1f} s; acknowledgement p50 "
        f"{latency.p50_seconds * 1000:.1f} ms, p99 {latency.p99_seconds * 1000:.1f} ms, maximum "
        f"{latency.max_seconds * 1000:.1f} ms; refusals {dict(sum(refusal_parts, Counter()))}; "
        f"busiest driver process {max(cpu for _, _, cpu in times) / seconds:.0%} of a core"
    )
    return len(receipts) / seconds


async def measure_ingest(local, arguments):
    async with AdminClient(local.cluster) as admin:
        tokens = await admin.change_sites(f"ingest-{index:06d}" for index in range(arguments.sites))
        sites = [(index, *entry) for index, entry in enumerate(tokens.items())]
        interval_seconds = (await admin.get_settings()).round_interval_seconds
        await admin.update_settings(round_interval_seconds=ROUND_INTERVAL_SECONDS)
        usage = NodeUsage(local)
        usage.take_sample()
        try:
            paced_count = round(arguments.rate * arguments.seconds)
            await measure_phase(admin, arguments, sites, paced_count, arguments.rate)
            uploads_per_second = await measure_phase(admin, arguments, sites, arguments.uploads, 0)
        finally:
            await admin.update_settings(round_interval_seconds=interval_seconds)
            await admin.close_round()
        usage.take_sample()
    usage.print_usage()
    print(f"throughput: {uploads_per_second:.0f} durable uploads/s")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--processes", type=int, default=4, help="driver processes")
    parser.add_argument("--rate", type=float, default=500, help="uploads/s in the latency phase")
    parser.add_argument("--seconds", type=float, default=10, help="length of the latency phase")
    parser.add_argument("--uploads", type=int, default=40_000, help="in the throughput phase")
    parser.add_argument("--concurrency", type=int, default=384, help="requests in flight")
    arguments = parser.parse_args()
    upload_counts = (arguments.uploads, arguments.rate * arguments.seconds)
    max_upload_count = arguments.sites * MAX_UPLOADS_PER_SITE_AND_ROUND // 2
    if max(upload_counts) > max_upload_count:
        parser.error(f"--sites {arguments.sites} allows {max_upload_count} uploads in a phase")
    if not 1 <= arguments.processes <= min(*upload_counts, arguments.sites, arguments.concurrency):
        parser.error("--processes must be at least 1, and each needs a site and an upload")
    with open_cluster(arguments) as local:
        uvloop.run(measure_ingest(local, arguments))


if __name__ == "__main__":
    main()
