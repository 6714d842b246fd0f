"""Time the aggregation kernel against FedAPA in float32 NumPy, alternately, on the same input.

    env -u OPENBLAS_CORETYPE python benchmarks/kernel.py
    python benchmarks/kernel.py --sites 100000 --threads 8 --nodes 15 --no-numpy --uploads full

The kernel's time covers `PreparedRound` and one node's share of the blends, from uploads to
`Blend` objects. NumPy starts from dense arrays and ends with one. For AVX2 alone, set
NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2 OPENBLAS_CORETYPE=Haswell.
"""

import argparse
import itertools
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from protoblend.aggregation import PreparedRound, verify_golden_digest
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload

DIMENSION = 256
CHECKED_SITE_COUNT = 16
CLOCKS = {"wall": time.perf_counter, "cpu": time.process_time}


def generate_uploads(site_count, is_full, is_clustered, seed):
    """Return uploads from 20 uneven cohorts or from one. A typical one has about 9 classes."""
    rng = np.random.default_rng(seed)
    cohort_count = 20 if is_clustered else 1
    means = rng.standard_normal((cohort_count, CLASS_COUNT, DIMENSION), np.float32)
    cohorts = rng.choice(cohort_count, site_count, p=rng.dirichlet(np.full(cohort_count, 2.0)))
    peaks = rng.uniform(0, 14, cohort_count)[cohorts] + rng.normal(0, 3, site_count)
    uploads = {}
    for site, (cohort, peak) in enumerate(zip(cohorts, peaks, strict=True)):
        frequencies = np.exp(-np.abs(np.arange(CLASS_COUNT) - peak) / 4)
        counts = rng.multinomial(int(rng.lognormal(4.1, 0.6)), frequencies / frequencies.sum())
        counts += 3 * is_full
        classes = np.flatnonzero(counts >= 3)
        noise = rng.standard_normal((len(classes), DIMENSION), np.float32)
        rows = means[cohort, classes] + noise / np.sqrt(counts[classes, None], dtype=np.float32)
        uploads[f"site-{site:06d}"] = create_upload(
            "benchmark", classes.tolist(), counts[classes].tolist(), rows
        )
    return uploads


def convert_to_arrays(uploads):
    prototypes = np.zeros((len(uploads), CLASS_COUNT, DIMENSION), np.float32)
    is_present = np.zeros((len(uploads), CLASS_COUNT), bool)
    for site, upload in enumerate(uploads.values()):
        if upload.classes:
            prototypes[site, upload.classes] = upload.get_prototypes()
            is_present[site, upload.classes] = True
    return prototypes, is_present


def blend_with_numpy(prototypes, is_present, temperature=0.5, tile_size=512):
    """FedAPA over each class's holders only, in tiles, with the exponential taken in place."""
    blends = np.empty_like(prototypes)
    for label in np.flatnonzero(is_present.any(axis=0)):
        holders = np.flatnonzero(is_present[:, label])
        rows = prototypes[holders, label]
        blends[~is_present[:, label], label] = rows.mean(axis=0)
        directions = rows / (np.linalg.norm(rows, axis=1, keepdims=True) * temperature**0.5)
        for start in range(0, len(holders), tile_size):
            weights = directions[start : start + tile_size] @ directions.T
            np.exp(weights, out=weights)
            tile = weights @ rows / weights.sum(axis=1, keepdims=True)
            blends[holders[start : start + tile_size], label] = tile
    return blends


def time_kernel(uploads, arguments):
    """Return the seconds to prepare, in all, and for one more site. Checks a sample of blends."""
    site_ids = list(uploads)[:: arguments.nodes]
    start_time = CLOCKS[arguments.clock]()
    record = RoundRecord(round=1, strategy=arguments.strategy)
    prepared = PreparedRound(record, uploads, "", arguments.threads)
    prepared_time = CLOCKS[arguments.clock]()
    with ThreadPoolExecutor(arguments.threads) as executor:
        tiles = prepared.split_tiles(site_ids)
        blends = list(itertools.chain.from_iterable(executor.map(prepared.compute_blends, tiles)))
    end_time = CLOCKS[arguments.clock]()
    checked = blends[:: max(len(blends) // CHECKED_SITE_COUNT, 1)]
    for blend in checked:
        if prepared.compute_blends([blend.site_id]) != [blend]:
            raise SystemExit(f"the blend of {blend.site_id} depends on its tile")
    single_seconds = (CLOCKS[arguments.clock]() - end_time) / len(checked)
    return prepared_time - start_time, end_time - start_time, single_seconds


def format_seconds(values):
    return f"{np.median(values):.3f} s ({min(values):.3f} to {max(values):.3f})"


def run_case(upload_kind, fleet_kind, arguments):
    uploads = generate_uploads(
        arguments.sites, upload_kind == "full", fleet_kind == "clustered", arguments.seed
    )
    arrays = convert_to_arrays(uploads) if arguments.numpy else None
    kernel_times, numpy_times = [], []
    for _ in range(arguments.repeats):
        kernel_times.append(time_kernel(uploads, arguments))
        if arrays:
            start_time = CLOCKS[arguments.clock]()
            blend_with_numpy(*arrays)
            numpy_times.append(CLOCKS[arguments.clock]() - start_time)
    preparation, total, single = zip(*kernel_times, strict=True)
    class_count = np.mean([len(upload.classes) for upload in uploads.values()])
    line = (
        f"{fleet_kind}, {class_count:.1f} classes: {arguments.strategy} {format_seconds(total)}, "
        f"preparation {format_seconds(preparation)}, one site {1000 * np.median(single):.1f} ms"
    )
    if arrays:
        ratio = np.median(numpy_times) / np.median(total)
        line += f"; NumPy {format_seconds(numpy_times)}, {ratio:.2f}x"
    print(line, flush=True)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--strategy", default="peer")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=1, help="compute 1/NODES of the blends")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--clock", choices=CLOCKS, default="wall", help="cpu: for a busy machine")
    parser.add_argument("--numpy", action=argparse.BooleanOptionalAction, default=True)
    for name, choices in ("uploads", ["typical", "full"]), ("fleets", ["clustered", "unclustered"]):
        parser.add_argument(f"--{name}", nargs="+", choices=choices, default=choices)
    arguments = parser.parse_args()
    verify_golden_digest()
    with threadpool_limits(arguments.threads):
        for upload_kind, fleet_kind in itertools.product(arguments.uploads, arguments.fleets):
            run_case(upload_kind, fleet_kind, arguments)
    print(f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.2f} GiB")


if __name__ == "__main__":
    main()
