"""Which blends a withdrawal voids, and what withdrawals cost in a large registry.

python -m benchmarks.withdrawals [SITE_COUNT]
"""

import collections
import os
import sys
import time
from collections.abc import Callable

from protoblend import SiteModel, create_encoder
from protoblend.admin.backup.later_registry import Source, unite_withdrawals
from protoblend.aggregation import PreparedRound
from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.evaluation import SyntheticFleet
from protoblend.protocol.rounds import RoundRecord, RoundSettings
from protoblend.replication.voters import Membership
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

_BATCH_SIZE = 5000


def print_voided_shares(generator: str, scenario: str) -> None:
    """Print the share of blends that the withdrawal of a random site voids."""
    fleet, uploads = SyntheticFleet(GENERATORS[generator], SCENARIOS[scenario], 1), {}
    for site in map(fleet.load_site, range(fleet.site_count)):
        model = SiteModel(create_encoder(site.test_features.shape[1]))
        model.add_samples(site.train_features, site.train_labels)
        model.add_unlabelled_rows(site.test_features)
        uploads[site.info.site_id] = model.build_upload(site.tags)
    blends = PreparedRound(RoundRecord(round=1), uploads, "").compute_blends(list(uploads))
    type_counts = collections.Counter(upload.tags["room_type"] for upload in uploads.values())
    shares = [
        1.0
        if blend.has_other_room_types
        else type_counts[uploads[blend.site_id].tags["room_type"]] / len(uploads)
        for blend in blends
        if blend.classes
    ]
    print(
        f"{generator} {scenario}: {shares.count(1.0) / len(shares):.0%} of blends have a peer with "
        f"another tag; a withdrawal voids {sum(shares) / len(shares):.0%}"
    )


def print_duration(name: str, function: Callable[[], object]) -> None:
    start_time = time.perf_counter()
    function()
    print(f"{name}: {time.perf_counter() - start_time:.3f} s")


def issue_tokens(state: ClusterState, site_ids: list[str]) -> None:
    for start in range(0, len(site_ids), _BATCH_SIZE):
        tokens = [
            commands.TokenRecord(site_id, state.get_next_generation(site_id), os.urandom(16))
            for site_id in site_ids[start : start + _BATCH_SIZE]
        ]
        state.apply(commands.IssueTokens(key_index=-1, tokens=tokens, cohorts={}))


def print_costs(site_count: int) -> None:
    state = create_initial_state(RoundSettings(), Membership(voters={}), 0.0, None)
    site_ids = [f"site-{index}" for index in range(site_count)]
    issue_tokens(state, site_ids)
    older = decode_state(snapshot := encode_state(state))
    print_duration("rotate every site", lambda: issue_tokens(state, site_ids))
    print_duration("rotate one more", lambda: issue_tokens(state, site_ids[:1]))
    print(f"checkpoint: {len(snapshot):,} bytes before, {len(encode_state(state)):,} after")
    print_duration("unite two registries", lambda: unite_withdrawals(state, [Source("old", older)]))


if __name__ == "__main__":
    for generator_name in ("motion", "multipath"):
        for scenario_name in ("standard", "installation", "deployment"):
            print_voided_shares(generator_name, scenario_name)
    print_costs(int(sys.argv[1]) if sys.argv[1:] else 1_000_000)
