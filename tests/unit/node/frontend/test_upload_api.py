"""What a front end sends to the state process for an upload, and how long it keeps the payload."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from protoblend.ingest import upload_content
from protoblend.ingest.admission import UploadAdmission
from protoblend.node.frontend.site_api import SiteApi
from protoblend.node.frontend.state_client import StateClient
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.protocol.uploads import (
    compute_digest,
    create_upload,
    encode_canonical,
    encode_upload,
)
from protoblend.serving.http.client_limits import ClientLimits
from protoblend.serving.http.connection import HttpConnection
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.payload_buffer import SLOT_COUNT, PayloadReader

UPLOAD, OTHER = (create_upload("test", [0], [9], [[value]]) for value in (1, 2))
DIGEST, OTHER_DIGEST = (compute_digest(encode_canonical(each)) for each in (UPLOAD, OTHER))


class FrontEnd:
    """One trusted connection. The test answers for the state process."""

    def __init__(self):
        self.calls = []
        self._state = StateClient(Mock())
        self._state.channel = SimpleNamespace(
            send_message=self.calls.append, exchange_messages=Mock()
        )
        self._state.status = messages.Status(1, 5, None, False, 0.0)
        self._api = SiteApi(self._state, UploadAdmission(), Mock())
        self.open_connection()

    def open_connection(self):
        self.connection = HttpConnection(self._api.route_request, {}, ClientLimits(10))
        self.connection.connection_made(Mock(is_closing=bool, get_extra_info=lambda name: 0.0))
        self.connection.is_trusted = True

    def put_upload(self, upload, media_type=MSGPACK_MEDIA_TYPE, header=""):
        """Return the query. The body is MessagePack, whatever `media_type` says."""
        body = encode_upload(upload)
        head = (
            f"PUT /v1/sites/s/rounds/1/uploads/1 HTTP/1.1\r\nHost: node\r\n{header}"
            f"Content-Type: {media_type}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        self.connection.data_received(head.encode() + body)
        return self.calls[-1].query

    def send_reply(self, reply):
        """Return the latest query."""
        self._state._handle_message(messages.Response(self.calls[-1].call_id, reply))
        return self.calls[-1].query

    def send_receipt(self, digest):
        self.send_reply(messages.ReceiptReply(digest, 1, True))


@pytest.fixture
async def front_end():
    """Its connection has sent `UPLOAD` twice."""
    front_end = FrontEnd()
    for _ in range(2):
        front_end.put_upload(UPLOAD)
        front_end.send_receipt(DIGEST)
    return front_end


def read_payload(query):
    return PayloadReader().read_payloads([(b"", query.content.payload)])[b""]


async def test_a_repeated_body_is_decoded_only_if_the_state_process_asks(front_end, monkeypatch):
    decode = Mock(wraps=upload_content.decode_request)
    monkeypatch.setattr(upload_content, "decode_request", decode)
    assert front_end.put_upload(UPLOAD) == messages.PutDigest(1, 1, None, DIGEST)
    decode.assert_not_called()
    query = front_end.send_reply(messages.ContentRequest(5, None))
    assert read_payload(query) == encode_canonical(UPLOAD)


async def test_a_body_is_not_taken_for_the_upload_that_followed_it(front_end):
    assert front_end.put_upload(OTHER).content.digest == OTHER_DIGEST
    front_end.send_receipt(OTHER_DIGEST)
    assert front_end.put_upload(UPLOAD).content.digest == DIGEST


async def test_a_body_is_not_taken_for_a_delta_that_followed_it(front_end):
    header = f"Protoblend-Base-Upload: 1/1\r\nProtoblend-Upload-Digest: {OTHER_DIGEST.hex()}\r\n"
    assert front_end.put_upload(OTHER, header=header).upload_digest == OTHER_DIGEST
    front_end.send_receipt(OTHER_DIGEST)
    assert front_end.put_upload(UPLOAD).content.digest == DIGEST


@pytest.mark.parametrize(
    "options",
    [
        {"media_type": JSON_MEDIA_TYPE},
        {"header": "Content-Encoding: gzip\r\n"},
        {"header": f"Protoblend-Upload-Digest: {OTHER_DIGEST.hex()}\r\n"},
    ],
)
async def test_a_repeated_body_with_other_headers_is_validated(front_end, options):
    assert front_end.put_upload(UPLOAD, **options).failure.code is ErrorCode.MALFORMED_BODY


async def test_a_reply_or_a_disconnection_frees_the_slot(front_end):
    for index in range(2 * SLOT_COUNT + 2):
        front_end.open_connection()
        assert isinstance(front_end.put_upload(UPLOAD), messages.PutUpload)
        if index % 2:
            front_end.send_receipt(DIGEST)
        else:
            front_end.connection.connection_lost(None)


async def test_uploads_that_wait_behind_their_own_connection_are_no_overload():
    front_end = FrontEnd()
    front_end.connection.attach_transport(Mock(is_closing=bool, get_extra_info=lambda name: 3600))
    for _ in range(300):
        front_end.put_upload(UPLOAD)
    for _ in range(300):
        front_end.send_receipt(OTHER_DIGEST)
    assert len(front_end.calls) == 300
