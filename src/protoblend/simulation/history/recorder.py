"""Turns one process's HTTP attempts into history records.

Observing an attempt only keeps a reference to it. Decoding and hashing wait for `flush`, which
the driver calls when no blend is in flight.
"""

import functools
import re
import time
from urllib.parse import parse_qs

import msgspec

from protoblend.protocol.errors import decode_problem
from protoblend.protocol.messages import (
    JSON_MEDIA_TYPE,
    MSGPACK_MEDIA_TYPE,
    CurrentRound,
    Receipt,
)
from protoblend.protocol.uploads import (
    Upload,
    compute_digest,
    decode_upload,
    encode_canonical,
)
from protoblend.simulation.history.files import HistoryPart
from protoblend.simulation.history.records import (
    MALFORMED_ANSWER,
    NO_ANSWER,
    Batch,
    Exchange,
    Operation,
    OperationKind,
)
from protoblend.simulation.synthetic_uploads import UploadRecipe
from protoblend.site.client.transport import Attempt

_UPLOAD_PATH = re.compile(r"/rounds/(\d+)/uploads/(\d+)$")


class BlendHeading(msgspec.Struct):
    """The fields of a blend that can be read without decoding its prototypes."""

    site_id: str
    round: int
    input_digest: str


class Recorder:
    """Collects attempts and operations. Times are `time.monotonic()` plus `clock_offset`."""

    def __init__(self, part: HistoryPart, clock_offset: float) -> None:
        # (site_id, round, sequence) of every flushed upload request.
        self.sent_keys: set[tuple[str, int, int]] = set()
        self._part = part
        self._clock_offset = clock_offset
        self._attempts: list[Attempt] = []
        self._batch = Batch()
        self._payloads: dict[bytes, bytes] = {}

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset

    def observe_attempt(self, attempt: Attempt) -> None:
        self._attempts.append(attempt)

    def add_operation(
        self, kind: OperationKind, site_id: str, started_at: float, round_number: int = 0
    ) -> None:
        """Record an operation that ends now."""
        self._batch.operations.append(
            Operation(kind, site_id, started_at, self.get_time(), round_number)
        )

    def add_content(self, upload: Upload, recipe: UploadRecipe | None = None) -> None:
        """Record an upload before it is sent: its recipe if it has one, and else its bytes."""
        payload = encode_canonical(upload)
        if recipe:
            self._batch.recipes[compute_digest(payload)] = recipe
        else:
            self._payloads[compute_digest(payload)] = payload

    def flush(self, max_attempt_count: int | None = None) -> bool:
        """Write the oldest attempts and all other records. Return whether attempts remain."""
        attempts = self._attempts[:max_attempt_count]
        del self._attempts[:max_attempt_count]
        self._batch.exchanges = [
            convert_attempt(attempt, self._clock_offset) for attempt in attempts
        ]
        self.sent_keys.update(
            (exchange.site_id, *exchange.key)
            for exchange in self._batch.exchanges
            if exchange.kind == "upload"
        )
        self._part.append_batch(self._batch, self._payloads)
        self._batch = Batch()
        self._payloads = {}
        return bool(self._attempts)


def convert_attempt(attempt: Attempt, clock_offset: float) -> Exchange:
    """Return the record of `attempt`, with digests in place of bodies."""
    exchange = Exchange(
        "round",
        attempt.site_id,
        attempt.node_url,
        attempt.started_monotonic + clock_offset,
        attempt.finished_monotonic + clock_offset,
        attempt.status or NO_ANSWER,
    )
    path, _, query = attempt.path.partition("?")
    if match := _UPLOAD_PATH.search(path):
        exchange.kind = "upload" if attempt.request_body else "receipt"
        exchange.round, exchange.sequence = int(match[1]), int(match[2])
        if attempt.upload_digest:
            exchange.upload_digest = bytes.fromhex(attempt.upload_digest)
        elif attempt.request_body:
            exchange.upload_digest = _compute_body_digest(attempt.request_body)
    elif path.endswith("/blend"):
        exchange.kind = "blend"
        exchange.round = int(parse_qs(query).get("after", ["0"])[0])

    if attempt.status is None:
        is_deliberate = attempt.error in ("cancelled", "timeout")
        exchange.code = str(attempt.error) if is_deliberate else "connection_error"
    elif attempt.status != 204 or exchange.kind != "blend":
        try:
            _read_answer(attempt, exchange)
        except (msgspec.DecodeError, ValueError):
            exchange.code = MALFORMED_ANSWER
    return exchange


def _read_answer(attempt: Attempt, exchange: Exchange) -> None:
    exchange.is_json = not attempt.headers.get("Content-Type", "").startswith(MSGPACK_MEDIA_TYPE)
    decode = msgspec.json.decode if exchange.is_json else msgspec.msgpack.decode
    if attempt.status not in (200, 201):
        if (problem := decode_problem(attempt.body)) is None:
            raise ValueError(f"status {attempt.status} without a problem document")
        exchange.code, exchange.answer_round = problem.code, problem.open_round or 0
    elif exchange.kind == "round":
        current = decode(attempt.body, type=CurrentRound)
        exchange.answer_round = current.round
        exchange.seconds_until_close = current.seconds_until_close
    elif exchange.kind == "blend":
        heading = decode(attempt.body, type=BlendHeading)
        exchange.input_digest = bytes.fromhex(heading.input_digest)
        exchange.answer_site_id, exchange.answer_round = heading.site_id, heading.round
        exchange.answer_digest = compute_digest(attempt.body)
    else:
        receipt = decode(attempt.body, type=Receipt)
        exchange.answer_digest = bytes.fromhex(receipt.digest)
        exchange.answer_site_id, exchange.answer_round = receipt.site_id, receipt.round
        exchange.answer_sequence = receipt.sequence


# Retries and replays repeat a body.
@functools.lru_cache(maxsize=256)
def _compute_body_digest(body: bytes) -> bytes:
    media_type = JSON_MEDIA_TYPE if body.startswith(b"{") else MSGPACK_MEDIA_TYPE
    return compute_digest(encode_canonical(decode_upload(body, media_type)))
