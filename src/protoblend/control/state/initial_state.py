"""The state that a new or restored cluster starts from."""

from protoblend.control.state.commands import FEATURE_LEVEL, NEWEST_VERSIONS
from protoblend.control.state.latest_uploads import LatestUploads
from protoblend.control.state.machine import MIN_RESTORE_ROUND_GAP, ClusterState
from protoblend.control.state.receipts import RoundReceipts
from protoblend.protocol.admin import Versions
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION, RoundRecord, RoundSettings
from protoblend.replication.voters import Membership


def choose_first_round(highest_round: int, saved_at: float, now: float) -> int:
    """Return a round above `highest_round`, and above those of the clusters that are not known.

    Unix milliseconds rise faster than any cluster closes rounds. So they are above every round, as
    long as no clock was wrong, and the result is ahead of them only if one was.
    """
    if (now_ms := int(now * 1000)) > highest_round:
        return now_ms
    # The age of the saved state tells two restores of it apart. It may be negative.
    return highest_round + MIN_RESTORE_ROUND_GAP + int((now - saved_at) * 1000) % (1 << 32)


def reserve_first_round(snapshot: ClusterState, round_number: int) -> None:
    """Replace the open round by a placeholder for the restored cluster's lowest first round."""
    snapshot.open_round = RoundReceipts(RoundRecord(round=round_number), snapshot.sites.names)
    snapshot.latest_uploads = LatestUploads(snapshot.sites.names)
    snapshot.min_token_generation = round_number
    snapshot.checkpoint_digests, snapshot.checkpoint_bases = {}, {}


def get_min_first_round(snapshot: ClusterState | None) -> int:
    if snapshot is None:
        return 1
    return snapshot.round + (0 if _has_reserved_round(snapshot) else MIN_RESTORE_ROUND_GAP)


def _has_reserved_round(snapshot: ClusterState) -> bool:
    """A snapshot of release 0.3.0 or earlier has the old cluster's open round."""
    return not snapshot.open_round.record.closes_at


def create_initial_state(
    settings: RoundSettings, membership: Membership, now: float, snapshot: ClusterState | None
) -> ClusterState:
    """Return the first state. With `snapshot`, keep its sites, settings and closed rounds.

    The old cluster may have served blends newer than the snapshot. So a restored cluster drops
    the snapshot's open round, serves no old blend, and opens the round that the restore has
    reserved, or the one of the present time if that is higher.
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
        state.latest_rounds = state.latest_rounds.create_restored_table(state.sites)
        # The old cluster may have issued tokens that the snapshot does not know.
        state.min_token_generation = first_round
        state.checkpoint_digests, state.checkpoint_bases = {}, {}
        state.retention_pins, state.log_digest = {}, b""
        state.raise_versions(NEWEST_VERSIONS)
        state.remove_deleted_data()
        state.key_record = state.key_record.create_restored_record(now)
        # The restore that reserves a round also checks for later withdrawals. After a lower first
        # round, a withdrawal could not tell that the cluster was restored.
        is_valid = _has_reserved_round(snapshot) and snapshot.first_valid_round < snapshot.round
        if not is_valid or first_round < MIN_RESTORE_ROUND_GAP:
            state.void_all_blends(first_round)
    state.start_round(first_round, now, now + state.settings.round_interval_seconds)
    return state
