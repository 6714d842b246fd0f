"""Time the aggregation kernel against FedAPA in float32 NumPy, alternately, on the same input.

    env -u OPENBLAS_CORETYPE python benchmarks/kernel.py
    python -m benchmarks.kernel --sites 400000 --nodes 3 --no-numpy --uploads typical --fleets load

The kernel's time covers the reference set, its preparation and one node's share of the blends, from
described uploads and their receipts' sketches to encoded blends. A node describes an upload when
it arrives. The stall is the longest time for which another thread could not run.
NumPy starts from dense arrays and ends with one. For AVX2 alone, set
NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2 OPENBLAS_CORETYPE=Haswell.
"""

import argparse
import contextlib
import functools
import itertools
import resource
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from protoblend.aggregation import (
    BlendTile,
    PreparedRound,
    UploadColumns,
    select_references,
    verify_golden_digest,
)
from protoblend.protocol.blends import request_compact_blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import create_upload, decode_canonical

CHECKED_SITE_COUNT = 16
CLOCKS = {"wall": time.perf_counter, "cpu": time.process_time}


class FleetKind(NamedTuple):
    # None: one cohort for every `cohort_size` sites.
    cohort_count: int | None = 20
    cohort_size: int = 1
    noise: float = 1.0
    faulty_share: float = 0.0
    unlabelled_share: float = 0.0


FLEET_KINDS = {
    "clustered": FleetKind(),
    "unclustered": FleetKind(cohort_count=1),
    "identical": FleetKind(cohort_count=1, noise=0.0),
    "unrelated": FleetKind(cohort_count=None),
    "small-cohorts": FleetKind(cohort_count=None, cohort_size=10),
    "faulty": FleetKind(faulty_share=0.1),
    "unlabelled": FleetKind(unlabelled_share=0.8),
}


def generate_uploads(site_count, is_full, kind, seed, dimension=256):
    """Return uploads from uneven cohorts. A typical one has about 9 classes."""
    rng = np.random.default_rng(seed)
    cohort_count = kind.cohort_count or site_count // kind.cohort_size

    @functools.lru_cache(maxsize=64)
    def draw_means(cohort):
        shape = CLASS_COUNT, dimension
        return np.random.default_rng([seed, cohort]).standard_normal(shape, np.float32)

    cohorts = rng.choice(cohort_count, site_count, p=rng.dirichlet(np.full(cohort_count, 2.0)))
    peaks = rng.uniform(0, 14, cohort_count)[cohorts] + rng.normal(0, 3, site_count)
    uploads = {}
    for site, (cohort, peak) in enumerate(zip(cohorts.tolist(), peaks, strict=True)):
        means = draw_means(cohort_count + site if rng.random() < kind.faulty_share else cohort)
        frequencies = np.exp(-np.abs(np.arange(CLASS_COUNT) - peak) / 4)
        frequencies /= frequencies.sum()
        counts = rng.multinomial(int(rng.lognormal(4.1, 0.6)), frequencies) + 3 * is_full
        classes = np.flatnonzero((counts >= 3) & (rng.random() >= kind.unlabelled_share))
        noise = kind.noise * rng.standard_normal((len(classes), dimension), np.float32)
        rows = means[classes] + noise / np.sqrt(counts[classes, None], dtype=np.float32)
        fields = {}
        if kind.unlabelled_share:
            fields = {"unlabelled_mean": frequencies @ means, "unlabelled_count": 1000}
            fields["tags"] = {"room_type": str(cohort % 4)}
        uploads[f"site-{site:07d}"] = create_upload(
            "benchmark", classes.tolist(), counts[classes].tolist(), rows, **fields
        )
    return uploads


def generate_load_uploads(site_count, seed):
    """Return the first uploads of `benchmarks.fleet_load`, of which half have no labels."""
    # Only this fleet needs `python -m`.
    from benchmarks.fleet_load.content import ContentFile

    with tempfile.TemporaryDirectory() as directory:
        content = ContentFile(Path(directory, "payloads"))
        return {
            f"site-{site:07d}": decode_canonical(content.read_payload((offset, site, 0)))
            for site, offset in enumerate(content.write_templates(site_count, "fleet", seed))
        }


@contextlib.contextmanager
def record_stalls(stalls):
    """Append to `stalls` the time that each sleep of 10 ms took, in another thread."""
    is_done = threading.Event()

    def sleep_repeatedly():
        while not is_done.is_set():
            start_time = time.perf_counter()
            time.sleep(0.01)
            stalls.append(time.perf_counter() - start_time)

    thread = threading.Thread(target=sleep_repeatedly)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def get_peak_memory_gib():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20


def convert_to_arrays(uploads):
    dimension = max(upload.dimension for upload in uploads.values())
    prototypes = np.zeros((len(uploads), CLASS_COUNT, dimension), np.float32)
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


def time_kernel(uploads, columns, sketches, arguments, stalls):
    """Return the seconds to prepare, in all and for one more site, and the classes of a blend."""
    site_ids = list(uploads)
    start_time = CLOCKS[arguments.clock]()
    parameters = {"all_pairs_limit": 2**31, "reference_count": 2**20} if arguments.all_pairs else {}
    record = RoundRecord(round=1, strategy=arguments.strategy, parameters=parameters)
    with record_stalls(stalls), ThreadPoolExecutor(arguments.threads) as executor:
        references = columns.select_sites(select_references(record, site_ids, sketches))
        prepared = PreparedRound.from_references(record, references, "", arguments.threads)
        prepared_time = CLOCKS[arguments.clock]()
        own_uploads = columns.select_sites(slice(None, None, arguments.nodes))
        tiles = prepared.plan_tiles(own_uploads, arguments.threads)
        encoded_tiles = list(executor.map(BlendTile.encode_blends, tiles))
        end_time = CLOCKS[arguments.clock]()
    blends = [blend for tile in encoded_tiles for blend in tile.decode_blends()]
    checked = blends[:: max(len(blends) // CHECKED_SITE_COUNT, 1)]
    check_time = CLOCKS[arguments.clock]()
    for blend in checked:
        if prepared.blend_uploads({blend.site_id: uploads[blend.site_id]}) != [blend]:
            raise SystemExit(f"the blend of {blend.site_id} depends on its tile")
    single_seconds = (CLOCKS[arguments.clock]() - check_time) / len(checked)
    class_count = np.mean([len(blend.classes) for blend in blends])
    return prepared_time - start_time, end_time - start_time, single_seconds, class_count


def format_seconds(values):
    return f"{np.median(values):.3f} s ({min(values):.3f} to {max(values):.3f})"


def run_case(upload_kind, fleet_kind, arguments):
    if fleet_kind == "load":
        uploads = generate_load_uploads(arguments.sites, arguments.seed)
    else:
        kind, is_full = FLEET_KINDS[fleet_kind], upload_kind == "full"
        uploads = generate_uploads(
            arguments.sites, is_full, kind, arguments.seed, arguments.dimension
        )
    if arguments.compact:
        uploads = {site: request_compact_blend(upload, None) for site, upload in uploads.items()}
    sketches = np.fromiter(map(compute_sketch, uploads.values()), np.uint64)
    start_time = CLOCKS[arguments.clock]()
    columns = UploadColumns.convert(uploads)
    description_seconds = CLOCKS[arguments.clock]() - start_time
    arrays = convert_to_arrays(uploads) if arguments.numpy else None
    kernel_times, numpy_times, stalls, input_gib = [], [], [], get_peak_memory_gib()
    for _ in range(arguments.repeats):
        kernel_times.append(time_kernel(uploads, columns, sketches, arguments, stalls))
        if arrays:
            start_time = CLOCKS[arguments.clock]()
            blend_with_numpy(*arrays)
            numpy_times.append(CLOCKS[arguments.clock]() - start_time)
    preparation, total, single, filled = zip(*kernel_times, strict=True)
    class_count = np.mean([len(upload.classes) for upload in uploads.values()])
    line = (
        f"{fleet_kind}, {class_count:.1f} classes: {arguments.strategy} {format_seconds(total)}, "
        f"preparation {format_seconds(preparation)}, one site {1000 * np.median(single):.1f} ms, "
        f"describing all uploads {description_seconds:.3f} s, "
        f"{filled[0]:.1f} filled, stall {1000 * max(stalls):.0f} ms, "
        f"peak memory {input_gib:.2f} GiB before and {get_peak_memory_gib():.2f} after"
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
    parser.add_argument("--dimension", type=int, default=256)
    parser.add_argument("--strategy", default="peer")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=1, help="compute 1/NODES of the blends")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--clock", choices=CLOCKS, default="wall", help="cpu: for a busy machine")
    parser.add_argument("--numpy", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--compact", action="store_true", help="ask for compact blends")
    parser.add_argument("--all-pairs", action="store_true")
    for name, choices in ("uploads", ["typical", "full"]), ("fleets", [*FLEET_KINDS, "load"]):
        parser.add_argument(f"--{name}", nargs="+", choices=choices, default=choices[:2])
    arguments = parser.parse_args()
    verify_golden_digest()
    with threadpool_limits(arguments.threads):
        for upload_kind, fleet_kind in itertools.product(arguments.uploads, arguments.fleets):
            run_case(upload_kind, fleet_kind, arguments)


if __name__ == "__main__":
    main()
