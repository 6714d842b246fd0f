"""The Node.js example follows the upload rules when things go wrong."""

import asyncio
import json
import os
import subprocess
from dataclasses import replace
from pathlib import Path

from aiohttp import web

from protoblend.admin.provisioning import certificates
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


def test_nodejs_example_refuses_a_certificate_from_before_a_rotation(tmp_path):
    old_authority = certificates.create_authority(tmp_path)
    key = certificates.create_key(tmp_path / "server.key")

    def write_certificate(authority, name):
        certificate = authority.issue_certificate(key, "mock", [], certificates.SERVER_USAGES)
        certificates.write_certificates(tmp_path / name, [certificate])

    write_certificate(old_authority, "old.pem")
    cutoff_time = old_authority.prepare_cutoff().next_cutoff_time
    write_certificate(replace(old_authority, cutoff_time=cutoff_time), "new.pem")
    script = f"""
        import {{ X509Certificate }} from "node:crypto";
        import {{ readFileSync }} from "node:fs";
        import {{ checkCutoff }} from "{EXAMPLE_PATH.as_uri()}";
        const cutoffTimes = new Map();
        for (const name of ["old.pem", "new.pem", "old.pem", "new.pem"]) {{
          const certificate = new X509Certificate(readFileSync(name)).toLegacyObject();
          console.log(checkCutoff(certificate, cutoffTimes) ? "refused" : "accepted");
        }}
    """
    command = ["node", "--input-type=module", "--eval", script]
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=60)
    assert output.split() == ["accepted", "accepted", "refused", "accepted"]
