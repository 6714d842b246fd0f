"""Measure the bytes that an aggregator stores and receives, with the traffic of a real fleet.

    python -m benchmarks.storage_size

Three nodes run in this process, with the real ingest, replication, checkpoints and retention. The
run passes the default retention, and its last 144 rounds give the bytes for each upload. Feature
level 2, which stores every upload, is the baseline. Its rounds are all alike, so a short run of it
is scaled to the retention.
"""

import argparse
import asyncio
import bisect
import collections
import random
import tempfile
from pathlib import Path

import msgspec

from protoblend.control.archive import checkpointer
from protoblend.protocol.rounds import RoundSettings
from protoblend.runtime.tasks import iterate_batches
from protoblend.serving.ipc.payload_buffer import SLOT_COUNT
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from tests.support.scripted import ScriptedCluster
from tests.support.scripted_ingest import ScriptedIngest, create_content, enroll_sites

ABSENT_FRACTION = 0.03


class Fleet:
    """Generates an upload only when it changes, which it finds by bisection."""

    def __init__(self, site_count):
        self.site_ids = [f"site-{index:06d}" for index in range(site_count)]
        self._contents = {}

    def get_content(self, index, revision):
        content, last_revision = self._contents.get(index, (None, -1))
        if revision > last_revision:
            upload = generate_upload(UploadRecipe(0, index, revision, "fleet"))

            def is_changed(later):
                return generate_upload(UploadRecipe(0, index, later, "fleet")) != upload

            later = range(revision + 1, revision + (2 if is_changed(revision + 1) else 64))
            content = create_content(upload)
            self._contents[index] = content, revision + bisect.bisect(later, False, key=is_changed)
        return content


def count_requests(cluster, counts):
    """Add the size of each request to node `b` to `counts`, by the kind of its segment."""
    call = cluster.call

    async def call_counted(address, method, request, *arguments):
        if address.name == "b" and method == "store-records":
            kind = msgspec.msgpack.decode(request)["key"][0]
            counts[kind.removesuffix("-copy")] += len(request)
        return await call(address, method, request, *arguments)

    cluster.call = call_counted


async def measure_level(directory, feature_level, fleet, round_count, measured_count):
    """Return the received bytes for each upload, and the bytes on the disk, both by kind."""
    generator, received = random.Random(0), collections.Counter()
    async with ScriptedCluster(directory, feature_level=feature_level) as cluster:
        await enroll_sites(cluster, fleet.site_ids)
        ingest, site_count = ScriptedIngest(cluster.nodes["a"]), len(fleet.site_ids)
        present_count = round(site_count * (1 - ABSENT_FRACTION))
        for revision in range(round_count):
            if revision == round_count - measured_count:
                first_entry = len(cluster.log.entries)
                count_requests(cluster, received)
            indexes = generator.sample(range(site_count), present_count)
            # The checkpoint finds half of the sites in the open round.
            for start, finish_half in enumerate([cluster.maintain_disks, cluster.close_round]):
                async for group in iterate_batches(indexes[start::2], SLOT_COUNT):
                    replies = [
                        ingest.put_upload(fleet.site_ids[index], fleet.get_content(index, revision))
                        for index in group
                    ]
                    assert all(reply.is_new for reply in await asyncio.gather(*replies))
                await finish_half()
        received = received | collections.Counter(
            log=sum(map(len, cluster.log.entries[first_entry:]))
        )
        await cluster.maintain_disks()
    disk = collections.Counter()
    for path in (directory / "b").iterdir():
        disk[path.suffix[1:].partition("-")[0]] += path.stat().st_blocks * 512
    return {kind: size / measured_count / present_count for kind, size in received.items()}, disk


def print_sizes(title, sizes, unit_bytes):
    parts = ", ".join(f"{kind} {size / unit_bytes:,.1f}" for kind, size in sorted(sizes.items()))
    print(f"{title}: {sum(sizes.values()) / unit_bytes:,.1f} ({parts})")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--rounds", type=int, default=1060)
    arguments, settings = parser.parse_args(), RoundSettings()
    checkpointer._SEAL_DELAY_SECONDS_PER_SITE = checkpointer._CHECKPOINT_PAUSE_SECONDS_PER_ROW = 0
    totals = []
    for level, round_count, measured_count in (2, 12, 10), (3, arguments.rounds, 144):
        with tempfile.TemporaryDirectory() as directory:
            run = Path(directory), level, Fleet(arguments.sites), round_count, measured_count
            received, disk = asyncio.run(measure_level(*run))
        if level == 2:
            disk["uploads"] *= min(settings.upload_retention_rounds, arguments.rounds) / round_count
            disk["manifest"] *= (
                min(settings.receipt_retention_rounds, arguments.rounds) / round_count
            )
        print_sizes(f"level {level}, received bytes for each upload", received, 1)
        print_sizes(f"level {level}, MB on the disk", disk, 1e6)
        totals.append((sum(received.values()), sum(disk.values())))
    ratios = [old / new for old, new in zip(*totals, strict=True)]
    print("{:.1f} times fewer received bytes, {:.1f} times less disk".format(*ratios))


if __name__ == "__main__":
    main()
