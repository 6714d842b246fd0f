"""A fixed round whose blends every machine must reproduce byte for byte."""

import hashlib
from typing import get_args

import numpy as np

from protoblend.aggregation.rounds import PreparedRound
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord, Strategy
from protoblend.protocol.uploads import ROOM_TYPE_TAG, Upload, create_upload

GOLDEN_DIGEST = "9a359938b91eaf70dc7a1c27d9844068dc3e088110007f4f8a95ac7937b6eee8"


def verify_golden_digest() -> None:
    """Compile every kernel, and raise `RuntimeError` if this machine computes other bytes."""
    digest = compute_golden_digest()
    if digest != GOLDEN_DIGEST:
        raise RuntimeError(
            f"the golden round has digest {digest} on this machine; expected {GOLDEN_DIGEST}. "
            "Its blends would differ from those of other nodes"
        )


def compute_golden_digest() -> str:
    """Return the digest of every strategy's blends for the golden round."""
    # This space is large enough for 8-bit levels.
    uploads = _build_uploads("regular", 560, 13, 2.0**-10)
    # This space detects a process in which a library has switched on flush-to-zero.
    uploads |= _build_uploads("subnormal", 12, 4, 2.0**-145)
    digest = hashlib.sha256()
    for strategy in get_args(Strategy):
        record = RoundRecord(round=1, strategy=strategy, excluded_sites=("regular-7",))
        for blend in PreparedRound(record, uploads, "").compute_blends(sorted(uploads)):
            digest.update(encode_blend(blend))
    return digest.hexdigest()


def _build_uploads(space: str, site_count: int, dimension: int, scale: float) -> dict[str, Upload]:
    """Return two cohorts of uneven size. SHAKE, unlike NumPy's generators, is fixed forever."""
    shape = (site_count + 2, CLASS_COUNT, dimension + 1)
    stream = hashlib.shake_128(space.encode()).digest(2 * int(np.prod(shape)))
    noise = np.frombuffer(stream, "<i2").reshape(shape).astype(np.int64)
    uploads = {}
    for site in range(site_count):
        cohort = int(site % 5 == 0)
        counts = noise[site, :, 0] % 97 - 30
        classes = np.flatnonzero(counts >= 3) if site % 50 != 1 else np.arange(0)
        rows = (noise[site, classes, 1:] + 3 * noise[site_count + cohort, classes, 1:]) * scale
        uploads[f"{space}-{site}"] = create_upload(
            space, classes.tolist(), counts[classes].tolist(), rows, {ROOM_TYPE_TAG: str(cohort)}
        )
    return uploads
