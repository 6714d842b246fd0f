"""Everything that `peer` derives from the reference sites of one space."""

import functools

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, compute_lower_median
from protoblend.aggregation.native.jit import compile_kernel, start_call
from protoblend.aggregation.panels import build_panels
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.blending.cohort_ranges import CohortRanges
from protoblend.aggregation.peer.blending.curves import is_distant_pair
from protoblend.aggregation.peer.blending.fleet import describe_fleet
from protoblend.aggregation.peer.cold_start import TagBlender
from protoblend.aggregation.peer.search.cells import Cells, CentroidSearch
from protoblend.aggregation.peer.search.distances import SITE_MASK
from protoblend.aggregation.peer.search.local_scales import Candidates, LocalScales, ScaleSites
from protoblend.aggregation.peer.search.room_types import RoomTypes
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.peer.search.small_cohorts import SmallCohorts
from protoblend.aggregation.peer.search.space_statistics import estimate_space_statistics
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE
from protoblend.aggregation.peer.search.unlike_curves import is_scale_between_types
from protoblend.aggregation.quantization import SiteRows
from protoblend.aggregation.sites import SiteTable, invert_counts
from protoblend.protocol.limits import CLASS_COUNT


class PeerSpace:
    """The reference sites in `table`, which are in site id order. Thread-safe."""

    def __init__(
        self, table: SiteTable, parameters: rule.PeerParameters, thread_count: int
    ) -> None:
        self._table, stages = table, table.stages
        has_types = table.mean_addresses.any() or (
            stages.checks_other_types
            and any(name is not None for name in table.room_type_tags.values)
        )
        get_room_types = start_call(
            lambda: RoomTypes(table, thread_count) if has_types else None, thread_count
        )
        self.signatures = signatures = Signatures(table, parameters, thread_count)
        uses_cells = (
            stages.searches_cells
            and len(table.addresses) > parameters.all_pairs_limit
            and len(signatures.peers) > parameters.candidate_count
        )
        self._statistics = statistics = estimate_space_statistics(
            signatures, parameters, not uses_cells, thread_count
        )
        noise = compute_noise(signatures.rows.weights, invert_counts(table.sample_counts))
        self.typical_noise = float(compute_lower_median(noise[statistics.sample], default=1.0))
        self.peer_penalties = rule.compute_peer_penalties(signatures.rows.weights[:, :CLASS_COUNT])
        cell_inputs = signatures, statistics, noise / self.typical_noise, parameters, thread_count
        get_cells = start_call(lambda: Cells(*cell_inputs) if uses_cells else None, thread_count)
        self.fleet = describe_fleet(table, statistics, parameters, thread_count)
        sample = signatures.rows.select_sites(statistics.sample)
        self._sample_search = CentroidSearch(signatures, sample, statistics, parameters, 1)
        self.room_types = get_room_types()
        types = self.room_types if stages.presumes_tags else None
        # Whether a site of another room type is a peer only if its count curve is similar.
        self.compares_curves = (
            types is not None
            and stages.checks_other_types
            and is_scale_between_types(types.indices[signatures.peers])
        )
        site_types = types.indices if types else np.full(len(noise), NO_TYPE)
        scale_sites = ScaleSites(
            table.class_masks,
            site_types,
            noise,
            self.fleet.curves.slopes,
            self.fleet.curves.feature_weights,
        )
        # None if no row is outside its range.
        self.cohort_ranges: CohortRanges | None = None
        if stages.checks_cohort_ranges:
            ranges = CohortRanges(table, site_types, scale_sites.feature_weights)
            self.fleet = self.fleet._replace(
                outside_masks=ranges.outside_masks, max_scales=ranges.max_scales
            )
            if is_distant_pair(self.fleet.curves, signatures.peers):
                count = max(parameters.min_cold_start_peers, 3.0)
                stricter = self.fleet.parameters._replace(min_cold_start_peers=count)
                self.fleet = self.fleet._replace(parameters=stricter)
            self.cohort_ranges = ranges if ranges.outside_masks.any() else None
        # None if it cannot change a blend.
        self.small_cohorts: SmallCohorts | None = None
        if stages.separates_small_cohorts and parameters.room_type_penalty > 0:
            cohorts = SmallCohorts(table, site_types, self.peer_penalties)
            self.fleet = self.fleet._replace(small_cohorts=cohorts.indices)
            self.small_cohorts = (
                cohorts if cohorts.indices.any() or cohorts.are_singletons else None
            )
        self.local_scales = LocalScales(table, signatures, scale_sites, parameters)
        # For a second search without the peers that hold only class 0. None if it cannot differ.
        self.occupied_scales: LocalScales | None = None
        holder_count = np.count_nonzero(table.class_masks & rule.OCCUPIED_MASK)
        if stages.searches_occupied and 0 < holder_count < len(signatures.peers):
            self.occupied_scales = LocalScales(
                table, signatures, scale_sites, parameters, rule.OCCUPIED_MASK
            )
        self.tag_blender = TagBlender(table, signatures, statistics.peer_rows, self.fleet, types)
        self.cells = get_cells()

    @functools.cached_property
    def holder_counts(self) -> list[int]:
        return [len(self._table.list_holders(label)) for label in range(CLASS_COUNT)]

    def find_nearest_samples(
        self, queries: SiteRows, reference_indices: Integers, thread_count: int
    ) -> Integers:
        """Return each site's nearest sampled site. Sites with the same one have peers in common."""
        positions = np.append(self._statistics.nearest_samples, -1)[reference_indices]
        others = np.flatnonzero(positions < 0)
        keys = self._sample_search.find_nearest(queries.select_sites(others), thread_count)
        positions[others] = keys & SITE_MASK
        return positions

    def pack_candidates(self, cell: int) -> Candidates:
        """Return the peers with which the sites of `cell` are compared."""
        panels = self._statistics.panels
        if self.cells:
            panels = build_panels(self._statistics.peer_rows, self.cells.list_candidates(cell))
        assert panels is not None
        return Candidates(cell, panels)


def compute_noise(reliabilities: Floats, inverse_counts: Floats) -> Floats:
    """Return each site's mean inverse sample count, which is 0 without classes."""
    noise = np.empty(len(reliabilities))
    _average_inverse_counts(reliabilities, inverse_counts, noise)
    return noise


@compile_kernel
def _average_inverse_counts(reliabilities: Floats, inverse_counts: Floats, noise: Floats) -> None:
    for site in range(len(noise)):
        evidence = total = 0.0
        for label in range(CLASS_COUNT):
            evidence += reliabilities[site, label]
            total += reliabilities[site, label] * inverse_counts[site, label]
        noise[site] = total / evidence if evidence > 0 else 0.0
