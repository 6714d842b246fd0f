"""Blend weights between cohorts, estimated from the explanations of a sample of sites."""

import heapq
import math
from collections import defaultdict
from collections.abc import Mapping

from protoblend.node.state.views.dashboard.messages import Cohort, HeatMap
from protoblend.protocol.explanations import ClassExplanation

_MAX_COHORT_COUNT = 24
_SAMPLE_SIZE = 240


class HeatMapBuilder:
    """Call `add_site` for each of `sampled_site_ids`, then `build_heat_map`."""

    def __init__(self, cohorts_by_site: Mapping[str, tuple[str, str]]) -> None:
        self._cohorts_by_site = cohorts_by_site
        groups: dict[tuple[str, str], list[str]] = defaultdict(list)
        for site_id, tags in cohorts_by_site.items():
            groups[tags].append(site_id)
        largest = heapq.nlargest(_MAX_COHORT_COUNT, groups, key=lambda tags: len(groups[tags]))
        self._indices = {tags: index for index, tags in enumerate(sorted(largest))}
        self._omitted_cohort_count = len(groups) - len(largest)
        self._cohorts: list[Cohort] = []
        # For each cohort, the sampled sites whose blend has a class.
        self._blend_counts = [0] * len(largest)
        self.sampled_site_ids: list[str] = []
        for tags in self._indices:
            site_ids = groups[tags]
            sample = site_ids[:: math.ceil(len(site_ids) / (_SAMPLE_SIZE // len(largest)))]
            self.sampled_site_ids += sample
            self._cohorts.append(Cohort(*tags, len(site_ids), len(sample), [0.0] * len(largest)))

    def add_site(self, site_id: str, explanations: list[ClassExplanation]) -> None:
        """Every site counts the same, and so does every filled class of one site."""
        row = self._indices[self._cohorts_by_site[site_id]]
        classes = [entry for entry in explanations if entry.peers]
        self._blend_counts[row] += bool(classes)
        for peer in (peer for entry in classes for peer in entry.peers):
            cohort = self._cohorts_by_site.get(peer.site_id)
            if cohort is not None and (column := self._indices.get(cohort)) is not None:
                self._cohorts[row].shares[column] += peer.weight / len(classes)

    def build_heat_map(self) -> HeatMap:
        for cohort, blend_count in zip(self._cohorts, self._blend_counts, strict=True):
            cohort.shares = [share / max(blend_count, 1) for share in cohort.shares]
        return HeatMap(self._cohorts, self._omitted_cohort_count)
