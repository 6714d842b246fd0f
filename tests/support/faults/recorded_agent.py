"""Runs `protoblend` and logs each HTTP request: `python -m MODULE LOG ARGUMENT...`.

A request is logged before it is sent and again when it ends, so a kill hides none. LOG.blends
gets the time and round of each blend that reaches the model.
"""

import pickle
import sys
import time
import uuid

from protoblend.cli.main import main
from protoblend.site.client.transport import Transport
from protoblend.site.model import SiteModel

log_path = sys.argv.pop(1)
send_request, apply_blend = Transport.send_request, SiteModel.apply_blend


def append_entry(request_id, fields):
    with open(log_path, "ab") as file:
        file.write(pickle.dumps((request_id, fields)))


async def send_logged_request(self, node_url, method, path, body, timeout, headers=None):
    request_id = uuid.uuid4().bytes
    request = {"node_url": node_url, "method": method, "path": path, "request_body": body}
    append_entry(request_id, request | {"sent": headers, "started_monotonic": time.monotonic()})
    attempt = await send_request(self, node_url, method, path, body, timeout, headers)
    names = "status", "body", "error", "finished_monotonic"
    response = {name: getattr(attempt, name) for name in names}
    append_entry(request_id, response | {"headers": dict(attempt.headers)})
    return attempt


def apply_logged_blend(self, blend):
    apply_blend(self, blend)
    with open(f"{log_path}.blends", "a") as file:
        file.write(f"{time.monotonic()} {blend.round}\n")


Transport.send_request, SiteModel.apply_blend = send_logged_request, apply_logged_blend
main()
