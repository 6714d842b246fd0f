"""Run the rounds of a whole fleet without a cluster: upload, blend, predict."""

import functools
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from protoblend.aggregation import PreparedRound, validate_parameters
from protoblend.evaluation.baselines import fit_constants
from protoblend.evaluation.methods import EVALUATION_ROUND, SitePredictions, SiteRunner, SiteUploads
from protoblend.evaluation.parallel import map_batches
from protoblend.evaluation.results import (
    METHODS,
    STRATEGIES,
    UNCALIBRATED_SUFFIX,
    Evaluation,
)
from protoblend.evaluation.sources import FleetSource, SiteData, SiteInfo
from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG, Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord, compute_input_digest
from protoblend.protocol.uploads import Upload, compute_digest, encode_canonical
from protoblend.runtime.cpus import get_cpu_count
from protoblend.site.encoder import FeatureEncoder, create_encoder

_MAX_BATCH_SIZE = 64
_BATCHES_PER_PROCESS = 6
# The share of the progress that building the uploads stands for.
_UPLOAD_PROGRESS = 0.2

ProgressReporter = Callable[[float], None]


class _SiteResult(NamedTuple):
    """The arrays have the site's scored rows only."""

    site_index: int
    blend_classes: dict[str, tuple[int, ...]]
    row_indices: NDArray[np.int64]
    labels: NDArray[np.int8] | None
    predictions: SitePredictions


class _Rounds(NamedTuple):
    """`first` and `second` are keyed by method. `second` is empty if no site uploads again."""

    uploads: Mapping[str, SiteUploads]
    first: dict[str, PreparedRound]
    second: dict[str, PreparedRound]

    def compute_blends(self, site_ids: list[str]) -> dict[str, dict[int, dict[str, Blend]]]:
        """Return the blends by site, by the first test row that uses them, and by method."""
        result: dict[str, dict[int, dict[str, Blend]]] = {site_id: {0: {}} for site_id in site_ids}
        for method, prepared in self.first.items():
            for blend in prepared.compute_blends(site_ids):
                result[blend.site_id][0][method] = blend
        if second_ids := [site_id for site_id in site_ids if self.uploads[site_id].second]:
            for method, prepared in self.second.items():
                for blend in prepared.compute_blends(second_ids):
                    row_index = self.uploads[blend.site_id].test_row_count
                    result[blend.site_id].setdefault(row_index, {})[method] = blend
        return result


class FleetEvaluator:
    """Builds every site's upload once, and evaluates rounds with them. See `run_evaluation`."""

    def __init__(
        self,
        fleet: FleetSource,
        *,
        process_count: int | None = None,
        peer_parameters: Mapping[str, float] | None = None,
        use_tags: bool = True,
        adapts: bool = True,
        in_order: bool = True,
        encoder: FeatureEncoder | None = None,
        report_progress: ProgressReporter = lambda fraction: None,
    ) -> None:
        self._peer_parameters = dict(peer_parameters or {})
        validate_parameters("peer", self._peer_parameters)
        self.fleet = fleet
        self.process_count = process_count or get_cpu_count()
        self._report_progress = report_progress
        first_site = fleet.load_site(0)
        self._has_oracle = first_site.compute_true_means is not None
        feature_count = first_site.train_features.shape[1]
        encoder = encoder or create_encoder(feature_count)
        if encoder.feature_count != feature_count:
            raise ValueError(
                f"the encoder takes {encoder.feature_count} features, "
                f"but the fleet has {feature_count}"
            )
        self._runner = SiteRunner(encoder, use_tags, adapts, in_order)

        self._sites: list[SiteInfo] = []
        self._uploads: dict[str, SiteUploads] = {}
        self._class_counts = np.zeros((fleet.site_count, CLASS_COUNT), np.int64)
        batches = self._split_batches(range(fleet.site_count))
        with threadpool_limits(1):
            for batch in map_batches(self._build_uploads, batches, self.process_count):
                for site, class_counts, upload in batch:
                    self._class_counts[len(self._sites)] = class_counts
                    self._sites.append(site)
                    self._uploads[site.site_id] = upload
                report_progress(_UPLOAD_PROGRESS * len(self._sites) / fleet.site_count)
        self._constants = fit_constants(self._sites, self._class_counts)

    def evaluate_fleet(self, methods: Sequence[str]) -> Evaluation:
        """Predict every site's test rows."""
        for method in methods:
            if method not in METHODS:
                raise ValueError(f"method is {method!r}; expected one of {', '.join(METHODS)}")
        methods = [method for method in methods if method != "oracle" or self._has_oracle]
        results: list[_SiteResult] = []
        with threadpool_limits(1):
            rounds = self._prepare_rounds(self._uploads, methods, self.process_count)
            indices = {site.site_id: index for index, site in enumerate(self._sites)}
            # `peer` comes last in `rounds.first`, and gains the most from its preferred order.
            site_ids = [*rounds.first.values()][-1].sort_sites(indices) if rounds.first else indices
            batches = self._split_batches([indices[site_id] for site_id in site_ids])
            predict = functools.partial(self._predict_sites, methods, rounds, self.fleet.load_site)
            for batch_results in map_batches(predict, batches, self.process_count):
                results += batch_results
                fraction = len(results) / len(self._sites)
                self._report_progress(_UPLOAD_PROGRESS + (1 - _UPLOAD_PROGRESS) * fraction)
        return self._assemble_evaluation(methods, results)

    def compute_blends(self, strategy: str, site_ids: list[str]) -> dict[str, dict[int, Blend]]:
        """Return the blends of `site_ids`, by site and by the first test row that uses them."""
        rounds = self._prepare_rounds(self._uploads, [strategy], self.process_count)
        return {
            site_id: {row_index: blends[strategy] for row_index, blends in blends_by_row.items()}
            for site_id, blends_by_row in rounds.compute_blends(site_ids).items()
        }

    def sum_errors(
        self, methods: Sequence[str], sites: Mapping[int, SiteData]
    ) -> NDArray[np.int64]:
        """Return each method's sum of absolute errors at `sites`, computed in this process.

        In this round, `sites` replace the fleet's sites at their indices.
        """
        with threadpool_limits(1):
            uploads = {s.info.site_id: self._runner.build_uploads(s) for s in sites.values()}
            rounds = self._prepare_rounds(self._uploads | uploads, methods, 1)
            results = self._predict_sites(methods, rounds, sites.__getitem__, [*sites])
        labels = np.concatenate([result.labels for result in results if result.labels is not None])
        counts = np.hstack([[*result.predictions.counts.values()] for result in results])
        return np.asarray(np.abs(counts - labels).sum(axis=1))

    def _split_batches(self, site_indices: Sequence[int]) -> list[Sequence[int]]:
        size = len(site_indices) // (self.process_count * _BATCHES_PER_PROCESS)
        size = min(max(size, 1), _MAX_BATCH_SIZE)
        return [site_indices[start : start + size] for start in range(0, len(site_indices), size)]

    def _build_uploads(
        self, site_indices: Sequence[int]
    ) -> list[tuple[SiteInfo, NDArray[np.int64], SiteUploads]]:
        return [
            (
                site.info,
                np.bincount(site.train_labels, minlength=CLASS_COUNT),
                self._runner.build_uploads(site),
            )
            for site in map(self.fleet.load_site, site_indices)
        ]

    def _prepare_rounds(
        self, uploads: Mapping[str, SiteUploads], methods: Sequence[str], thread_count: int
    ) -> _Rounds:
        prepare = functools.partial(self._prepare_round, methods=methods, thread_count=thread_count)
        first = prepare(EVALUATION_ROUND, {i: item.first for i, item in uploads.items()})
        if not any(item.second for item in uploads.values()):
            return _Rounds(uploads, first, {})
        later_uploads = {i: item.second or item.first for i, item in uploads.items()}
        return _Rounds(uploads, first, prepare(EVALUATION_ROUND + 1, later_uploads))

    def _prepare_round(
        self, number: int, uploads: dict[str, Upload], methods: Sequence[str], thread_count: int
    ) -> dict[str, PreparedRound]:
        input_digest = compute_input_digest(
            (site_id, compute_digest(encode_canonical(item))) for site_id, item in uploads.items()
        )
        rounds: dict[str, PreparedRound] = {}
        for strategy in STRATEGIES:
            if strategy in methods or strategy + UNCALIBRATED_SUFFIX in methods:
                parameters = self._peer_parameters if strategy == "peer" else {}
                record = RoundRecord(round=number, strategy=strategy, parameters=parameters)
                rounds[strategy] = PreparedRound(record, uploads, input_digest, thread_count)
                # Compile the kernel once, before the workers are forked.
                rounds[strategy].compute_blends([max(uploads, key=lambda i: uploads[i].dimension)])
        if "peer" + UNCALIBRATED_SUFFIX in methods:
            plain_uploads = {site_id: _remove_model_tags(item) for site_id, item in uploads.items()}
            rounds["peer" + UNCALIBRATED_SUFFIX] = PreparedRound(
                record, plain_uploads, input_digest, thread_count
            )
        return rounds

    def _predict_sites(
        self,
        methods: Sequence[str],
        rounds: _Rounds,
        load_site: Callable[[int], SiteData],
        site_indices: Sequence[int],
    ) -> list[_SiteResult]:
        site_ids = [self._sites[index].site_id for index in site_indices]
        batch_blends = rounds.compute_blends(site_ids)
        results = []
        for site_index, site_id in zip(site_indices, site_ids, strict=True):
            site = load_site(site_index)
            blends_by_row = batch_blends[site_id]
            blends = blends_by_row[max(blends_by_row)]
            predictions = self._runner.predict_site(
                site, methods, blends_by_row, self._constants[site_index]
            )
            is_scored = site.test_row_indices >= 0
            results.append(
                _SiteResult(
                    site_index,
                    {strategy: blend.classes for strategy, blend in blends.items()},
                    site.test_row_indices[is_scored],
                    None if site.test_labels is None else site.test_labels[is_scored].astype("i1"),
                    predictions.select_rows(is_scored),
                )
            )
        return results

    def _assemble_evaluation(
        self, methods: Sequence[str], results: list[_SiteResult]
    ) -> Evaluation:
        row_count = sum(len(result.row_indices) for result in results)
        interval_methods = {method for result in results for method in result.predictions.intervals}
        site_shape = self._class_counts.shape
        evaluation = Evaluation(
            sites=self._sites,
            train_class_counts=self._class_counts,
            blend_classes={name: np.zeros(site_shape, bool) for name in results[0].blend_classes},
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


def run_evaluation(
    fleet: FleetSource,
    methods: Sequence[str] = METHODS,
    *,
    process_count: int | None = None,
    peer_parameters: Mapping[str, float] | None = None,
    use_tags: bool = True,
    adapts: bool = True,
    in_order: bool = True,
    encoder: FeatureEncoder | None = None,
) -> Evaluation:
    """Predict every test row with each of `methods`.

    `oracle` is left out if the fleet has no true class means. `process_count` defaults to the
    available cores and does not affect the result. With `adapts=False`, site models receive no
    unlabelled row. With `in_order=False`, they see their test rows before they count any.
    """
    return FleetEvaluator(
        fleet,
        process_count=process_count,
        peer_parameters=peer_parameters,
        use_tags=use_tags,
        adapts=adapts,
        in_order=in_order,
        encoder=encoder,
    ).evaluate_fleet(methods)


def _remove_model_tags(upload: Upload) -> Upload:
    """Return `upload` as a client without the site model sends it."""
    tags = {k: v for k, v in upload.tags.items() if k not in (PEERS_ONLY_TAG, COMPACT_TAG)}
    return msgspec.structs.replace(upload, tags=tags)
