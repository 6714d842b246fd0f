"""The real ingest path of a scripted node, from a front end's call to its reply."""

import asyncio
from types import SimpleNamespace

import msgspec

from protoblend.control.state.commands import IssueTokens, TokenRecord
from protoblend.ingest.batcher import UploadBatcher
from protoblend.ingest.uploads import Ingest
from protoblend.protocol.limits import MAX_SITES_PER_ADMIN_REQUEST
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import compute_digest, encode_canonical
from protoblend.serving.access.authentication import SiteCredential
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.payload_buffer import PayloadBuffer
from protoblend.serving.metrics import Metrics

PAYLOADS = PayloadBuffer()


def create_content(upload):
    """Its `payload` is the canonical form, which `put_upload` replaces with a handle."""
    payload, space_key = encode_canonical(upload), f"{upload.space}/{upload.dimension}"
    return messages.UploadContent(
        compute_digest(payload), space_key, payload, compute_sketch(upload)
    )


async def enroll_sites(cluster, site_ids):
    for start in range(0, len(site_ids), MAX_SITES_PER_ADMIN_REQUEST):
        tokens = [
            TokenRecord(site_id, 1, compute_digest(site_id.encode())[:16])
            for site_id in site_ids[start : start + MAX_SITES_PER_ADMIN_REQUEST]
        ]
        await cluster.submit(IssueTokens(key_index=-1, tokens=tokens, cohorts={}))


class ScriptedIngest:
    def __init__(self, node):
        self._follower = node.follower
        batcher = UploadBatcher(node.follower, node.replicator, lambda: 0)
        # A pause of the test process must not refuse a burst. `test_overload.py` covers refusals.
        batcher._window.is_queue_too_long = lambda queued_bytes, queue_seconds: False
        self._ingest = Ingest(node.follower, node.archive, node.reader, batcher, None, Metrics())

    def get_receipt(self, site_id, round_number):
        return _send_call(self._ingest.get_receipt, site_id, messages.GetReceipt(round_number, 1))

    def put_upload(self, site_id, content, sequence=1, round_number=None):
        """Return the future reply to an upload, by default to the open round."""
        handle = PAYLOADS.add_payload(content.payload)
        content = msgspec.structs.replace(content, payload=handle)
        query = messages.PutUpload(round_number or self._follower.state.round, sequence, content)
        reply = _send_call(self._ingest.put_upload, site_id, query)
        reply.add_done_callback(lambda _: PAYLOADS.release_payload(handle))
        return reply

    def put_delta(self, site_id, base, upload_digest):
        query = messages.PutDigest(self._follower.state.round, 1, base, upload_digest)
        return _send_call(self._ingest.put_digest, site_id, query)


def _send_call(handle_call, site_id, query):
    future = asyncio.get_running_loop().create_future()
    caller = SimpleNamespace(send_reply=lambda call_id, reply: future.set_result(reply))
    call = SiteCall(caller, 0, site_id)
    call.credential = SiteCredential(site_id, 1)
    call.run_step(handle_call, call, query)
    return future
