"""Summarize an evaluation by group of sites. `EvaluationReport` is the output of `--json`."""

from collections import defaultdict
from typing import Literal

import msgspec
import numpy as np

from protoblend.evaluation.label_curve import LabelCurve
from protoblend.evaluation.metrics import (
    GroupReport,
    MethodReport,
    compare_errors,
    compute_scores,
)
from protoblend.evaluation.results import (
    BASELINES,
    STRATEGIES,
    UNCALIBRATED_SUFFIX,
    Evaluation,
)
from protoblend.evaluation.sources import SiteInfo
from protoblend.evaluation.verdict import Verdict, build_verdict


class EvaluationReport(msgspec.Struct, frozen=True, kw_only=True):
    """Faulty sites count only in `groups["faulty"]`. Without test labels there are no groups."""

    format_version: Literal[1] = 1
    site_count: int
    unlabelled_site_count: int
    train_row_count: int
    test_row_count: int
    # `healthy` and, in a fleet that has such sites, `labelled`, `unlabelled`, `unique`, `faulty`.
    groups: dict[str, GroupReport]
    room_types: dict[str, GroupReport]
    # By "room_type/hardware".
    cohorts: dict[str, GroupReport]
    label_curve: LabelCurve | None
    verdict: Verdict | None


def get_baseline(method: str) -> str | None:
    """Return the method that differs from `method` only in that it does not share, if any."""
    if method.endswith(UNCALIBRATED_SUFFIX):
        return "local"
    return "none" if method in (*STRATEGIES, "oracle") else None


def build_report(
    evaluation: Evaluation, strategy: str = "peer", label_curve: LabelCurve | None = None
) -> EvaluationReport:
    """There is a verdict on `strategy` if it shares, and was scored along with a baseline."""
    sections: dict[str, dict[str, GroupReport]] = {"groups": {}, "room_types": {}, "cohorts": {}}
    unlabelled_site_count = sum(site.train_sample_count == 0 for site in evaluation.sites)
    if evaluation.labels is not None:
        scorer = _GroupScorer(evaluation)
        members = defaultdict(list)
        for index in np.flatnonzero(scorer.row_counts).tolist():
            for key in _list_groups(evaluation.sites[index], unlabelled_site_count > 0):
                members[key].append(index)
        for section, name in sorted(members):
            sections[section][name] = scorer.score_group(members[section, name])
    healthy, verdict = sections["groups"].get("healthy"), None
    if (
        healthy
        and strategy in {*STRATEGIES} & {*healthy.methods}
        and {*BASELINES} & {*healthy.methods}
    ):
        verdict = build_verdict(strategy, healthy, sections["cohorts"], label_curve)
    return EvaluationReport(
        site_count=len(evaluation.sites),
        unlabelled_site_count=unlabelled_site_count,
        train_row_count=int(evaluation.train_class_counts.sum()),
        test_row_count=len(evaluation.row_site_indices),
        groups=sections["groups"],
        room_types=sections["room_types"],
        cohorts=sections["cohorts"],
        label_curve=label_curve,
        verdict=verdict,
    )


def _list_groups(site: SiteInfo, has_unlabelled_sites: bool) -> list[tuple[str, str]]:
    """Return the (section, name) of each group that `site` belongs to."""
    if site.fault is not None:
        return [("groups", "faulty")]
    keys = [("groups", "healthy")]
    if has_unlabelled_sites:
        keys.append(("groups", "labelled" if site.train_sample_count else "unlabelled"))
    if site.is_unique:
        return [*keys, ("groups", "unique")]
    if site.room_type:
        keys.append(("room_types", site.room_type))
    if site.room_type or site.hardware:
        keys.append(("cohorts", f"{site.room_type or '?'}/{site.hardware or '?'}"))
    return keys


class _GroupScorer:
    """Scores a group in time proportional to its own rows."""

    def __init__(self, evaluation: Evaluation) -> None:
        self._evaluation = evaluation
        self.row_counts = evaluation.count_site_rows()
        row_order = np.argsort(evaluation.row_site_indices, kind="stable")
        self._site_rows = np.split(row_order, self.row_counts.cumsum()[:-1])
        self._is_seen = evaluation.select_rows("seen")
        self._is_covered = {m: evaluation.select_covered_rows(m) for m in evaluation.intervals}
        self._errors = {name: evaluation.sum_site_errors(name) for name in evaluation.predictions}

    def score_group(self, site_indices: list[int]) -> GroupReport:
        rows = np.concatenate([self._site_rows[index] for index in site_indices])
        labels, is_seen = self._evaluation.get_labels()[rows], self._is_seen[rows]
        errors = {method: sums[site_indices] for method, sums in self._errors.items()}
        row_counts = self.row_counts[site_indices]
        methods = {}
        for method, all_predictions in self._evaluation.predictions.items():
            predictions = all_predictions[rows]
            is_covered = self._is_covered.get(method)
            methods[method] = MethodReport(
                overall=compute_scores(labels, predictions),
                seen=compute_scores(labels[is_seen], predictions[is_seen]),
                unseen=compute_scores(labels[~is_seen], predictions[~is_seen]),
                versus={
                    baseline: compare_errors(errors[method], errors[baseline], row_counts)
                    for baseline in (*BASELINES, "local")
                    if baseline in errors and baseline != method
                },
                interval_coverage=None if is_covered is None else float(is_covered[rows].mean()),
            )
        return GroupReport(len(site_indices), methods)
