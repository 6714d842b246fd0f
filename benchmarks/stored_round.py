"""Gives a local cluster the files that a large fleet leaves when all nodes fail just after a close.

No site connects. The checkpoint holds the sites and their uploads of round 1, and etcd and the
commit records hold the receipts of round 2 and its close, in entries of the size that the fleet's
upload rate would give.
"""

import asyncio
import os
import random
import shutil
import signal
import time
from unittest import mock

import msgspec
import numpy as np

from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.log import EtcdLog
from protoblend.control.log.interface import Checkpoint
from protoblend.control.log.record.chain import EMPTY_ENTRY, Chain, Frame
from protoblend.control.log.record.entries import advance_digest, get_state_position
from protoblend.control.log.record.files import HEAD_FILE, RECORD_DIRECTORY, RecordFiles
from protoblend.control.state import commands
from protoblend.control.state.sites import SiteRecord
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import compute_digest, encode_canonical
from protoblend.replication.http_client import HttpClient
from protoblend.simulation.synthetic_uploads import DIMENSION, SPACE, UploadRecipe, generate_upload
from protoblend.storage.compression import compress_whole
from protoblend.storage.parts import find_newest_checkpoint, split_payload
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentKey, SegmentStore
from protoblend.storage.uploads import get_upload_segment

# A million sites on 12 nodes: 2,100 uploads a second, and 230 batches.
RECEIPTS_PER_ENTRY = 9
UPLOADS_PER_WRITE = 8192
TEMPLATE_COUNT = 10_000
CHANGED_FRACTIONS = {"fleet": 0.03, "typical": 1.0}
SPACE_KEY = f"{SPACE}/{DIMENSION}"


def format_site_id(index):
    return f"site-{index:07d}"


class UploadGenerator:
    """Varies a few of the simulator's uploads, which is faster than generating each."""

    def __init__(self, size):
        self._generator = np.random.default_rng(0)
        recipes = (UploadRecipe(0, index, 1, size) for index in range(TEMPLATE_COUNT))
        self._templates = list(map(generate_upload, recipes))

    def create_upload(self, site_index):
        """Every call returns other rows."""
        upload = self._templates[site_index % TEMPLATE_COUNT]
        offset = 0.3 * (self._generator.random(DIMENSION, np.float32) - np.float32(0.5))
        mean = upload.get_unlabelled_mean()
        return msgspec.structs.replace(
            upload,
            prototypes=(upload.get_prototypes() + offset).tobytes(),
            unlabelled_mean=b"" if mean is None else (mean + offset).tobytes(),
        )


class UploadWriter:
    """Writes distinct uploads to every aggregator's segments."""

    def __init__(self, stores, size):
        self._stores = stores
        self._generator = UploadGenerator(size)

    def write_uploads(self, round_number, site_indexes):
        receipts, key = {}, get_upload_segment(round_number)
        for start in range(0, len(site_indexes), UPLOADS_PER_WRITE):
            records = {}
            for index in site_indexes[start : start + UPLOADS_PER_WRITE]:
                upload = self._generator.create_upload(index)
                digest = compute_digest(payload := encode_canonical(upload))
                records[digest] = payload
                receipts[index] = commands.NewReceipt(
                    format_site_id(index), 1, 1, digest, SPACE_KEY, compute_sketch(upload)
                )
            for store in self._stores:
                store.append(key, records)
                if store.is_index_due(key):
                    store.save_index(key)
        return receipts


def store_payload(stores, key, payload):
    records = split_payload(compress_whole(payload))
    for store in stores:
        store.append(key, records)
    return list(records)[-1]


def create_close(state):
    return commands.CloseRound(round=state.round, closed_at=time.time(), is_scheduled=False)


def apply_first_round(state, stores, writer, site_indexes):
    epoch = state.membership.epoch
    for index in sorted(site_indexes):
        state.sites[format_site_id(index)] = SiteRecord(1, False, os.urandom(32))
    receipts = list(writer.write_uploads(1, site_indexes).values())
    for store in stores:
        store.save_index(get_upload_segment(1), [receipt.digest for receipt in receipts])
    state.apply(commands.CommitReceipts(round=1, epoch=epoch, new=receipts, unchanged=[]))
    state.apply(create_close(state))
    manifest = msgspec.msgpack.encode(state.unsealed_rounds[1].build_manifest())
    digest = store_payload(stores, SegmentKey("manifest", 1), manifest)
    state.apply(commands.SealRound(round=1, epoch=epoch, manifest_digest=digest))


def create_second_round(state, writer, site_indexes, changed_indexes):
    """Write the changed uploads, and return the commands with every site's receipt."""
    new_receipts, size = writer.write_uploads(2, changed_indexes), RECEIPTS_PER_ENTRY
    batches = (site_indexes[start : start + size] for start in range(0, len(site_indexes), size))
    return [
        commands.CommitReceipts(
            round=2,
            epoch=state.membership.epoch,
            new=[new_receipts[index] for index in batch if index in new_receipts],
            unchanged=[
                commands.UnchangedReceipt(format_site_id(index), 1, 1, 1, 1)
                for index in batch
                if index not in new_receipts
            ],
        )
        for batch in batches
    ]


async def append_commands(logs, logged_commands, head_index):
    """Append through all of `logs` at once, and return the new entries by index."""
    entries, pages = map(commands.encode_command, logged_commands), {}

    async def append_entries(log):
        nonlocal head_index
        for entry in entries:
            page = await log.append(entry, head_index)
            pages.update(page.entries)
            head_index = max(head_index, page.last_index)

    await asyncio.gather(*map(append_entries, logs))
    return pages | (await logs[0].read_linearizable(head_index)).entries


def store_record(directories, start, entries):
    """Give each aggregator a commit record with one frame for each entry after `start`."""
    chain, files = Chain(start), RecordFiles(directories[0])
    files.load()
    with mock.patch("os.fdatasync"):
        for index in range(start.log_index, max(entries)):
            position, entry = chain.get_position(index), entries.get(index + 1, EMPTY_ENTRY)
            files.append_frame(Frame(position, [entry], index, index, position == start))
            chain.append_entry(entry)
    for directory in directories[1:]:
        shutil.rmtree(directory / RECORD_DIRECTORY)
        shutil.copytree(directories[0] / RECORD_DIRECTORY, directory / RECORD_DIRECTORY)
        shutil.copyfile(directories[0] / HEAD_FILE, directory / HEAD_FILE)


async def store_round(local, site_count, upload_size, logged_fraction):
    """The cluster must be new and ready. Afterwards, all of its nodes are killed."""
    bundles = [load_node_bundle(local.directory / name) for name in local.node_names]
    config = bundles[0].config
    # The first checkpoints and the operators follow within seconds of the start.
    await asyncio.sleep(4)
    for name in local.node_names:
        # etcd keeps running.
        local.signal_node(name, signal.SIGSTOP)
    stores = [
        SegmentStore(bundle.data_directory / SEGMENT_DIRECTORY)
        for bundle in bundles
        if bundle.config.node.role == "aggregator"
    ]
    async with HttpClient(NodeTls(bundles[0]).node_client) as http_client:
        urls = [node.format_url(node.etcd_client_port) for node in config.aggregators]
        client = EtcdClient(http_client, lambda: urls)
        logs = [EtcdLog(client, config.cluster_id, name, urls.__len__) for name in local.node_names]
        index, payload = find_newest_checkpoint(stores[0])
        state = decode_state(payload)
        await logs[0].write_filler()
        page = await logs[0].read_linearizable(index)
        for index, entry in page.entries.items():
            advance_digest(state, index, entry)
            state.apply(commands.decode_command(entry))

        writer, generator = UploadWriter(stores, upload_size), random.Random(0)
        apply_first_round(state, stores, writer, generator.sample(range(site_count), site_count))
        site_indexes = generator.sample(range(site_count), site_count)
        changed = [i for i in site_indexes if generator.random() < CHANGED_FRACTIONS[upload_size]]
        commits = create_second_round(state, writer, site_indexes, changed)
        checkpointed_count = round((1 - logged_fraction) * len(commits))
        state.apply_all(commits[:checkpointed_count])

        index = page.last_index
        digest = store_payload(stores, SegmentKey("checkpoint", index), encode_state(state))
        state.checkpoint_digests[index] = digest
        await logs[0].set_checkpoint(Checkpoint(index, digest))
        entries = await append_commands(logs, commits[checkpointed_count:], index)
        entries |= await append_commands(logs, [create_close(state)], max(entries, default=index))
    for name in local.node_names:
        local.kill_node(name)
    directories = [store.directory.parent for store in stores]
    store_record(directories, get_state_position(state, index), entries)
