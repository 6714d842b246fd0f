"""The state that a new or restored cluster starts from."""

from protoblend.commit_log.commands import FEATURE_LEVEL, NEWEST_VERSIONS
from protoblend.commit_log.latest_rounds import LatestRounds
from protoblend.commit_log.receipts import RoundReceipts
from protoblend.commit_log.state import ClusterState
from protoblend.commit_log.voters import Membership
from protoblend.protocol.admin import Versions
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION, RoundRecord, RoundSettings

# Covers a wrong clock at the restore: 12 days of the shortest rounds.
_MIN_RESTORE_ROUND_GAP = 1 << 20


def get_min_first_round(snapshot: ClusterState | None) -> int:
    return 1 if snapshot is None else snapshot.round + _MIN_RESTORE_ROUND_GAP


def create_initial_state(
    settings: RoundSettings, membership: Membership, now: float, snapshot: ClusterState | None
) -> ClusterState:
    """Return the first state. With `snapshot`, keep its sites, settings and closed rounds.

    The old cluster may have served blends newer than the snapshot. So a restored cluster drops
    the snapshot's open round, serves no old blend, and opens a round numbered by Unix
    milliseconds, which rise faster than any cluster closes rounds.
    """
    first_round = get_min_first_round(snapshot)
    if snapshot is None:
        placeholder = RoundReceipts(RoundRecord(round=first_round))
        state = ClusterState(settings=settings, membership=membership, open_round=placeholder)
        state.raise_versions(Versions(FEATURE_LEVEL))
        state.has_algorithm_pin = settings.algorithm_version < NEWEST_ALGORITHM_VERSION
    else:
        first_round = max(int(now * 1000), first_round)
        state = snapshot
        state.membership = membership
        state.latest_rounds = LatestRounds()
        # The old cluster may have issued tokens that the snapshot does not know.
        state.min_token_generation = first_round
        state.checkpoint_digests, state.checkpoint_bases = {}, {}
        state.raise_versions(NEWEST_VERSIONS)
        # The snapshot knows neither the later withdrawals nor the sites behind later blends.
        state.first_valid_round = first_round
    state.start_round(first_round, now, now + state.settings.round_interval_seconds)
    return state
