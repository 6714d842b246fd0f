"""The records of a history: what one driver's clients sent and received.

All times of one history come from one monotonic clock, offset to approximate Unix seconds. Times
from different histories are never compared with each other.
"""

from typing import Literal

import msgspec

from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.synthetic_uploads import UploadRecipe

ExchangeKind = Literal["upload", "receipt", "blend", "round"]
# `upload` lasts until a receipt, and `blend` until the site holds a blend. After an `offline`
# period, `reconnect_blend` and `reconnect_upload` both start at the reconnection.
OperationKind = Literal["upload", "blend", "offline", "reconnect_blend", "reconnect_upload"]

# The `status` of an exchange that ended without an HTTP response.
NO_ANSWER = 0
# The `code` of a response whose body does not have the documented structure.
MALFORMED_ANSWER = "malformed_answer"


class Exchange(msgspec.Struct, array_like=True, gc=False):
    """One HTTP request and its answer."""

    kind: ExchangeKind
    site_id: str
    node_url: str
    started_at: float
    finished_at: float
    status: int
    # The problem code or, with `NO_ANSWER`, the name of the transport error.
    code: str = ""
    # The round in the path or, for a blend, the `after` parameter (0 if absent).
    round: int = 0
    sequence: int = 0
    upload_digest: bytes = b""
    answer_site_id: str = ""
    # The round of a receipt or blend, or the open round that the answer names.
    answer_round: int = 0
    answer_sequence: int = 0
    # A receipt's digest, or the SHA-256 of a blend's response body.
    answer_digest: bytes = b""
    input_digest: bytes = b""
    is_json: bool = False
    seconds_until_close: float = 0.0

    @property
    def is_success(self) -> bool:
        return self.status in (200, 201) and not self.code

    @property
    def key(self) -> tuple[int, int]:
        return self.round, self.sequence


class Operation(msgspec.Struct, array_like=True, gc=False):
    """One call as the site's application saw it, with all of its retries."""

    kind: OperationKind
    site_id: str
    started_at: float
    finished_at: float
    # The round of the receipt or blend, or 0 if the call never succeeded.
    round: int = 0


class PayloadLocation(msgspec.Struct, array_like=True, gc=False):
    """A canonical upload in a payload file."""

    offset: int
    size_bytes: int


class Batch(msgspec.Struct):
    """Records in the order in which one driver process completed them."""

    exchanges: list[Exchange] = []
    operations: list[Operation] = []
    # The content of each upload that was sent, by digest.
    recipes: dict[bytes, UploadRecipe] = {}
    payloads: dict[bytes, PayloadLocation] = {}


class CountingError(msgspec.Struct):
    """One site's mean absolute error on its test samples after the last round."""

    room_type: str
    without_sharing: float
    with_sharing: float
    # Present if the run compared the FedAPA strategy.
    with_fedapa: float | None = None


class ProcessSummary(msgspec.Struct, kw_only=True):
    """What one driver process measured of itself and of its sites."""

    site_count: int
    cpu_seconds: float
    wall_seconds: float
    peak_memory_bytes: int
    loop_lag_p99_seconds: float
    loop_lag_max_seconds: float
    counting_errors: list[CountingError] = []


class Header(msgspec.Struct, kw_only=True):
    """Describes a complete history. It is written last."""

    format_version: Literal[1] = 1
    scenario: str
    settings: RoundSettings
    # Sites take part in rounds `first_round` to `last_round`. Rounds before
    # `first_measured_round` are checked, but count in no latency.
    first_round: int
    first_measured_round: int
    last_round: int
    finished_at: float
    processes: list[ProcessSummary]
    # (start, end) of each period in which a majority of aggregators was made unreachable.
    outages: list[tuple[float, float]] = []
    # (time, description) of each fault that the driver injected.
    faults: list[tuple[float, str]] = []
