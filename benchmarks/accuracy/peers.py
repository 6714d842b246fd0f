"""Who learns from whom, when sites upload no tags."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from benchmarks.accuracy.results import Result
from protoblend.aggregation import PreparedRound
from protoblend.protocol.rounds import RoundRecord
from protoblend.simulation.fleets.fleet import SiteGenerator
from protoblend.simulation.fleets.scenarios import SCENARIOS
from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel

_EXPLAINED_SITE_COUNT = 400


def measure_peers(generator: SiteGenerator, seed: int, name: str) -> Iterator[Result]:
    """Yield the purity of the blend weights and the fill rate in the scenario `name`."""
    cohorts, uploads, cohort_classes = {}, {}, defaultdict(set)
    for index in range(SCENARIOS[name].site_count):
        site = generator(SCENARIOS[name], seed, index)
        model = SiteModel(create_encoder(site.train.features.shape[1]))
        model.add_samples(site.train.features, site.train.labels)
        cohorts[site.site_id] = site.room_type, site.hardware
        uploads[site.site_id] = model.build_upload()
        cohort_classes[cohorts[site.site_id]].update(uploads[site.site_id].classes)
    prepared = PreparedRound(RoundRecord(round=1), uploads, "")

    own_shares, hotel_shares, is_filled = [], [], []
    for site_id in [*uploads][:_EXPLAINED_SITE_COUNT]:
        cohort = cohorts[site_id]
        filled = {item.label: item.peers for item in prepared.explain_blend(site_id) if item.peers}
        is_filled += [c in filled for c in cohort_classes[cohort] - {*uploads[site_id].classes}]
        weights = [(cohorts[p.site_id], p.weight / len(filled)) for v in filled.values() for p in v]
        if weights:
            own_shares.append(sum(weight for other, weight in weights if other == cohort))
        if weights and cohort[0] == "bus":
            hotel_shares.append(
                sum(weight for other, weight in weights if other[0] == "hotel_room")
            )
    own, hotel, fill = np.mean(own_shares), np.mean(hotel_shares), np.mean(is_filled)
    yield Result(f"{name}: weight from the own cohort", f"{own:.1%}", own >= 0.9)
    yield Result(f"{name}: a bus's weight from hotel rooms", f"{hotel:.2%}", hotel < 0.001)
    yield Result(f"{name}: the cohort's unseen classes filled", f"{fill:.1%}", fill >= 0.95)
