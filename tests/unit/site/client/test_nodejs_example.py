"""The Node.js example follows the upload rules when things go wrong."""

import asyncio
import json
import os
import socket
import subprocess
from pathlib import Path

import pytest
from aiohttp import web

from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.provisioning import certificates
from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.protocol.uploads import encode_upload
from tests.support.certificates import set_released_clock
from tests.support.cluster import wait_until
from tests.support.mock_cluster import SITE_ID, TOKEN, answer_with, never_answer

EXAMPLE_PATH = Path(__file__).parents[4] / "examples/node_client.mjs"


def start_example(cluster, urls, upload, directory, *node_options):
    (directory / "upload.json").write_bytes(encode_upload(upload, JSON_MEDIA_TYPE))
    command = ["node", *node_options, EXAMPLE_PATH, "upload.json", SITE_ID, cluster.ca_path, *urls]
    options = {"cwd": directory, "env": os.environ | {"PROTOBLEND_TOKEN": TOKEN}, "timeout": 60}
    return asyncio.create_task(asyncio.to_thread(subprocess.check_output, command, **options))


async def test_nodejs_example_passes_two_paused_nodes_within_60_seconds(cluster, uploads, tmp_path):
    async def pause_at_early_close(request, handler):
        if request.path.endswith("/blend"):
            cluster.close_round()
            await never_answer(request, handler)
        return await handler(request)

    # Starts at the first URL, runs timeouts 10 times as fast, and logs those that end a request.
    (tmp_path / "timers.cjs").write_text("""
        Math.random = () => 0;
        const https = require("node:https"), { request } = https, startTimer = setTimeout;
        let expiredMilliseconds;
        globalThis.setTimeout = (callback, milliseconds) =>
          startTimer(() => { expiredMilliseconds = milliseconds; callback(); }, milliseconds / 10);
        AbortSignal.timeout = (milliseconds) => {
          const controller = new AbortController();
          setTimeout(() => controller.abort(), milliseconds).unref();
          return controller.signal;
        };
        https.request = (...parameters) => request(...parameters).once("error", () =>
          require("node:fs").appendFileSync("timeouts.txt", `${expiredMilliseconds} `));
    """)
    cluster.nodes[0].fault = pause_at_early_close
    with socket.create_server(("127.0.0.1", 0)) as paused_server:
        paused_url = f"https://127.0.0.1:{paused_server.getsockname()[1]}"
        urls = [cluster.urls[0], paused_url, cluster.urls[1]]
        output = await start_example(cluster, urls, uploads[0], tmp_path, "-r", "./timers.cjs")
    assert json.loads(output)["blend"]["round"] == 1
    timeouts_milliseconds = list(map(int, (tmp_path / "timeouts.txt").read_text().split()))
    assert len(timeouts_milliseconds) >= 2
    assert sum(timeouts_milliseconds[:2]) <= 55_000


async def test_nodejs_example_survives_failures_and_a_lost_outbox(cluster, uploads, tmp_path):
    async def close_round_before_upload(request, handler):
        if request.method == "PUT" and cluster.round == 1:
            cluster.close_round()
            cluster.uploads = {(2, 1): uploads[1], (2, 4): uploads[2]}
        return await handler(request)

    await cluster.nodes[0].stop()
    cluster.nodes[1].fault = answer_with(lambda: web.Response(text="<html>Log in</html>"))
    cluster.nodes[2].fault = close_round_before_upload
    task = start_example(cluster, cluster.urls, uploads[0], tmp_path)
    await wait_until(lambda: task.done() or cluster.count_requests("GET", "/blend"))
    cluster.close_round()
    result = json.loads(await task)
    assert (result["receipt"]["round"], result["receipt"]["sequence"]) == (2, 5)
    assert result["blend"]["prototypes"] == [[1.0] * 4] * 2


@pytest.mark.parametrize("start_days", [-7, 23])
def test_nodejs_example_refuses_a_certificate_from_before_a_rotation(tmp_path, start_days):
    old_authority = certificates.create_authority(tmp_path)
    key = certificates.create_key(tmp_path / "server.key")

    def write_certificate(authority, name):
        certificate = authority.issue_certificate(key, "mock", [], certificates.SERVER_USAGES)
        certificates.write_certificates(tmp_path / name, [certificate])

    write_certificate(set_released_clock(old_authority, start_days + 7), "old.pem")
    save_cutoff_times(tmp_path, old_authority.prepare_cutoff().list_next_cutoffs())
    write_certificate(certificates.load_authority(tmp_path), "new.pem")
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
