"""Faults of a site that uses the SDK, each in a process of its own."""

import asyncio
import json
import os
import sys
import time

import pytest

from protoblend.protocol.uploads import encode_upload
from tests.support.cluster import wait_until
from tests.support.faults import disks
from tests.support.faults.injector import Injector
from tests.support.faults.scenarios import create_matrix

SITE_ID = "site"
# Sends the upload from its standard input, prints the receipt, then prints the blend's round.
SITE_PROGRAM = """
import sys, msgspec
from protoblend import SiteClient
from protoblend.protocol.uploads import decode_upload
site_id, token, ca, state_path, *urls = sys.argv[1:]
with SiteClient(site_id, token, urls, ca=ca, state_path=state_path) as client:
    receipt = client.send_upload(decode_upload(sys.stdin.buffer.read(), "application/msgpack"))
    print(msgspec.json.encode(receipt).decode(), flush=True)
    print(client.wait_for_blend().round)
"""


@pytest.fixture
async def cluster(create_cluster):
    return await create_cluster()


@pytest.fixture
def injector(tmp_path):
    return Injector(tmp_path / "site-faults")


@pytest.fixture
async def start_site(cluster, injector, tmp_path):
    token = (await cluster.admin.change_sites([SITE_ID]))[SITE_ID]
    config = cluster.local.cluster
    processes = []

    async def start_site_process(upload, state_name="state.sqlite"):
        arguments = [SITE_ID, token, config.ca_path, tmp_path / state_name, *config.urls]
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-c", SITE_PROGRAM, *arguments),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            env=os.environ | injector.environment,
        )
        processes.append(process)
        process.stdin.write(encode_upload(upload))
        process.stdin.close()
        return process

    yield start_site_process
    for process in processes:
        await kill_site(process)


async def kill_site(process):
    if process.returncode is None:
        process.kill()
    await process.wait()


async def read_receipt(process):
    return json.loads(await process.stdout.readline())


async def finish_round(cluster, processes, receipts):
    """Close the round, which must hold `receipts`. Return the site's effective upload."""
    round_number = receipts[0]["round"]
    await cluster.admin.close_round(round_number)
    for process in processes:
        assert int(await process.stdout.readline()) == round_number
    committed = (await cluster.admin.get_manifest(round_number)).get_site_receipts(SITE_ID)
    for receipt in receipts:
        assert committed[receipt["sequence"]].hex() == receipt["digest"]
    return (await cluster.admin.get_uploads(round_number, [SITE_ID]))[SITE_ID]


@pytest.mark.parametrize(
    ("keeps_outbox", "is_round_closed"),
    create_matrix((False, True), (False, True), quick=["True-True"]),
)
async def test_site_dies_during_an_upload(cluster, start_site, keeps_outbox, is_round_closed):
    for node_injector in cluster.injectors.values():
        node_injector.set_faults(upload_fsync_stall=True)
    process = await start_site(cluster.create_upload())
    await wait_until(lambda: cluster.injectors["node1"].was_triggered("upload_fsync_stall"))
    await kill_site(process)
    assert await process.stdout.read() == b""
    for node_injector in cluster.injectors.values():
        node_injector.set_faults()
    if is_round_closed:
        await cluster.admin.close_round(1)

    upload = cluster.create_upload()
    process = await start_site(upload, "state.sqlite" if keeps_outbox else "new.sqlite")
    assert await finish_round(cluster, [process], [await read_receipt(process)]) == upload


@pytest.mark.fault_matrix
async def test_cloned_sites_both_get_true_receipts(cluster, start_site, tmp_path):
    original = await start_site(cluster.create_upload())
    receipts = [await read_receipt(original)]
    await kill_site(original)
    disks.copy_path(tmp_path / "state.sqlite", tmp_path / "clone.sqlite")
    uploads = {name: cluster.create_upload() for name in ("state.sqlite", "clone.sqlite")}
    clones = [await start_site(upload, name) for name, upload in uploads.items()]
    receipts += [await read_receipt(clone) for clone in clones]
    assert len({receipt["sequence"] for receipt in receipts}) == 3
    assert await finish_round(cluster, clones, receipts) in uploads.values()


@pytest.mark.fault_matrix
async def test_site_boots_in_1970(cluster, start_site, injector):
    injector.set_faults(clock_offset_seconds=-time.time())
    upload = cluster.create_upload()
    process = await start_site(upload)
    assert await finish_round(cluster, [process], [await read_receipt(process)]) == upload
    assert injector.was_triggered("clock_offset_seconds")
