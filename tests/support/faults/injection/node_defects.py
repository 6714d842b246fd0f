"""Deliberate bugs for a real node, which prove that the history checker can fail.

Each installer patches the node's code. The bug is in effect while `is_active()` is true.
"""

import asyncio
import os
import zlib
from types import SimpleNamespace

import msgspec

from protoblend.aggregation import PreparedRound
from protoblend.control.consensus.record_log import RecordLog
from protoblend.control.etcd.members import EtcdMembers
from protoblend.control.log.interface import LogPage
from protoblend.control.membership import disk_recorder, supervisor
from protoblend.control.membership.disk import guard, identity
from protoblend.ingest.uploads import Ingest
from protoblend.protocol.rounds import compute_input_digest
from protoblend.protocol.uploads import compute_upload_digest, downgrade_upload
from protoblend.runtime.tasks import spawn_task
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc.messages import ContentRequest, ReceiptReply


def install_early_acknowledgement(is_active):
    """Acknowledge at once, and replicate only when the defect ends."""
    put_upload = Ingest.put_upload

    async def put_upload_later(*arguments):
        while is_active():
            await asyncio.sleep(0.1)
        put_upload(*arguments)

    def acknowledge_early(self, call, query):
        if not is_active():
            return put_upload(self, call, query)
        unheard = SiteCall(SimpleNamespace(send_reply=lambda *reply: None), 0, call.site_id)
        spawn_task(put_upload_later(self, unheard, query))
        return call.send_reply(ReceiptReply(query.content.digest, query.sequence, True))

    Ingest.put_upload = acknowledge_early


def install_partial_round(is_active):
    """Blend from the uploads of only every second site."""
    initialize = PreparedRound.__init__

    def initialize_partially(self, record, uploads, input_digest, *arguments, **options):
        if is_active():
            site_ids = sorted(uploads)
            record = msgspec.structs.replace(record, excluded_sites=tuple(site_ids[::2]))
            input_digest = compute_input_digest(
                (site_id, bytes.fromhex(compute_upload_digest(uploads[site_id])))
                for site_id in site_ids[1::2]
            )
        initialize(self, record, uploads, input_digest, *arguments, **options)

    PreparedRound.__init__ = initialize_partially


def install_ignored_means(is_active):
    """Compute a round without its unlabelled means."""
    initialize = PreparedRound.__init__

    def initialize_without_means(self, record, uploads, *arguments):
        if is_active():
            uploads = {site_id: downgrade_upload(upload, 1) for site_id, upload in uploads.items()}
        initialize(self, record, uploads, *arguments)

    PreparedRound.__init__ = initialize_without_means


def install_wrong_delta_base(is_active):
    """Expand a delta against other bytes than those of its base upload."""
    send_reply = SiteCall.send_reply

    def send_wrong_base(self, reply):
        if isinstance(reply, ContentRequest) and reply.base_payload and is_active():
            reply = ContentRequest(reply.algorithm_version, reply.base_payload[1:])
        send_reply(self, reply)

    SiteCall.send_reply = send_wrong_base


def install_stale_reference(is_active):
    """Take a changed upload for an unchanged one, so that its receipt refers to the old payload."""
    put_upload = Ingest.put_upload

    def put_previous_upload(self, call, query):
        latest = self._follower.state.latest_uploads.get_upload(call.site_id)
        if latest is None or latest.digest == query.content.digest or not is_active():
            return put_upload(self, call, query)

        def send_reply(call_id, reply):
            if isinstance(reply, ReceiptReply):
                reply.digest = query.content.digest
            call.send_reply(reply)

        inner_call = SiteCall(SimpleNamespace(send_reply=send_reply), 0, call.site_id)
        inner_call.credential = call.credential
        content = msgspec.structs.replace(query.content, digest=latest.digest)
        return put_upload(self, inner_call, msgspec.structs.replace(query, content=content))

    Ingest.put_upload = put_previous_upload


def install_stale_read(is_active):
    """Treat the local view as current, as a node that trusts a stalled watch would."""

    def hide_entries(method):
        async def return_empty_page(*arguments):
            page, after_index = await method(*arguments), arguments[-1]
            return LogPage({}, after_index, after_index) if is_active() else page

        return return_empty_page

    for name in ("read", "read_linearizable", "append"):
        setattr(RecordLog, name, hide_entries(getattr(RecordLog, name)))


def install_empty_disk_vote(is_active):
    """Start the etcd member whatever the disk holds, and vote as the node's previous disk."""
    identity.create_disk_id = lambda: f"{zlib.crc32(os.environb[b'FAULT_CONTROL_PATH']):032x}"

    def decide_without_guard(*arguments):
        if is_active():
            return guard.Decision(guard.Action.START, "the guard is disabled")
        return guard.decide_start(*arguments)

    supervisor.decide_start = decide_without_guard
    # A disk that votes without an admission also looks like one of another founding.
    disk_recorder.find_fork_observer = lambda *arguments: None


def install_kernel_memory_error(is_active):
    """Fail to prepare a round, as a node without free memory does."""
    initialize = PreparedRound.__init__

    def initialize_or_fail(*arguments, **options):
        if is_active():
            raise MemoryError
        initialize(*arguments, **options)

    PreparedRound.__init__ = initialize_or_fail


def install_late_member_removal(is_active):
    """Remove an etcd member 3 s after the commit log has removed its node."""
    remove_members = EtcdMembers.remove_members

    async def remove_members_late(*arguments):
        if is_active():
            await asyncio.sleep(3)
        await remove_members(*arguments)

    EtcdMembers.remove_members = remove_members_late


INSTALLERS = {
    "late-member-removal": install_late_member_removal,
    "kernel-memory-error": install_kernel_memory_error,
    "early-acknowledgement": install_early_acknowledgement,
    "partial-round": install_partial_round,
    "ignored-means": install_ignored_means,
    "wrong-delta-base": install_wrong_delta_base,
    "stale-reference": install_stale_reference,
    "stale-read": install_stale_read,
    "empty-disk-vote": install_empty_disk_vote,
}
