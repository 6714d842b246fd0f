"""A fixed round whose blends every machine must reproduce byte for byte."""

import functools
import hashlib
import itertools
from collections.abc import Iterable
from typing import get_args

import msgspec
import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.native.averaging import MAX_FLOAT32
from protoblend.aggregation.rounds import PreparedRound
from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG, encode_blend
from protoblend.protocol.limits import CLASS_COUNT, MIN_UNLABELLED_COUNT
from protoblend.protocol.parameters import SUPPORTED_ALGORITHM_VERSIONS
from protoblend.protocol.rounds import RoundRecord, Strategy
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload, create_upload

# By algorithm version. The digest of a released version never changes.
GOLDEN_DIGESTS = {
    1: "fb6c47febecbb20609f930c46f0f3dd3a48c5489526bb699442caf62f3f58cf2",
    2: "f77b45d35d2b643758a424a781c0d1e75d8563f7a379ad9a4841331934866e15",
    3: "245ff65c8b8f3e2d48804e9ebb28ad75a47720ae4a322615f83fdcc281078c20",
    4: "6ed7d2a4bec0e64df4bece04e2a6e19c2346e30f541bedd38f4f895eb42c3dac",
    5: "180bda221329f98fbab21ca92b3ce30609b75d52539e7edfafc8d54443540bc0",
    6: "c17985164ed7538cbc177bed8f266038e3ad13cbde16644321aa7a4477cc5e7b",
}
_COHORT_COUNT = 5


def verify_golden_digest(versions: Iterable[int] = SUPPORTED_ALGORITHM_VERSIONS) -> None:
    """Compile the kernels, and raise `RuntimeError` if this machine computes other bytes."""
    for version in sorted(versions):
        if (digest := compute_golden_digest(version)) != GOLDEN_DIGESTS[version]:
            raise RuntimeError(
                f"the golden round of algorithm version {version} has digest {digest} on this "
                f"machine; expected {GOLDEN_DIGESTS[version]}. Its blends would differ from those "
                "of other nodes"
            )


@functools.cache
def verify_version_once(algorithm_version: int) -> None:
    """Like `verify_golden_digest` for one version, which a process needs to pass only once."""
    verify_golden_digest([algorithm_version])


def compute_golden_digest(algorithm_version: int) -> str:
    """Return the digest of every strategy's blends for the golden round."""
    # Large enough for 8-bit levels. The cohorts overlap, so the cutoff keeps its default.
    uploads = _build_uploads("regular", 560, 13, 2.0**-10, separation=1)
    # Too far apart for 8-bit levels. The cutoff widens to its maximum.
    uploads |= _build_uploads("distant", 570, 5, 1.0, separation=300)
    # The cutoff widens in part, and rows are wide enough for every vector width.
    uploads |= _build_uploads("wide", 40, 337, 1.0, separation=3)
    # This space detects a process in which a library has switched on flush-to-zero.
    uploads |= _build_uploads("subnormal", 12, 4, 2.0**-145, separation=3)
    # Sums overflow and are clamped.
    uploads |= _build_uploads("huge", 12, 4, 2.0**112, separation=3)
    rounds = [(strategy, dict[str, float](), uploads) for strategy in get_args(Strategy)]
    if algorithm_version >= 2:
        uploads |= _build_uploads("means", 60, 7, 1.0, separation=1, has_means=True)
        cell_uploads = _build_uploads("cells", 800, 7, 1.0, separation=2, has_means=True)
        rounds.append(("peer", {"all_pairs_limit": 0, "candidate_count": 32}, cell_uploads))
    if algorithm_version >= 3:
        named_uploads = _build_uploads("names", 120, 7, 1.0, separation=2, has_means=True)
        rounds.append(("peer", {}, named_uploads))
        compact_uploads = {
            site_id: msgspec.structs.replace(upload, tags=upload.tags | {COMPACT_TAG: ""})
            for site_id, upload in uploads.items()
            if upload.space not in ("regular", "distant")
        }
        rounds.append(("peer", {"reference_count": 50}, compact_uploads))
    if algorithm_version >= 4:
        rounds.append(("peer", {}, _build_irregular_uploads()))
    if algorithm_version >= 5:
        rounds.append(("peer", {}, _build_cohort_uploads()))
    if algorithm_version >= 6:
        rounds.append(("peer", {}, _build_small_cohort_uploads()))
    digest = hashlib.sha256()
    for strategy, parameters, uploads in rounds:
        record = RoundRecord(
            round=1,
            strategy=strategy,
            parameters=parameters,
            algorithm_version=algorithm_version,
            excluded_sites=("regular-7",),
        )
        for blend in PreparedRound(record, uploads, "").compute_blends(sorted(uploads)):
            digest.update(encode_blend(blend))
    return digest.hexdigest()


def _build_irregular_uploads() -> dict[str, Upload]:
    """Return the cases that algorithm version 4 treats differently."""
    # Most room types have one site.
    uploads = _build_uploads("pilot", 7, 19, 1.0, separation=2)
    uploads |= _build_uploads("faulty", 60, 19, 1.0, separation=3, has_means=True)
    uploads |= _build_uploads("vacant", 90, 19, 1.0, separation=3, has_means=True)
    return uploads | _build_uploads("uneven", 60, 19, 1.0, separation=3)


def _build_cohort_uploads() -> dict[str, Upload]:
    """Return the cases that algorithm version 5 treats differently."""
    typed, untyped = {ROOM_TYPE_TAG: "bus"}, {HARDWARE_TAG: "0"}
    # The space, its tags, and the classes, offset and number of some sites.
    groups = [("partial", typed, [0], 900, 12), ("partial", typed, [0, 1, 2], 900, 2)]
    groups += [("partial", typed, [*range(8)], offset, 1) for offset in (0, 10, -900)]
    groups += [("outside", typed, [0], 0, 6), ("outside", typed, [*range(6)], 0, 2)]
    groups += [("outside", typed, [4, 5], 2**20, 1), ("outside", typed, [5, 9], 0, 1)]
    groups += [("untyped", untyped, [0], 0, 8), ("untyped", untyped, [], 0, 1)]
    groups += [("untyped", untyped, [4, 8], 900, 3)]
    groups += [("kinds", untyped, [0], 0, 7), ("kinds", untyped, [0, 1, 2], 0, 2)]
    groups += [("kinds", untyped, [1, 2, 3], 2**14, 2), ("kinds", untyped, [2, 5], -(2**20), 1)]
    groups += [("busy", typed, [first, 5], 0, 1) for first in (2, 3, 4)]
    groups += [("busy", typed, [1, 6, 7], 2**20, 1), ("busy", typed, [], 0, 1)]
    groups += [("pair", typed, [0, 1], offset, 1) for offset in (0, 2**20)]
    groups += [("pair", typed, [], 0, 1)]
    uploads = {}
    for index, (space, tags, classes, offset, site_count) in enumerate(groups):
        for site_id in (f"{space}-{index}-{site}" for site in range(site_count)):
            stream = hashlib.shake_128(site_id.encode()).digest(9 * len(classes))
            rows = np.frombuffer(stream, np.int8).reshape(-1, 9) // 8 + np.int64(offset)
            rows = rows + np.outer(classes, np.arange(-400, 500, 100))
            uploads[site_id] = create_upload(space, classes, [30] * len(classes), rows, tags)
    return uploads


def _build_small_cohort_uploads() -> dict[str, Upload]:
    """Return the cases that algorithm version 6 treats differently."""

    def draw_values(name: str, row_count: int) -> Integers:
        stream = hashlib.shake_128(name.encode()).digest(37 * row_count)
        return np.frombuffer(stream, np.int8).reshape(-1, 37).astype(np.int64)

    uploads, classes = {}, [*range(6)]
    # The space, its numbers of kinds of hardware and of sites in a cohort, the scale of the
    # differences between cohorts, and the error of its first site in one feature of some classes.
    for space, hardware_count, site_count, separation, error, wrong_classes in (
        ("singletons", 4, 1, 4, 0, []),
        ("near-pairs", 3, 2, 1, 0, []),
        ("untagged-pairs", 3, 2, 16, 0, []),
        ("mixed-types", 1, 5, 0, 0, []),
        ("wrong-row", 1, 2, 16, 2**22, [5]),
        ("wrong-feature", 1, 2, 16, 2**26, classes),
    ):
        room_types = ["bus"] if error else ["bus", "shop"]
        cohorts = itertools.product(room_types, range(hardware_count), range(site_count))
        for index, (room_type, hardware, _) in enumerate(cohorts):
            offset, slope = separation * draw_values(f"{room_type} {hardware}", 2)
            rows = offset + np.outer(classes, slope) + draw_values(f"{space}-{index}", len(classes))
            rows[wrong_classes, 0] += error * (index == 0)
            tags = {ROOM_TYPE_TAG: room_type, HARDWARE_TAG: str(hardware)}
            tags = {} if space == "untagged-pairs" else tags
            uploads[f"{space}-{index}"] = create_upload(space, classes, [30] * 6, rows, tags)
    return uploads


def _build_uploads(
    space: str,
    site_count: int,
    dimension: int,
    scale: float,
    separation: int,
    has_means: bool = False,
) -> dict[str, Upload]:
    """Return cohorts of uneven size. SHAKE, unlike NumPy's generators, is fixed forever."""
    shape = (site_count + _COHORT_COUNT, CLASS_COUNT, dimension + 1)
    stream = hashlib.shake_128(space.encode()).digest(2 * int(np.prod(shape)))
    noise = np.frombuffer(stream, "<i2").reshape(shape).astype(np.int64)
    uploads = {}
    for site in range(site_count):
        # Site 2 has no similar site.
        cohort = _COHORT_COUNT - 1 if site == 2 else site % 5 % (_COHORT_COUNT - 1)
        counts = noise[site, :, 0] % 97 - 30
        rows = noise[site, :, 1:] + separation * noise[site_count + cohort, :, 1:]
        # Few samples, samples past the cap, a trend over the classes and an outlier class.
        if site % 11 == 3:
            counts, rows = np.minimum(counts, 3), rows + 3 * noise[site, ::-1, 1:]
        if site % 11 == 4:
            counts = counts * 40
        if site % 11 == 5:
            rows += np.arange(CLASS_COUNT)[:, None] * noise[site, 0, 1:] // (1 + site % 7)
        if site % 11 == 6:
            counts[-1], rows[-1] = 3, rows[-1] * 6
        # Small cohorts far from the others, with more sites than one candidate list holds.
        if space == "cells" and site % 5 < 2:
            rows = rows + 9 * noise[site // 20, :, 1:]
        # One wrong class, of a magnitude from plausible to huge.
        if space == "faulty" and site % 4 == 0:
            rows[site % CLASS_COUNT] *= 2 + site // 3
        # A cohort with a larger spread than the others, and one too far for its levels.
        if space == "uneven":
            rows = rows * (8 if cohort == 1 else 1) + (2**29 if cohort == 3 else 0)
        # Most sites hold only class 0, and are nearer to each other than to the other holders.
        if space == "vacant" and site >= 15:
            counts[1:], rows = 0, rows + 6 * noise[cohort, 0, 1:]
        # Tags-only sites match both tags, or the room type alone.
        classes = np.flatnonzero(counts >= 3) if site % 13 != 1 else np.arange(0)
        tags = {ROOM_TYPE_TAG: str(cohort), HARDWARE_TAG: str(site % 7 if site % 2 else 0)}
        if space == "names":
            # Sites without labels whose room type is misspelled, resembles the name of another
            # type, or has no labelled site.
            names = f"Room-{cohort}", f"rooom {cohort}", f"roof {site % 3}", f"new {site % 2}"
            tags[ROOM_TYPE_TAG] = f"room {cohort}"
            if site % 14 < len(names):
                classes, tags[ROOM_TYPE_TAG] = classes[:0], names[site % 14]
        tags |= {PEERS_ONLY_TAG: ""} if site % 4 == 0 else {}
        values = np.clip(rows[classes] * scale, -MAX_FLOAT32, MAX_FLOAT32)
        has_mean = has_means and site % 3 != 0
        uploads[f"{space}-{site}"] = create_upload(
            space,
            classes.tolist(),
            counts[classes].tolist(),
            values,
            tags,
            unlabelled_mean=rows[:16].sum(axis=0) * (scale / 16) if has_mean else None,
            unlabelled_count=MIN_UNLABELLED_COUNT if has_mean else None,
        )
    return uploads
