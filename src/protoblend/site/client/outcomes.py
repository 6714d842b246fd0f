"""Results of the site client's calls."""

from typing import NamedTuple

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.messages import Receipt


class Acknowledged(msgspec.Struct, frozen=True):
    """The cluster has committed the upload."""

    receipt: Receipt


class Discarded(msgspec.Struct, frozen=True):
    """The upload has left the outbox without a receipt. Send current prototypes instead."""

    round: int
    sequence: int
    # `round_closed`, `sequence_conflict`, `round_not_open` or `receipt_expired`.
    code: str


class RoundResult(NamedTuple):
    """The receipt for a site's upload, and the blend of that round or a later one."""

    receipt: Receipt
    blend: Blend
