"""The calls between a state process and its compute process. They have no format version."""

from typing import Literal

import msgspec

from protoblend.protocol.rounds import PayloadKey, RoundRecord
from protoblend.rounds.board import BoardStatus
from protoblend.rounds.owners import NodeProgress
from protoblend.serving.ipc.messages import Failure

NodeMethod = Literal[
    "read-blends", "cache-blends", "measure-blends", "summarize-uploads", "read-absent-sites"
]


class Call(msgspec.Struct, array_like=True, tag=True):
    pass


class NodeConditions(msgspec.Struct, frozen=True):
    """What only the state process knows. Times are monotonic, and the same in both processes."""

    # False during a replay of the log, and while the node is cut off.
    is_confirmed: bool = False
    # Whether, besides, the node can write to the log and its disk is admitted.
    is_following: bool = False
    # Whether, besides, no delivery defers background work.
    may_maintain: bool = False
    is_close_near: bool = False
    close_time: float = 0.0
    previous_close_time: float = 0.0
    # This node, and the live ones in the order of `FailureDetector.list_live_nodes`.
    nodes: list[NodeProgress] = []


class UpdateState(Call):
    """Applies `entries` of the commit log, to `snapshot` unless that is empty."""

    snapshot: bytes
    entries: list[bytes]
    conditions: NodeConditions


class PreloadUploads(Call):
    """During the first replay of the log: the uploads that the newest round probably has."""

    record: RoundRecord
    # A pickled list of `ReceiptColumns`.
    columns: bytes


class RequestBlends(Call):
    """Asks for the blends of waiting sites on the round's board."""

    round: int
    site_ids: list[str]


class FindBlend(Call):
    """Answered by a `Blend`, of a round without a board."""

    round: int
    site_id: str


class ExplainBlend(Call):
    """Answered by a list of `ClassExplanation`."""

    round: int
    site_id: str
    peer_offset: int


class HashBlends(Call):
    """Computes the blends again. Answered by their digests in hex, by site."""

    round: int
    site_ids: list[str]


class AnswerNode(Call):
    """Another node's call. Answered by the encoded response."""

    method: NodeMethod
    body: bytes


class ComputeStatus(Call):
    """From the compute process, after each change."""

    is_kernel_verified: bool = False
    # Why the node cannot compute.
    unready_reason: str | None = "compiling and checking the aggregation kernel"
    # The newest round for which this node has finished its own shards.
    computed_round: int = 0
    # The newest round that has a board, or for which the attempt to create one has failed.
    started_round: int = 0
    # Those on which requested blends will appear.
    boards: tuple[BoardStatus, ...] = ()
    # Since the process started.
    computed_blend_count: int = 0


class FailRequests(Call):
    """These requested blends will not appear, unless they are requested again."""

    round: int
    site_ids: list[str]
    failure: Failure


class ReadUploads(Call):
    """Answered by the payloads by digest, except lost ones."""

    keys: list[PayloadKey]
    retain: bool


class FindReadOrder(Call):
    """The arguments and the result of `RecordReader.find_read_order`, as the bytes of arrays."""

    payload_rounds: bytes
    digests: bytes


class ReadManifest(Call):
    """Answered by the payload, which is empty if it is lost."""

    round: int
    digest: bytes


class SubmitCommand(Call):
    """Answered once the compute process has applied the encoded command."""

    command: bytes


ComputeCall = (
    UpdateState
    | PreloadUploads
    | RequestBlends
    | FindBlend
    | ExplainBlend
    | HashBlends
    | AnswerNode
)
StateCall = (
    ComputeStatus | FailRequests | ReadUploads | FindReadOrder | ReadManifest | SubmitCommand
)
