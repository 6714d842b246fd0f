"""Run one round for a whole fleet without a cluster: upload, blend, predict."""

import functools
import os
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from protoblend.aggregation import PreparedRound, validate_parameters
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord, compute_input_digest
from protoblend.protocol.uploads import Upload, compute_digest, encode_canonical
from protoblend.simulation.evaluation.baselines import fit_constants
from protoblend.simulation.evaluation.methods import EVALUATION_ROUND, SitePredictions, SiteRunner
from protoblend.simulation.evaluation.parallel import map_batches
from protoblend.simulation.evaluation.results import (
    METHODS,
    STRATEGIES,
    UNCALIBRATED_SUFFIX,
    Evaluation,
)
from protoblend.simulation.evaluation.sources import FleetSource, SiteInfo
from protoblend.site.encoder import Encoder, create_encoder

_MAX_BATCH_SIZE = 64
_MIN_BATCH_SIZE = 8
_BATCHES_PER_PROCESS = 6
# The share of the progress that building the uploads stands for.
_UPLOAD_PROGRESS = 0.1


class _SiteResult(NamedTuple):
    site_index: int
    blend_classes: dict[str, tuple[int, ...]]
    row_indices: NDArray[np.int64]
    labels: NDArray[np.int8] | None
    predictions: SitePredictions


def run_evaluation(
    fleet: FleetSource,
    methods: Sequence[str] = METHODS,
    *,
    process_count: int | None = None,
    peer_parameters: Mapping[str, float] | None = None,
    use_tags: bool = True,
    adapts: bool = True,
    encoder: Encoder | None = None,
    report_progress: Callable[[float], None] = lambda fraction: None,
) -> Evaluation:
    """Predict every test row with each of `methods`.

    `oracle` is left out if the fleet has no true class means. `process_count` defaults to the
    available cores and does not affect the result. `report_progress` receives values from 0 to 1.
    With `adapts=False`, site models do not adapt to their unlabelled test rows.
    """
    for method in methods:
        if method not in METHODS:
            raise ValueError(f"method is {method!r}; expected one of {', '.join(METHODS)}")
    validate_parameters("peer", peer_parameters or {})
    process_count = process_count or get_core_count()
    batch_size = fleet.site_count // (process_count * _BATCHES_PER_PROCESS)
    batch_size = min(max(batch_size, _MIN_BATCH_SIZE), _MAX_BATCH_SIZE)
    batches = [slice(start, start + batch_size) for start in range(0, fleet.site_count, batch_size)]

    with threadpool_limits(1):
        first_site = fleet.load_site(0)
        has_oracle = first_site.compute_true_means is not None
        methods = [method for method in methods if method != "oracle" or has_oracle]
        encoder = encoder or create_encoder(first_site.train_features.shape[1])
        runner = SiteRunner(encoder, use_tags, adapts)

        sites: list[SiteInfo] = []
        class_counts = np.zeros((fleet.site_count, CLASS_COUNT), np.int64)
        uploads: dict[str, Upload] = {}
        build = functools.partial(_build_uploads, fleet, runner)
        for batch in map_batches(
            build, [range(fleet.site_count)[b] for b in batches], process_count
        ):
            for site, site_class_counts, upload in batch:
                class_counts[len(sites)] = site_class_counts
                sites.append(site)
                uploads[site.site_id] = upload
            report_progress(_UPLOAD_PROGRESS * len(sites) / fleet.site_count)

        rounds = _prepare_rounds(uploads, methods, peer_parameters or {}, process_count)
        site_indices = {site.site_id: index for index, site in enumerate(sites)}
        # `peer` comes last in `rounds`, and gains the most from its preferred order.
        site_ids = [*rounds.values()][-1].sort_sites(uploads) if rounds else list(uploads)
        results: list[_SiteResult] = []
        constants = fit_constants(sites, class_counts)
        predict = functools.partial(
            _predict_sites, fleet, runner, methods, constants, rounds, site_indices
        )
        for batch_results in map_batches(predict, [site_ids[b] for b in batches], process_count):
            results += batch_results
            report_progress(_UPLOAD_PROGRESS + (1 - _UPLOAD_PROGRESS) * len(results) / len(sites))
    return _assemble_evaluation(sites, class_counts, methods, results)


def get_core_count() -> int:
    """Return the number of cores that this process may use."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def _build_uploads(
    fleet: FleetSource, runner: SiteRunner, site_indices: range
) -> list[tuple[SiteInfo, NDArray[np.int64], Upload]]:
    return [
        (
            site.info,
            np.bincount(site.train_labels, minlength=CLASS_COUNT),
            runner.train_model(site)[1],
        )
        for site in map(fleet.load_site, site_indices)
    ]


def _prepare_rounds(
    uploads: dict[str, Upload],
    methods: Sequence[str],
    peer_parameters: Mapping[str, float],
    thread_count: int,
) -> dict[str, PreparedRound]:
    input_digest = compute_input_digest(
        (site_id, compute_digest(encode_canonical(upload))) for site_id, upload in uploads.items()
    )
    rounds: dict[str, PreparedRound] = {}
    for strategy in STRATEGIES:
        if strategy in methods or strategy + UNCALIBRATED_SUFFIX in methods:
            parameters = dict(peer_parameters) if strategy == "peer" else {}
            record = RoundRecord(round=EVALUATION_ROUND, strategy=strategy, parameters=parameters)
            rounds[strategy] = PreparedRound(record, uploads, input_digest, thread_count)
            # Compile the kernel once, before the workers are forked.
            rounds[strategy].compute_blends([max(uploads, key=lambda key: uploads[key].dimension)])
    if "peer" + UNCALIBRATED_SUFFIX in methods:
        plain_uploads = {site_id: _remove_model_tag(upload) for site_id, upload in uploads.items()}
        rounds["peer" + UNCALIBRATED_SUFFIX] = PreparedRound(
            record, plain_uploads, input_digest, thread_count
        )
    return rounds


def _remove_model_tag(upload: Upload) -> Upload:
    """Return `upload` as a client without the site model sends it."""
    tags = {key: value for key, value in upload.tags.items() if key != PEERS_ONLY_TAG}
    return msgspec.structs.replace(upload, tags=tags)


def _predict_sites(
    fleet: FleetSource,
    runner: SiteRunner,
    methods: Sequence[str],
    constants: Sequence[int],
    rounds: Mapping[str, PreparedRound],
    site_indices: Mapping[str, int],
    site_ids: list[str],
) -> list[_SiteResult]:
    batch_blends = {strategy: rounds[strategy].compute_blends(site_ids) for strategy in rounds}
    results = []
    for batch_index, site_id in enumerate(site_ids):
        site = fleet.load_site(site_indices[site_id])
        blends = {strategy: batch_blends[strategy][batch_index] for strategy in rounds}
        results.append(
            _SiteResult(
                site_indices[site_id],
                {strategy: blend.classes for strategy, blend in blends.items()},
                site.test_row_indices,
                None if site.test_labels is None else site.test_labels.astype(np.int8),
                runner.predict_site(site, methods, blends, constants[site_indices[site_id]]),
            )
        )
    return results


def _assemble_evaluation(
    sites: list[SiteInfo],
    class_counts: NDArray[np.int64],
    methods: Sequence[str],
    results: list[_SiteResult],
) -> Evaluation:
    row_count = sum(len(result.row_indices) for result in results)
    interval_methods = {method for result in results for method in result.predictions.intervals}
    site_shape = (len(sites), CLASS_COUNT)
    evaluation = Evaluation(
        sites=sites,
        train_class_counts=class_counts,
        blend_classes={name: np.zeros(site_shape, np.bool_) for name in results[0].blend_classes},
        row_site_indices=np.zeros(row_count, np.int32),
        labels=None if results[0].labels is None else np.zeros(row_count, np.int8),
        predictions={method: np.zeros(row_count, np.int8) for method in methods},
        intervals={method: np.zeros((row_count, 2), np.int8) for method in interval_methods},
    )
    for result in results:
        for strategy, classes in result.blend_classes.items():
            evaluation.blend_classes[strategy][result.site_index, list(classes)] = True
        evaluation.row_site_indices[result.row_indices] = result.site_index
        if evaluation.labels is not None and result.labels is not None:
            evaluation.labels[result.row_indices] = result.labels
        for method, predictions in result.predictions.counts.items():
            evaluation.predictions[method][result.row_indices] = predictions
        for method, intervals in result.predictions.intervals.items():
            evaluation.intervals[method][result.row_indices] = intervals
    return evaluation
