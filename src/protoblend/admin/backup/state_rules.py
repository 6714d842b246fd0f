"""Where a restore or a recovery takes each field of the state from.

A test fails if `ClusterState` has a field without a rule. See journal/restore-state-rules.md.
"""

import copy
import enum

from protoblend.admin.backup.histories import get_feature_level
from protoblend.admin.backup.key_history import KeyHistory
from protoblend.admin.backup.later_registry import LaterRegistry
from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
from protoblend.control.state.key_record import KeyRecord
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.registry import Registry
from protoblend.protocol.admin import KeyEpoch, Versions


class Rule(enum.Enum):
    # From the newest state of the cluster that sites used last. `SavedRegistry` has the field.
    TAKEN = enum.auto()
    # Like `TAKEN`, with the withdrawals of every other source.
    MERGED = enum.auto()
    # From the backup or the survivors. The output lists later changes as lost.
    LOST = enum.auto()
    # Describes the old nodes or their log, so the new cluster starts with its own value.
    RESET = enum.auto()
    # Computed from the sources by `adopt_later_state` or `create_restored_cluster`.
    DERIVED = enum.auto()


FIELDS_BY_RULE = {
    Rule.TAKEN: (
        *("excluded_sites", "cohorts", "revision", "audit_log", "recipient_sets"),
        *("operators_revision", "site_key_count", "disclosed_key_counts"),
        *("space_definitions", "change_revisions"),
    ),
    Rule.MERGED: (
        *("sites", "operators", "join_tokens", "key_record"),
        *("withdrawn_token_hashes", "has_all_token_hashes", "applied_entry_digests"),
        *("change_hashes", "withdrawn_joins"),
    ),
    Rule.LOST: (
        # "Later changes of settings".
        *("settings", "has_algorithm_pin", "admin_request_ids"),
        # "Acknowledged uploads of round R and later rounds", with what their closes record.
        *("open_round", "closed_rounds", "unsealed_rounds", "referenced_rounds"),
        *("oldest_upload_round", "outcomes", "reserved_space_keys"),
    ),
    Rule.RESET: (
        *("membership", "checkpoint_digests", "checkpoint_bases", "log_digest", "retention_pins"),
        *("latest_rounds", "latest_uploads", "is_deadline_confirmed"),
    ),
    Rule.DERIVED: (
        *("feature_level", "min_token_generation", "first_valid_round", "room_type_valid_rounds"),
    ),
}


def adopt_later_state(state: ClusterState, later: LaterRegistry) -> None:
    """Give `state` the fields that are `TAKEN` or `MERGED`, except for `key_record`."""
    # At a lower level, the encoding would omit fields, and the upgrade would migrate them again.
    state.raise_versions(Versions(get_feature_level(later.named.registry)))
    state.adopt_registry(later.registry)
    for name in set(FIELDS_BY_RULE[Rule.TAKEN]).difference(Registry.__struct_fields__):
        # A saved registry of 0.4.0 or earlier lacks these fields.
        values = (getattr(item, name, None) for item in (*later.named.registries, state))
        setattr(state, name, copy.deepcopy(next(item for item in values if item is not None)))


def merge_key_records(state: ClusterState, key_history: KeyHistory) -> None:
    # The upgrade to this level starts a new record.
    state.raise_versions(Versions(FEATURE_LEVEL_0_4_0))
    state.key_record = KeyRecord(
        KeyEpoch(key_history.cutoff_time),
        replaced_fingerprints=tuple(sorted(key_history.replaced_fingerprints)),
        withdrawn_fingerprints=tuple(sorted(key_history.withdrawn_fingerprints)),
    )
