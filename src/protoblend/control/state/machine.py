"""The state machine that the commit log drives: commands in, outcomes out. No I/O or clock.

Every node that has applied the same entries holds the same state. It alone decides duplicates,
conflicts, limits, closes, retention and membership.
"""

import itertools
import math
from collections.abc import Iterable
from typing import Annotated

import msgspec

from protoblend.control.state import commands, joins
from protoblend.control.state.batches import BatchCommitter
from protoblend.control.state.key_record import KeyRecord, read_refused_names
from protoblend.control.state.latest_rounds import LatestRounds
from protoblend.control.state.latest_uploads import LatestUploads
from protoblend.control.state.outcomes import OutcomeHistory
from protoblend.control.state.receipts import LimitRules, RoundReceipts, UploadOutcome
from protoblend.control.state.registry import CONCURRENT_CHANGE, Refusal, Registry
from protoblend.control.state.revisions import ChangeRevisions
from protoblend.control.state.spaces import SpaceDefinitions
from protoblend.protocol.admin import RETENTION_PIN_SECONDS, KeyEpoch, Versions
from protoblend.protocol.room_types import ALL_ROOM_TYPES, NO_ROOM_TYPE
from protoblend.protocol.rounds import (
    MAX_PAYLOAD_AGE_ROUNDS,
    WITHDRAWAL_MARKER_PREFIX,
    DeltaBase,
    RoundRecord,
    RoundSettings,
    Strategy,
)
from protoblend.protocol.site_settings import SiteConfiguration
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.replication.voters import Membership

MIN_VOTER_COUNT = 2
MAX_VOTER_COUNT = 7
_REMEMBERED_REQUEST_COUNT = 1024
# After a late close, a deadline nearer than this fraction of the interval is skipped.
_MIN_ROUND_FRACTION = 0.25
# Later versions need the sketches that only `CommitReceipts` carries.
_MAX_VERSION_WITHOUT_SKETCHES = 2
# A restore skips the rounds that a wrong clock may hide: 12 days of the shortest rounds.
MIN_RESTORE_ROUND_GAP = 1 << 20


STALE_EPOCH = Refusal("the membership changed meanwhile")
_EXPIRED_BASE = Refusal("the base of the delta expired meanwhile")
Outcome = list[UploadOutcome] | Refusal | None


class ClosedRound(msgspec.Struct, kw_only=True):
    strategy: Strategy
    closes_at: float
    closed_at: float
    site_count: int
    upload_count: int
    # None until the round is sealed.
    manifest_digest: bytes | None = None
    # Level 3: the base, if the manifest is a delta, and the highest age of a payload in rounds.
    manifest_base: DeltaBase | None = None
    max_payload_age: int = 0
    # Level 6, set by a restore. The first 8 bytes of the digest of each record that it lacked in
    # this round's segments, and whether later rounds name a payload that the manifest does not.
    lost_prefixes: bytes = b""
    has_unlisted_payloads: bool = False


class ClusterState(Registry, kw_only=True):
    # Stored as the format version, so that a node refuses the checkpoint of a level that it lacks.
    # A field of a later level keeps its default until then, because older nodes drop it.
    feature_level: Annotated[int, msgspec.Meta(ge=1, le=commands.FEATURE_LEVEL)] = msgspec.field(
        default=1, name="format_version"
    )
    settings: RoundSettings
    membership: Membership
    open_round: RoundReceipts
    # The rounds whose receipts are retained, in ascending order.
    closed_rounds: dict[int, ClosedRound] = msgspec.field(default_factory=dict)
    unsealed_rounds: dict[int, RoundReceipts] = msgspec.field(default_factory=dict)
    # Uploads and blends of earlier rounds have expired.
    oldest_upload_round: int = 0
    latest_rounds: LatestRounds = msgspec.field(default_factory=LatestRounds)
    checkpoint_digests: dict[int, bytes] = msgspec.field(default_factory=dict)
    admin_request_ids: list[bytes] = msgspec.field(default_factory=list)
    # Level 2.
    has_algorithm_pin: bool = False
    outcomes: OutcomeHistory = msgspec.field(default_factory=OutcomeHistory)
    # Level 3: the blends of earlier rounds may contain a site that has been withdrawn.
    first_valid_round: int = 0
    latest_uploads: LatestUploads = msgspec.field(default_factory=LatestUploads)
    # Rounds whose receipts have expired, but whose segments hold payloads of retained rounds.
    referenced_rounds: dict[int, ClosedRound] = msgspec.field(default_factory=dict)
    # The base of each checkpoint in `checkpoint_digests` that is a delta.
    checkpoint_bases: dict[int, DeltaBase] = msgspec.field(default_factory=dict)
    # Level 3.
    space_definitions: SpaceDefinitions = msgspec.field(default_factory=SpaceDefinitions)
    # Level 4.
    change_revisions: ChangeRevisions = msgspec.field(default_factory=ChangeRevisions)
    # False from a close until `ConfirmRound`, because the close may have been committed late.
    is_deadline_confirmed: bool = True
    # See `LimitRules`.
    reserved_space_keys: tuple[str, ...] = ()
    # Level 5. See `RoundRecord.room_type_valid_rounds`.
    room_type_valid_rounds: dict[int, int] = msgspec.field(default_factory=dict)
    # By `pin_id`: the `closed_at` of the first close after the last renewal, or None before it.
    retention_pins: dict[str, float | None] = msgspec.field(default_factory=dict)
    # Level 5. Read it with `get_key_record`.
    key_record: KeyRecord = KeyRecord()
    # Level 5: the running digest of the commit record. The log's reader advances it.
    log_digest: bytes = b""

    def __post_init__(self) -> None:
        """Let the tables, of which only `sites` and `open_round` may be passed, share names."""
        if self.latest_rounds.names is not (names := self.sites.names):
            self.latest_rounds, self.latest_uploads = LatestRounds(names), LatestUploads(names)
            self.open_round = self.open_round.bind_names(names)

    @property
    def round(self) -> int:
        """The open round."""
        return self.open_round.record.round

    @property
    def newest_closed_round(self) -> int | None:
        return next(reversed(self.closed_rounds), None)

    @property
    def registry_version(self) -> object:
        """Differs after every command of an operator, and after every join."""
        return self.admin_request_ids[-1:], len(self.sites)

    @property
    def has_level_6(self) -> bool:
        return self.feature_level >= commands.FEATURE_LEVEL_0_4_1

    def has_applied_change(self, change_id: str) -> bool:
        return change_id in self.change_revisions.change_ids or change_id in self.change_hashes

    def get_site_configuration(self, site_id: str) -> SiteConfiguration | msgspec.UnsetType:
        if self.feature_level < commands.FEATURE_LEVEL_0_4_0:
            return msgspec.UNSET
        spaces = self.space_definitions
        return SiteConfiguration(
            self.get_site_settings(site_id), spaces.revision, spaces.list_requested_keys(site_id)
        )

    def get_key_record(self) -> KeyRecord:
        if self.feature_level >= commands.FEATURE_LEVEL_0_4_0:
            return self.key_record
        names = read_refused_names(self.audit_log, self.membership.removed_names)
        return KeyRecord(KeyEpoch(unrecorded_until=self.open_round.record.closes_at), names)

    def is_token_known_to(self, site_id: str, operator_name: str) -> bool:
        # Below level 3, nothing records who was shown a token.
        if self.feature_level < 3:
            return self.has_token(site_id)
        return super().is_token_known_to(site_id, operator_name)

    @property
    def oldest_payload_round(self) -> int:
        """The oldest round whose segment a retained receipt can refer to. It never falls."""
        first = self.oldest_upload_round
        retained = (item for item in self.closed_rounds.items() if item[0] >= first)
        oldest = itertools.islice(retained, MAX_PAYLOAD_AGE_ROUNDS)
        return min([first, *(number - closed.max_payload_age for number, closed in oldest)])

    def is_payload_referable(self, payload_round: int) -> bool:
        """Return whether a new receipt may refer to the segment of `payload_round`."""
        return payload_round in self._get_referable_rounds()

    def _get_referable_rounds(self) -> range:
        first_round = max(self.oldest_upload_round, self.round - MAX_PAYLOAD_AGE_ROUNDS)
        return range(first_round, self.round + 1)

    def get_stored_round(self, round_number: int) -> ClosedRound | None:
        return self.closed_rounds.get(round_number) or self.referenced_rounds.get(round_number)

    def list_stored_rounds(self) -> list[tuple[int, ClosedRound]]:
        """Return the rounds whose manifests the aggregators keep, in ascending order."""
        return [*self.referenced_rounds.items(), *self.closed_rounds.items()]

    def get_unsealed_receipts(self, round_number: int) -> RoundReceipts | None:
        if round_number == self.round:
            return self.open_round
        return self.unsealed_rounds.get(round_number)

    def is_known_absent(self, site_id: str, round_number: int) -> bool:
        """Return whether the state shows, without the manifest, that a round lacks the site.

        That covers the rounds which a site has missed since it went offline.
        """
        latest_round = self.latest_rounds.get(site_id, round_number)
        return latest_round < round_number and round_number in self.closed_rounds

    def classify_upload(
        self, site_id: str, sequence: int, digest: bytes, space_key: str
    ) -> UploadOutcome:
        """Return the outcome of this upload in the open round. Submit it only if it is `CREATED`.

        Reordered uploads count at every level, because nodes of 0.3.0 disagree about them.
        """
        if not (rules := self._get_limit_rules()).counts_reordered_uploads:
            rules = rules._replace(counts_reordered_uploads=True)
        return self.open_round.classify_upload(site_id, sequence, digest, space_key, rules)

    def can_define_space(self, site_id: str, definition: SpaceDefinition) -> bool:
        """From level 4 on, the definitions of withdrawn sites leave room for other sites'."""
        if self.feature_level < commands.FEATURE_LEVEL_0_3_1 or not self.is_shared(site_id):
            return self.space_definitions.can_add(site_id, definition, lambda other_id: True)
        return self.space_definitions.can_add(
            site_id, definition, self.is_shared, uses_reserve=True
        )

    def _define_space(self, site_id: str, definition: SpaceDefinition) -> None:
        spaces = self.space_definitions
        if spaces.is_affected_by(site_id, definition):
            spaces.revise_entry(site_id, definition, self.has_token)
        elif self.can_define_space(site_id, definition):
            spaces.entries[definition.key] = definition.value, site_id
            if self.feature_level >= commands.FEATURE_LEVEL_0_4_0:
                spaces.unshared_keys.append(definition.key)

    def _get_limit_rules(self) -> LimitRules:
        if self.feature_level < commands.FEATURE_LEVEL_0_3_1:
            # The more lenient of the two counts of 0.3.0, so that every acknowledged upload stays.
            return LimitRules(counts_reordered_uploads=False)
        return LimitRules(
            True,
            self.excluded_sites,
            self.open_round.record.excluded_sites,
            self.reserved_space_keys,
        )

    def apply_all(self, items: Iterable[commands.Command]) -> list[Outcome]:
        """Like `apply` for each command. Consecutive batches of receipts share their array work."""
        outcomes: list[Outcome] = []
        batches: list[commands.CommitReceipts] = []
        for command in items:
            if isinstance(command, commands.CommitReceipts) and self._is_current(command):
                batches.append(command)
            else:
                outcomes += self._commit_batches(batches)
                outcomes.append(self.apply(command))
                batches = []
        return [*outcomes, *self._commit_batches(batches)]

    def apply(self, command: commands.Command) -> Outcome:
        match command:
            case commands.AdminCommand(base_revision=int(revision)) if (
                self.feature_level >= commands.FEATURE_LEVEL_0_3_1
                and self.change_revisions.has_conflict(command, revision)
            ):
                return CONCURRENT_CHANGE
            case commands.AdminCommand(change_id=str(change_id)) if (
                self.has_level_6 and self.has_applied_change(change_id)
            ):
                return CONCURRENT_CHANGE
            case commands.CloseRound():
                if command.round == self.round:
                    self._close_round(command)
                    self._audit_change(command.audit)
            case commands.ConfirmRound():
                if command.round == self.round and not self.is_deadline_confirmed:
                    self._confirm_deadline(command.confirmed_at)
            case commands.ShiftDeadline():
                self._shift_deadline(command)
            case commands.PinRetention(is_released=True):
                self.retention_pins.pop(command.pin_id, None)
            case commands.PinRetention():
                self.retention_pins[command.pin_id] = None
            case _ if isinstance(command, commands.AdminChange):
                return self._apply_once(command)
            case commands.DefineSpace():
                self._define_space(command.site_id, command.definition)
            case commands.JoinSite():
                if refusal := joins.join_site(self, command):
                    return refusal
                self._audit_change(command.audit)
                if self.has_level_6:
                    self.change_revisions.record_join(command.token.site_id)
            case commands.RecordOutcomes():
                self.outcomes.add_round(command.period, command.visits)
            case commands.RecordReport():
                self.outcomes.add_round(command.period, command.shortlists)
            case _ if command.epoch != self.membership.epoch:
                return STALE_EPOCH
            case commands.CommitUploads():
                return self._commit_uploads(command)
            case commands.CommitReceipts():
                if self._is_current(command):
                    return self._commit_batches([command])[0]
                return [UploadOutcome.ROUND_CLOSED] * (len(command.new) + len(command.unchanged))
            case commands.SealRound():
                return self._seal_round(command)
            case commands.RecordCheckpoint():
                return self._record_checkpoint(command)
            case commands.AdmitDisk():
                return self._admit_disk(command)
            case commands.RemoveVoter():
                return self._remove_voter(command)
            case commands.ConfirmBackfill():
                self.membership = self.membership.confirm_backfill(command.disk_id)
            case commands.RaiseVersions():
                self.raise_versions(command.versions)
        return None

    def raise_versions(self, versions: Versions) -> None:
        previous = self.feature_level, self.settings
        if self.feature_level == 1:
            pins = (_parse_pin(request_id) for request_id in reversed(self.admin_request_ids))
            self.has_algorithm_pin = next((pin for pin in pins if pin is not None), False)
        if self.feature_level < 3 <= versions.feature_level:
            self._upgrade_registry()
        if self.feature_level < commands.FEATURE_LEVEL_0_3_1 <= versions.feature_level:
            self._disclose_keys_to_former_admins()
        if versions.feature_level >= commands.FEATURE_LEVEL_0_4_0:
            self.key_record = self.get_key_record()
        if self.feature_level < commands.FEATURE_LEVEL_0_4_0 <= versions.feature_level:
            self.has_all_token_hashes |= not (self.sites or self.revision)
        level = min(versions.feature_level, commands.FEATURE_LEVEL)
        if self.feature_level < commands.FEATURE_LEVEL_0_4_1 <= level:
            self._upgrade_to_level_6()
        self.feature_level = max(self.feature_level, level)
        if (
            versions.algorithm_version > self.settings.algorithm_version
            and not self.has_algorithm_pin
        ):
            self.settings = msgspec.structs.replace(
                self.settings, algorithm_version=versions.algorithm_version
            )
        is_changed = previous != (self.feature_level, self.settings)
        if is_changed and self.feature_level >= commands.FEATURE_LEVEL_0_3_1:
            self.change_revisions.record_shared_change()

    @property
    def first_restored_round(self) -> int:
        """About the first round after the last restore, where token generations start, or 0."""
        return self.min_token_generation * (self.min_token_generation >= MIN_RESTORE_ROUND_GAP)

    def _upgrade_registry(self) -> None:
        """Assume the worst case for the disclosures and withdrawals that level 2 did not record."""
        admin_names = [name for name, item in self.operators.items() if item.role == "admin"]
        self._disclose_site_keys([*admin_names, *(entry.operator for entry in self.audit_log)])
        if (
            self.excluded_sites
            or self.min_token_generation > 1
            or any(site.revoked or site.token_generation > 1 for site in self.sites.values())
        ):
            self.first_valid_round = self.round

    def _upgrade_to_level_6(self) -> None:
        for change_id in self.change_revisions.change_ids:
            self.change_hashes.add_change(change_id, self.open_round.record.closes_at)
        self.change_revisions.change_ids = []
        self._disclose_admin_token(self.disclosed_key_counts.keys() & self.operators)
        self.remove_deleted_data()

    def remove_deleted_data(self) -> None:
        """Remove what deleted sites have left outside the tables of sites. Level 6."""
        self.space_definitions.detach_sites(self.sites, self.has_token)
        self._clear_unused_settings()

    def start_round(self, round_number: int, now: float, closes_at: float) -> None:
        version = self.settings.algorithm_version
        if self.feature_level < commands.CommitReceipts.feature_level:
            version = min(version, _MAX_VERSION_WITHOUT_SKETCHES)
        # Another version may refuse an earlier upload, and a restore drops the open round's.
        if version != self.open_round.record.algorithm_version or round_number != self.round + 1:
            self.latest_uploads = LatestUploads(self.sites.names)
        # The `settings_digest` of algorithm version 2 is a hash of every excluded site.
        excluded_sites = self.excluded_sites if version < 3 else ()
        self.is_deadline_confirmed = True
        self.open_round = RoundReceipts(
            RoundRecord(
                round=round_number,
                closes_at=closes_at,
                duration_seconds=closes_at - now,
                strategy=self.settings.strategy,
                parameters=self.settings.parameters,
                excluded_sites=tuple(sorted(excluded_sites)),
                algorithm_version=version,
            ),
            self.sites.names,
        )

    def _commit_uploads(self, command: commands.CommitUploads) -> list[UploadOutcome]:
        if command.round != self.round:
            return [UploadOutcome.ROUND_CLOSED] * len(command.uploads)
        generations = command.token_generations[: len(command.uploads)]
        rules = self._get_limit_rules()
        return [
            self.open_round.add_upload(upload, rules=rules)
            if generation is None or self.is_token_current(upload.site_id, generation)
            else UploadOutcome.TOKEN_REVOKED
            for upload, generation in itertools.zip_longest(command.uploads, generations)
        ]

    def _is_current(self, batch: commands.CommitReceipts) -> bool:
        return batch.round == self.round and batch.epoch == self.membership.epoch

    def _commit_batches(self, batches: list[commands.CommitReceipts]) -> list[list[UploadOutcome]]:
        if not batches:
            return []
        tables = self.sites, self.latest_uploads, self.open_round
        rounds, rules = self._get_referable_rounds(), self._get_limit_rules()
        return BatchCommitter(*tables, rounds, rules, self.has_level_6).commit_batches(batches)

    def _seal_round(self, command: commands.SealRound) -> Refusal | None:
        closed = self.get_stored_round(command.round)
        if closed is None or command.round not in self.unsealed_rounds:
            return None
        # The round before keeps the base from being deleted.
        if command.base and self.get_stored_round(command.round - 1) is None:
            return _EXPIRED_BASE
        del self.unsealed_rounds[command.round]
        closed.manifest_digest, closed.manifest_base = command.manifest_digest, command.base
        return None

    def _close_round(self, command: commands.CloseRound) -> None:
        self.open_round.record = self.create_closing_record()
        receipts, record = self.open_round, self.open_round.record
        if self.feature_level >= commands.FEATURE_LEVEL_0_3_1 and receipts.upload_count:
            self.reserved_space_keys = receipts.select_reserved_spaces(self._get_limit_rules())
        self.unsealed_rounds[record.round] = receipts
        self.closed_rounds[record.round] = ClosedRound(
            strategy=record.strategy,
            closes_at=record.closes_at,
            closed_at=command.closed_at,
            site_count=len(receipts.site_ids),
            upload_count=receipts.upload_count,
            max_payload_age=receipts.max_payload_age,
        )
        self.latest_rounds.rows["round"][receipts.get_site_mask()] = record.round
        self.latest_rounds.remove_sites(filter(self._has_deleted_upload, record.excluded_sites))
        self._apply_retention(command.closed_at)
        self.space_definitions.activate_replacements()
        origin = record.closes_at if command.is_scheduled else command.closed_at
        closes_at = self._get_next_deadline(origin, command.closed_at)
        self.start_round(record.round + 1, command.closed_at, closes_at)
        self.is_deadline_confirmed = self.feature_level < commands.ConfirmRound.feature_level

    def _has_deleted_upload(self, site_id: str) -> bool:
        """Return whether the site is deleted, or its receipts in the open round are all older."""
        return site_id not in self.sites or (
            self.has_level_6
            and self.latest_uploads.get_upload(site_id) is None
            and bool(self.open_round.get_site_receipts(site_id))
        )

    def _confirm_deadline(self, now: float) -> None:
        self.is_deadline_confirmed, record = True, self.open_round.record
        # Half the fraction, so that the usual delay of a commit moves no deadline.
        if record.closes_at - now < record.duration_seconds * _MIN_ROUND_FRACTION / 2:
            closes_at = self._get_next_deadline(record.closes_at, now)
            self.open_round.record = msgspec.structs.replace(
                record, closes_at=closes_at, duration_seconds=closes_at - now
            )

    def _shift_deadline(self, command: commands.ShiftDeadline) -> None:
        record = self.open_round.record
        if (command.round, command.previous_closes_at) == (record.round, record.closes_at):
            self.open_round.record = msgspec.structs.replace(record, closes_at=command.closes_at)

    def _get_next_deadline(self, origin: float, now: float) -> float:
        """Return the first time on the grid through `origin` that is not too soon after `now`."""
        interval = self.settings.round_interval_seconds
        return origin + (math.floor((now - origin) / interval + _MIN_ROUND_FRACTION) + 1) * interval

    def _apply_retention(self, closed_at: float) -> None:
        self.retention_pins = {
            pin_id: closed_at if started_at is None else started_at
            for pin_id, started_at in self.retention_pins.items()
            if started_at is None or abs(closed_at - started_at) < RETENTION_PIN_SECONDS
        }
        if self.retention_pins:
            return
        rounds = list(self.closed_rounds)
        oldest_retained = rounds[-self.settings.upload_retention_rounds :][0]
        self.expire_rounds(oldest_retained, rounds[: -self.settings.receipt_retention_rounds])

    def expire_rounds(self, oldest_upload_round: int, receipt_rounds: list[int]) -> None:
        """Expire the uploads below `oldest_upload_round`, and the receipts of `receipt_rounds`."""
        self.oldest_upload_round = max(self.oldest_upload_round, oldest_upload_round)
        for round_number in receipt_rounds:
            self.referenced_rounds[round_number] = self.closed_rounds.pop(round_number)
        oldest_payload_round = self.oldest_payload_round
        for round_number in [n for n in self.referenced_rounds if n < oldest_payload_round]:
            del self.referenced_rounds[round_number]
            self.unsealed_rounds.pop(round_number, None)

    def _record_checkpoint(self, command: commands.RecordCheckpoint) -> Refusal | None:
        # A node that loaded this very checkpoint already lists it, and must prune like the others.
        # It must also accept the overlapping checkpoints that they recorded before it, because a
        # later delta may have one of them as its base.
        select_limit = min if self.feature_level >= 3 else max
        if command.log_index < select_limit(self.checkpoint_digests, default=0):
            return None
        digests = {command.log_index: command.digest} | self.checkpoint_digests
        if (base := command.base) and digests[command.log_index] == command.digest:
            if base not in (*digests.items(), *self.checkpoint_bases.values()):
                return _EXPIRED_BASE
            self.checkpoint_bases[command.log_index] = base
        self.checkpoint_digests = digests
        for index in [index for index in digests if index < command.oldest_index]:
            del digests[index]
            self.checkpoint_bases.pop(index, None)
        return None

    def _apply_once(self, command: commands.AdminChange) -> Outcome:
        if command.request_id in self.admin_request_ids:
            return None
        self.admin_request_ids.append(command.request_id)
        del self.admin_request_ids[:-_REMEMBERED_REQUEST_COUNT]
        token_hashes = self._collect_token_hashes(command)
        withdrawn_joins = self.encode_joins(_list_withdrawn_sites(command))
        refusal = self._apply_change(command)
        if refusal is None:
            if self.feature_level >= commands.FEATURE_LEVEL_0_4_0:
                token_hashes -= self._collect_token_hashes(command)
                self.withdrawn_token_hashes += b"".join(sorted(token_hashes))
            self._audit_change(command.audit)
            if self.feature_level >= commands.FEATURE_LEVEL_0_3_1:
                self.change_revisions.record_change(command)
                self._record_change_id(command.change_id)
            if self.has_level_6:
                self.withdrawn_joins += withdrawn_joins
        return refusal

    def _record_change_id(self, change_id: str | None) -> None:
        if change_id is None:
            return
        if self.has_level_6:
            self.change_hashes.add_change(change_id, self.open_round.record.closes_at)
        else:
            self.change_revisions.record_change_id(change_id)

    def _apply_change(self, command: commands.AdminChange) -> Refusal | None:
        match command:
            case commands.ChangeSettings():
                return self._change_settings(command)
            case commands.ChangeSites(action="enroll" | "rotate") if self.feature_level > 1:
                return CONCURRENT_CHANGE
            case commands.ChangeSites():
                return self._apply_site_change(command)
            case commands.IssueTokens():
                rotated_ids = [t.site_id for t in command.tokens if self.is_shared(t.site_id)]
                if refusal := self._issue_tokens(command):
                    return refusal
                if not command.keeps_uploads:
                    self._withdraw_sites(rotated_ids)
            case commands.FinishRotation():
                self._finish_rotation(command.rotated_for)
            case commands.RecordKeyDisclosure():
                self._disclose_site_keys(command.operator_names)
                if self.has_level_6:
                    self._disclose_admin_token(command.operator_names)
            case commands.RecordKeys():
                if isinstance(record := self.key_record.apply(command), Refusal):
                    return record
                self.key_record = record
            case commands.ImportTokens():
                self._import_tokens(command)
            case commands.DeleteSites():
                if refusal := self.refuse_unknown_sites(command.site_ids):
                    return refusal
                self._withdraw_sites(list(filter(self.is_shared, command.site_ids)))
                self._exclude_from_open_round(command.site_ids)
                self._delete_sites(command.site_ids)
                self.latest_rounds.remove_sites(command.site_ids)
                self.latest_uploads.remove_sites(command.site_ids)
                if self.has_level_6:
                    self.remove_deleted_data()
            case commands.ChangeOperators():
                return self._change_operators(command)
            case commands.RemoveWorker():
                return self._remove_worker(command.name)
            case commands.ConfigureSites():
                changes = {key: group.change for group in command.groups for key in group.site_ids}
                return self._configure_sites(changes)
            case commands.ReplaceSpace(site_id=site_id) if not self.has_token(site_id):
                return Refusal(f"site {site_id!r} is not enrolled, or is revoked")
            case commands.ReplaceSpace():
                if not self.space_definitions.request_replacement(
                    command.space, command.site_id, keeps_proposals=self.has_level_6
                ):
                    return Refusal(f"space {command.space!r} has no definition")
            case commands.AddJoinToken() if (
                self.has_level_6 and command.verifier in self.join_tokens
            ):
                return CONCURRENT_CHANGE
            case commands.AddJoinToken():
                return joins.add_join_token(self, command)
            case commands.RevokeJoinToken():
                return joins.revoke_join_token(self, command.token_id)
        return None

    def _audit_change(self, entry: commands.AuditRecord | None) -> None:
        if self.feature_level > 1 and entry is not None:
            self._append_audit_entry(entry, counts_joins=self.has_level_6)

    def _change_settings(self, command: commands.ChangeSettings) -> Refusal | None:
        try:
            self.settings = merge_settings(self.settings, command.changes)
        except msgspec.ValidationError as error:
            return Refusal(str(error))
        if (pin := _parse_pin(command.request_id)) is not None:
            self.has_algorithm_pin = pin
        return None

    def _apply_site_change(self, command: commands.ChangeSites) -> Refusal | None:
        shared_ids = list(filter(self.is_shared, command.site_ids))
        excluded_ids = self.excluded_sites.intersection(command.site_ids)
        if refusal := self._change_sites(command):
            return refusal
        if command.action == "revoke" and self.has_level_6:
            self.space_definitions.detach_sites(self.sites, self.has_token)
        if command.action in ("revoke", "exclude"):
            self._withdraw_sites(shared_ids)
        elif command.action == "include" and self.feature_level >= 3:
            # An upload in the open round may predate the site's repair.
            self._exclude_from_open_round(excluded_ids)
        return None

    def _withdraw_sites(self, site_ids: list[str]) -> None:
        """Keep the sites' uploads so far out of later blends, and void the blends that hold one.

        See journal/withdrawals.md.
        """
        if self.feature_level < 3:
            return
        self._exclude_from_open_round(filter(self.open_round.get_site_receipts, site_ids))
        latest_rounds = (self.latest_rounds.get(site_id, -1) for site_id in site_ids)
        # `latest_rounds` omits the rounds before a restore.
        has_restored_blends = (
            self.feature_level >= commands.FEATURE_LEVEL_0_3_1
            and self.first_valid_round < self.first_restored_round
        )
        if any(has_restored_blends or number >= self.first_valid_round for number in latest_rounds):
            self.first_valid_round = self.round
        if self.feature_level >= commands.FEATURE_LEVEL_0_4_0:
            for site_id in site_ids:
                self._void_room_type_blends(site_id)

    def _void_room_type_blends(self, site_id: str) -> None:
        """Void the valid blends that have peers of only one room type, and may have this site."""
        bucket, rounds = self.sites[site_id].room_type_bucket, self.room_type_valid_rounds
        latest_round, valid_round = (
            self.latest_rounds.get(site_id, -1),
            rounds.get(ALL_ROOM_TYPES, 0),
        )
        if valid_round < self.first_restored_round:
            # The old cluster may have had later uploads of the site, with any room type.
            bucket = ALL_ROOM_TYPES if latest_round < 0 else bucket
            latest_round = max(latest_round, self.first_restored_round - 1)
        if bucket != NO_ROOM_TYPE and latest_round >= max(valid_round, rounds.get(bucket, 0)):
            rounds[bucket] = self.round

    def void_all_blends(self, first_valid_round: int) -> None:
        self.first_valid_round = first_valid_round
        self.room_type_valid_rounds = {ALL_ROOM_TYPES: first_valid_round}

    def _exclude_from_open_round(self, site_ids: Iterable[str]) -> None:
        """An acknowledged upload stays in the open round, but no other blend will contain it."""
        record = self.open_round.record
        if new_ids := set(site_ids).difference(record.excluded_sites):
            excluded_sites = tuple(sorted([*record.excluded_sites, *new_ids]))
            self.open_round.record = msgspec.structs.replace(record, excluded_sites=excluded_sites)

    def create_closing_record(self) -> RoundRecord:
        """Return the open round's record as a close would complete it, with the withdrawals."""
        record, site_ids = self.open_round.record, self.open_round.site_ids
        if self.feature_level < 3:
            return record
        excluded_ids = self.excluded_sites.union(record.excluded_sites)
        if record.algorithm_version >= 3:
            excluded_ids = {site_id for site_id in excluded_ids if site_id in site_ids}
        elif self.first_valid_round and self.feature_level >= commands.FEATURE_LEVEL_0_3_1:
            # The `settings_digest` of these versions does not hash `first_valid_round`.
            excluded_ids.add(f"{WITHDRAWAL_MARKER_PREFIX}{self.first_valid_round}")
        return msgspec.structs.replace(
            record,
            excluded_sites=tuple(sorted(excluded_ids)),
            first_valid_round=self.first_valid_round or msgspec.UNSET,
            room_type_valid_rounds=tuple(sorted(self.room_type_valid_rounds.items()))
            or msgspec.UNSET,
        )

    def _remove_worker(self, name: str) -> Refusal | None:
        if name in self.membership.all_voters:
            return Refusal(f"node {name!r} is an aggregator")
        removed_names = tuple(dict.fromkeys((*self.membership.removed_names, name)))
        self.membership = msgspec.structs.replace(self.membership, removed_names=removed_names)
        return None

    def _admit_disk(self, command: commands.AdmitDisk) -> Outcome:
        name = command.address.name
        if name in (*self.membership.removed_names, *self.membership.leaving_names):
            return Refusal(f"node {name!r} was removed; add it under a new name")
        if len({*self.membership.voters, name}) > MAX_VOTER_COUNT:
            return Refusal(f"a cluster has at most {MAX_VOTER_COUNT} aggregators")
        self.membership = self.membership.admit_disk(command.address, command.disk_id)
        return None

    def _remove_voter(self, command: commands.RemoveVoter) -> Outcome:
        name = command.name
        if name not in self.membership.all_voters:
            return Refusal(f"node {name!r} is not an aggregator")
        leaving_names = tuple(dict.fromkeys((*self.membership.leaving_names, name)))
        voter_names = self.membership.voters.keys()
        if len(voter_names - {name}) < MIN_VOTER_COUNT:
            return Refusal(f"at least {MIN_VOTER_COUNT} aggregators must remain")
        # An unfinished removal is cancelled if too few would remain: it may be waiting for `name`.
        if len(voter_names - leaving_names) < MIN_VOTER_COUNT:
            kept_name = next(other for other in leaving_names if other in voter_names - {name})
            leaving_names = tuple(other for other in leaving_names if other != kept_name)
        if self.feature_level >= commands.FEATURE_LEVEL_0_3_1:
            self.membership = msgspec.structs.replace(self.membership, leaving_names=leaving_names)
        self.membership = self.membership.remove_voter(name)
        self._audit_change(command.audit)
        return None


def _list_withdrawn_sites(command: commands.AdminChange) -> list[str]:
    """Return the sites whose present tokens become invalid if `command` takes effect."""
    match command:
        case commands.ChangeSites(action="revoke") | commands.DeleteSites():
            return command.site_ids
        case commands.IssueTokens():
            return [token.site_id for token in command.tokens]
    return []


def _parse_pin(request_id: bytes) -> bool | None:
    """Return whether the request pins or unpins the algorithm version, or None if neither."""
    if request_id.startswith((commands.PIN_REQUEST_PREFIX, commands.UNPIN_REQUEST_PREFIX)):
        return request_id.startswith(commands.PIN_REQUEST_PREFIX)
    return None


def merge_settings(settings: RoundSettings, changes: dict[str, object]) -> RoundSettings:
    """Raises `msgspec.ValidationError`. A new strategy starts from its default parameters."""
    fields = msgspec.structs.asdict(settings)
    if changes.get("strategy", settings.strategy) != settings.strategy:
        fields["parameters"] = {}
    return msgspec.convert(fields | changes, RoundSettings)
