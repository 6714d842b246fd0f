"""The messages between a front end and its state process.

They are never stored or sent to another node, so they have no format version.
"""

import msgspec

from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.joins import JoinRequest, JoinResponse
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.serving.ipc.payload_buffer import PayloadHandle

# The state process sends a `Status` at this interval, and gets a `FrontEndReport` in response.
STATUS_INTERVAL_SECONDS = 0.25


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Failure(_Message):
    """A `ProblemError` as data."""

    code: ErrorCode
    detail: str
    open_round: int | None
    highest_sequence: int | None
    retry_after_seconds: int

    @classmethod
    def from_error(cls, error: ProblemError) -> "Failure":
        return cls(
            error.code,
            error.detail,
            error.open_round,
            error.highest_sequence,
            error.retry_after_seconds,
        )

    def create_error(self) -> ProblemError:
        if self.code is ErrorCode.UNAVAILABLE:
            return UnavailableError(self.detail)
        return ProblemError(
            self.code,
            self.detail,
            open_round=self.open_round,
            highest_sequence=self.highest_sequence,
            retry_after_seconds=self.retry_after_seconds,
        )


class UploadContent(msgspec.Struct, array_like=True, gc=False):
    digest: bytes
    # The space's name and dimension.
    space_key: str
    # Of the canonical form. None for an upload that is known to be unchanged.
    payload: PayloadHandle | None
    sketch: int = 0
    room_type_bucket: int = 0


class ProbeUpload(_Message):
    """Asks whether the body of an upload must be decoded. Answered by `ContentRequest`."""

    round: int
    sequence: int
    # The round and sequence of the upload that the body is a delta of.
    base: tuple[int, int] | None


class PutUpload(_Message):
    """Answered by `ReceiptReply`."""

    round: int
    sequence: int
    content: UploadContent


class PutDigest(_Message):
    """Answered by `ReceiptReply` if the upload is unchanged, or else by `ContentRequest`."""

    round: int
    sequence: int
    base: tuple[int, int] | None
    # With `base`, the digest that the site has named. Otherwise that of the validated body.
    upload_digest: bytes


class GetReceipt(_Message):
    """Answered by `ReceiptReply`."""

    round: int
    sequence: int


class CheckToken(_Message):
    """Precedes the read of a body. Answered by `TokenAccepted`."""


class ProposeDefinition(_Message):
    """Answered by `DefinitionReply`."""

    proposal: SpaceDefinition


class JoinSite(_Message):
    """Answered by `JoinReply`. The call needs no site's token."""

    join_token: str
    message: JoinRequest


class Refuse(_Message):
    """An invalid request. Answered by `failure`, unless authentication fails first."""

    failure: Failure


Query = (
    ProbeUpload
    | PutUpload
    | PutDigest
    | GetReceipt
    | CheckToken
    | ProposeDefinition
    | JoinSite
    | Refuse
)


class Call(_Message):
    """One site request. Unless it is cancelled, it gets exactly one `Response`."""

    call_id: int
    authorization: str
    # The site in the path, or None if the route takes any valid token.
    site_id: str | None
    # False if an earlier call of the same request has counted toward the rate limit.
    is_first: bool
    query: Query


class Cancellation(_Message):
    call_id: int


class FrontEndReport(_Message):
    connection_count: int
    # The refusals that the front end decided by itself since its last report.
    refusal_counts: dict[ErrorCode, int]
    # The `Status.key_version` of the key pair that the front end has loaded.
    key_version: int = 0
    # New connections since the last report, by what the listener did with them.
    new_connection_counts: dict[str, int] = {}


class ContentRequest(_Message):
    # The algorithm version of the upload's round, or None if the round is closed.
    algorithm_version: int | None
    # The canonical form of the base upload, if the body is a delta.
    base_payload: bytes | None


class ReceiptReply(_Message):
    digest: bytes
    highest_sequence: int
    is_new: bool


class QueueFull(_Message):
    """Answers an upload that would wait too long for its write."""


class TokenAccepted(_Message):
    pass


class DefinitionReply(_Message):
    message: SpaceDefinition


class JoinReply(_Message):
    message: JoinResponse


Reply = (
    ContentRequest
    | ReceiptReply
    | QueueFull
    | TokenAccepted
    | DefinitionReply
    | JoinReply
    | Failure
)


class Response(_Message):
    call_id: int
    reply: Reply


class Status(_Message):
    # Never above the state process's open round.
    open_round: int
    algorithm_version: int
    # Why every site request gets 503, or None if the node serves sites.
    unavailable_reason: str | None
    is_draining: bool
    # The mean over the front ends that accept connections.
    mean_connection_count: float
    # Whether other nodes are probably unavailable too, if this one is.
    is_outage_shared: bool = False
    # The public URLs of the live nodes from which blends are due.
    computing_urls: frozenset[str] = frozenset()
    # Rises when the state process has written a new key pair.
    key_version: int = 0
    # Whether the node serves no sites, or cannot exchange records with a majority.
    is_cut_off: bool = False
    # If false, this front end leaves new connections to others.
    is_accepting: bool = True
    # The Unix time of the open round's close.
    closes_at: float = 0.0
    # Whether every front end is short of descriptors, and no other will start.
    is_full: bool = False


FrontEndMessage = Call | Cancellation | FrontEndReport
StateMessage = Response | Status


class FrontEndSettings(msgspec.Struct):
    listener_descriptor: int
    # Of the connection for the messages of `delivery/messages.py`.
    poll_descriptor: int
    # The abstract Unix socket on which the state process serves the other routes.
    api_socket_name: str
