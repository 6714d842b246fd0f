"""The Node.js example follows the upload rules when things go wrong."""

import asyncio
import json
import os
import subprocess
from pathlib import Path

from aiohttp import web

from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.protocol.uploads import encode_upload
from tests.support.cluster import wait_until
from tests.support.mock_cluster import SITE_ID, TOKEN, answer_with

EXAMPLE_PATH = Path(__file__).parents[4] / "examples/node_client.mjs"


async def test_nodejs_example_survives_failures_and_a_lost_outbox(cluster, uploads, tmp_path):
    async def close_round_before_upload(request, handler):
        if request.method == "PUT" and cluster.round == 1:
            cluster.close_round()
            cluster.uploads = {(2, 1): uploads[1], (2, 4): uploads[2]}
        return await handler(request)

    await cluster.nodes[0].stop()
    cluster.nodes[1].fault = answer_with(lambda: web.Response(text="<html>Log in</html>"))
    cluster.nodes[2].fault = close_round_before_upload
    (tmp_path / "upload.json").write_bytes(encode_upload(uploads[0], JSON_MEDIA_TYPE))
    command = ["node", EXAMPLE_PATH, "upload.json", SITE_ID, cluster.ca_path, *cluster.urls]
    options = {"cwd": tmp_path, "env": os.environ | {"PROTOBLEND_TOKEN": TOKEN}, "timeout": 60}
    task = asyncio.create_task(asyncio.to_thread(subprocess.check_output, command, **options))
    await wait_until(lambda: task.done() or cluster.count_requests("GET", "/blend"))
    cluster.close_round()
    result = json.loads(await task)
    assert (result["receipt"]["round"], result["receipt"]["sequence"]) == (2, 5)
    assert result["blend"]["prototypes"] == [[1.0] * 4] * 2
