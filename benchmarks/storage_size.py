"""Measure the bytes that an aggregator stores and receives, with the traffic of a real fleet.

    python -m benchmarks.storage_size

Three nodes run in this process, with the real ingest, replication, checkpoints and retention. The
run passes the default retention, and its last 144 rounds give the bytes for each upload.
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
from protoblend.control.state.commands import FEATURE_LEVEL
from protoblend.runtime.tasks import iterate_batches
from protoblend.serving.ipc.payload_buffer import SLOT_COUNT
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from tests.support.scripted import ScriptedCluster
from tests.support.scripted_ingest import ScriptedIngest, create_content, enroll_sites

ABSENT_FRACTION = 0.03
MEASURED_ROUND_COUNT = 144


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
            counts[request.key.kind.removesuffix("-copy")] += len(msgspec.msgpack.encode(request))
        return await call(address, method, request, *arguments)

    cluster.call = call_counted


async def measure_sizes(directory, fleet, round_count):
    """Return the received bytes for each upload, and the bytes on the disk, both by kind."""
    generator, received = random.Random(0), collections.Counter()
    async with ScriptedCluster(directory, feature_level=FEATURE_LEVEL) as cluster:
        await enroll_sites(cluster, fleet.site_ids)
        ingest, site_count = ScriptedIngest(cluster.nodes["a"]), len(fleet.site_ids)
        present_count = round(site_count * (1 - ABSENT_FRACTION))
        for revision in range(round_count):
            if revision == round_count - MEASURED_ROUND_COUNT:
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
                    for reply in await asyncio.gather(*replies):
                        assert getattr(reply, "is_new", False), reply
                await finish_half()
        received = received | collections.Counter(
            log=sum(map(len, cluster.log.entries[first_entry:]))
        )
        await cluster.maintain_disks()
    disk = collections.Counter()
    for path in (directory / "b").iterdir():
        disk[path.suffix[1:].partition("-")[0]] += path.stat().st_blocks * 512
    upload_count = MEASURED_ROUND_COUNT * present_count
    return {kind: size / upload_count for kind, size in received.items()}, disk


def print_sizes(title, sizes, unit_bytes):
    parts = ", ".join(f"{kind} {size / unit_bytes:,.1f}" for kind, size in sorted(sizes.items()))
    print(f"{title}: {sum(sizes.values()) / unit_bytes:,.1f} ({parts})")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--rounds", type=int, default=1060)
    arguments = parser.parse_args()
    checkpointer._SEAL_DELAY_SECONDS_PER_SITE = checkpointer._CHECKPOINT_PAUSE_SECONDS_PER_ROW = 0
    with tempfile.TemporaryDirectory() as directory:
        fleet = Fleet(arguments.sites)
        received, disk = asyncio.run(measure_sizes(Path(directory), fleet, arguments.rounds))
    print_sizes("received bytes for each upload", received, 1)
    print_sizes("MB on the disk", disk, 1e6)


if __name__ == "__main__":
    main()
