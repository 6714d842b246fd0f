"""A blend's bytes depend on the round's record and uploads, and on nothing else."""

import hashlib
import os
import platform
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG
from tests.unit.aggregation.fleets import (
    build_uploads,
    compute_blends,
    digest_blends,
    generate_fleet,
    prepare_round,
)

REPOSITORY_DIRECTORY = Path(__file__).parents[3]
# Fields of the round's record.
VARIANTS = {
    "peer": {},
    "cells": {"parameters": {"all_pairs_limit": 0, "candidate_count": 32}},
    "sampled": {"parameters": {"reference_count": 200}},
    "fedapa": {"strategy": "fedapa"},
    "fedproto": {"strategy": "fedproto"},
}


def build_round():
    """Return a space with 8-bit levels and one with 12, both with every kind of upload."""
    uploads = {}
    for space, site_count, dimension in ("large", 640, 64), ("small", 90, 255):
        prototypes, sample_counts = generate_fleet(site_count, dimension)
        sample_counts[5::31] = 0
        prototypes[10:15], sample_counts[10:15] = prototypes[10], sample_counts[10]
        prototypes[20::6] += np.random.default_rng(1).normal(size=prototypes[20::6].shape)
        means = {site: prototypes[site].mean(axis=0) for site in range(0, site_count, 2)}
        tags = [
            {"room_type": str(site % 3 if site % 17 else 0)}
            | ({PEERS_ONLY_TAG: ""} if site % 2 else {})
            for site in range(site_count)
        ]
        space_uploads = build_uploads(prototypes, sample_counts, space, tags, means)
        for site_id, upload in space_uploads.items():
            uploads[f"{space}-{site_id}"] = upload
    return uploads


def digest_round(uploads, variant):
    return digest_blends(compute_blends(uploads, **VARIANTS[variant]).values())


def digest_all_variants():
    uploads = build_round()
    digests = [digest_round(uploads, variant) for variant in VARIANTS]
    for fields in VARIANTS.values():
        explanations = prepare_round(uploads, **fields).explain_blend(next(iter(uploads)))
        digests.append(hashlib.sha256(msgspec.json.encode(explanations)).hexdigest())
    return " ".join(digests)


@pytest.fixture(scope="module")
def uploads():
    return build_round()


@pytest.mark.parametrize("variant", VARIANTS)
def test_upload_order(uploads, variant):
    shuffled = dict(random.Random(0).sample(list(uploads.items()), len(uploads)))
    assert digest_round(shuffled, variant) == digest_round(uploads, variant)


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("tile_size", [1, 7, 1000])
def test_tile_size(uploads, variant, tile_size):
    prepared = prepare_round(uploads, **VARIANTS[variant])
    prepared.tile_size = tile_size
    assert digest_blends(prepared.compute_blends(list(uploads))) == digest_round(uploads, variant)


def test_tile_with_more_holders_than_the_buffer():
    uploads = build_uploads(*generate_fleet(1500, 4, cohort_count=30))
    prepared = prepare_round(uploads)
    prepared.tile_size = 8
    expected = prepared.compute_blends(list(uploads))
    prepared.tile_size = len(uploads)
    assert prepared.compute_blends(list(uploads)) == expected


@pytest.mark.parametrize("variant", VARIANTS)
def test_shard_split_across_nodes(uploads, variant):
    site_ids = random.Random(1).sample(list(uploads), len(uploads))
    blends = []
    for node in range(5):
        prepared = prepare_round(uploads, **VARIANTS[variant])
        blends += prepared.compute_blends(prepared.sort_sites(site_ids[node::5]))
    assert digest_blends(blends) == digest_round(uploads, variant)


@pytest.mark.parametrize("variant", VARIANTS)
@pytest.mark.parametrize("thread_count", [2, 7])
def test_thread_count(uploads, variant, thread_count):
    prepared = prepare_round(uploads, thread_count, **VARIANTS[variant])
    with ThreadPoolExecutor(thread_count) as executor:
        tiles = executor.map(prepared.compute_blends, [list(uploads)[i::20] for i in range(20)])
    assert digest_blends(blend for tile in tiles for blend in tile) == digest_round(
        uploads, variant
    )


def test_status_tags(uploads):
    tagged = {
        site_id: msgspec.structs.replace(
            upload, tags=upload.tags | {MODE_TAG: "shadow", GAIN_TAG: site_id}
        )
        for site_id, upload in uploads.items()
    }
    assert digest_round(tagged, "peer") == digest_round(uploads, "peer")


def list_environments():
    dispatched = " ".join(name for name in __cpu_dispatch__ if __cpu_features__[name])
    environments = {
        "numpy-baseline": {"NPY_DISABLE_CPU_FEATURES": dispatched, "PYTHONHASHSEED": "1"},
        "numba-generic": {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""},
    }
    if platform.machine() == "x86_64":
        environments["blas-nehalem"] = {"OPENBLAS_CORETYPE": "Nehalem", "OPENBLAS_NUM_THREADS": "2"}
    if __cpu_features__.get("AVX2"):
        environments["numba-avx2"] = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2"}
    return [pytest.param(variables, id=name) for name, variables in environments.items()]


@pytest.mark.parametrize("variables", list_environments())
def test_cpu_features(variables):
    expected = digest_all_variants()
    script = (
        "from protoblend.aggregation import verify_golden_digest;"
        "from tests.unit.aggregation.test_determinism import *;"
        "verify_golden_digest(); print(digest_all_variants())"
    )
    process = subprocess.run(
        [sys.executable, "-c", script],
        cwd=REPOSITORY_DIRECTORY,
        env=os.environ | variables,
        capture_output=True,
        text=True,
    )
    assert process.stdout.strip() == expected, process.stderr
