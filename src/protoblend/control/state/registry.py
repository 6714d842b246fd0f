"""The part of the state that operators change: sites, operators and the audit log.

It holds no secret in the clear. See journal/credentials.md.
"""

import functools
import itertools
import zlib
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from protoblend.control.state import commands
from protoblend.control.state.change_hashes import ChangeHashes
from protoblend.control.state.commands import AuditRecord, Operator
from protoblend.control.state.sites import SiteRecord, SiteTable
from protoblend.protocol.joins import JoinTokenSummary
from protoblend.protocol.site_settings import (
    MAX_OTHER_TAG_COUNT,
    Cohort,
    SettingsChange,
    SiteSettings,
    describe_tag_excess,
)
from protoblend.protocol.tokens import ADMIN_NAME

MAX_AUDIT_ENTRY_COUNT = 20_000
# Counting the joins of the whole audit log would take 0.7 ms for each entry.
_AUDIT_SAMPLE_SIZE = 200
MAX_COMPRESSED_AUDIT_BYTES = 32 << 20
MAX_OPERATOR_COUNT = 1000
TOKEN_HASH_SIZE_BYTES = 8
# The `key_index` of a token that a device chose when it joined. No site key yields it.
DEVICE_KEY_INDEX = 0xFFFF
JOIN_ACTION = "sites join"
# The CRC-32 of a site's identifier, and the generation of a token that its device chose.
_WITHDRAWN_JOIN = np.dtype([("site_hash", "<u4"), ("generation", "<i8")])
# In a set of recipients, this and an operator's name mark a token from an unfinished rotation. No
# operator's name has a slash.
_ROTATION_PREFIX = "rotation/"
# The audited actions that may add a site key.
KEY_ACTIONS = {"operators remove", "secrets rotate admin", "secrets rotate sites"}


class Refusal(NamedTuple):
    """The command changed nothing."""

    reason: str


# The command was prepared from a state that has changed since. Its sender may prepare it again.
CONCURRENT_CHANGE = Refusal(
    "another operator changed the same sites, settings or operators meanwhile"
)


_UNKNOWN_SITE = SiteRecord(0, revoked=True)


class Registry(msgspec.Struct, kw_only=True):
    sites: SiteTable = msgspec.field(default_factory=SiteTable)
    excluded_sites: set[str] = set()
    # Level 2 from here on. The revision rises with each change by an operator.
    revision: int = 0
    # The distinct settings of sites, by `cohort_index`. Below level 5, each is only a `Cohort`.
    # From level 6 on, a deletion empties those that no site has.
    cohorts: list[SiteSettings] = msgspec.field(default_factory=lambda: [SiteSettings()])
    # Above the generation of every deleted site, so that no token is ever issued twice.
    min_token_generation: int = 1
    # Empty until the first `ChangeOperators`. Until then, each node's bundle identifies the admin.
    operators: dict[str, Operator] = {}
    operators_revision: int = 0
    site_key_count: int = 0
    audit_log: list[AuditRecord] = []
    # Level 3. The distinct sets of operators that were shown a token, without `admin`.
    recipient_sets: list[tuple[str, ...]] = msgspec.field(default_factory=lambda: [()])
    # By operator, also a removed one: how many of the site keys it may have.
    disclosed_key_counts: dict[str, int] = {}
    # Level 5. The first `TOKEN_HASH_SIZE_BYTES` of each withdrawn token's verifier, concatenated.
    withdrawn_token_hashes: bytes = b""
    # False if a token may have been withdrawn below level 5, so that its hash is missing.
    has_all_token_hashes: bool = False
    # Digests of other clusters' audit entries, whose withdrawals a restore has already applied.
    applied_entry_digests: set[bytes] = set()
    # Level 5. By verifier.
    join_tokens: dict[bytes, JoinTokenSummary] = {}
    # Level 6 from here on.
    change_hashes: ChangeHashes = msgspec.field(default_factory=ChangeHashes)
    # A `_WITHDRAWN_JOIN` for each joined site whose token was withdrawn, concatenated.
    withdrawn_joins: bytes = b""

    def get_site_settings(self, site_id: str) -> SiteSettings:
        return self.cohorts[self.sites.get(site_id, _UNKNOWN_SITE).cohort_index]

    def get_cohort(self, site_id: str) -> Cohort:
        settings = self.get_site_settings(site_id)
        return Cohort(settings.room_type, settings.hardware)

    def intern_settings(self, items: Iterable[SiteSettings]) -> list[int]:
        """Return the `cohort_index` of each item."""
        indexes = {settings: index for index, settings in enumerate(self.cohorts)}
        # Emptied entries equal the first one.
        indexes[self.cohorts[0]], item_indexes = 0, []
        for settings in items:
            if (index := indexes.setdefault(settings, len(self.cohorts))) == len(self.cohorts):
                self.cohorts.append(settings)
            item_indexes.append(index)
        return item_indexes

    def _clear_unused_settings(self) -> None:
        """No `cohort_index` changes or is reused, because a site table may hold a copy of it."""
        counts = np.bincount(self.sites.rows["cohort_index"], minlength=len(self.cohorts))
        self.cohorts = [
            settings if count else self.cohorts[0]
            for settings, count in zip(self.cohorts, counts.tolist(), strict=True)
        ]

    def has_token(self, site_id: str) -> bool:
        return not self.sites.get(site_id, _UNKNOWN_SITE).revoked

    def is_shared(self, site_id: str) -> bool:
        """Return whether the site's next upload could enter other sites' blends."""
        return self.has_token(site_id) and site_id not in self.excluded_sites

    def is_token_known_to(self, site_id: str, operator_name: str) -> bool:
        """Return whether the operator was shown the site's valid token, or its site key."""
        site = self.sites.get(site_id, _UNKNOWN_SITE)
        return (
            not site.revoked
            and site.key_index != DEVICE_KEY_INDEX
            and (
                operator_name == ADMIN_NAME
                or operator_name in self.recipient_sets[site.recipient_set_index]
                or site.key_index < self.disclosed_key_counts.get(operator_name, 0)
            )
        )

    def needs_rotation(self, site_id: str, operator_name: str) -> bool:
        """Return whether the operator may have the token, or its replacement may be undelivered."""
        site = self.sites.get(site_id, _UNKNOWN_SITE)
        is_unfinished = (
            _ROTATION_PREFIX + operator_name in self.recipient_sets[site.recipient_set_index]
        )
        return (is_unfinished and not site.revoked) or self.is_token_known_to(
            site_id, operator_name
        )

    def get_token_holders(self, operator_name: str) -> set[str]:
        """Return who may have sent a request with the operator's token, without `admin`."""
        operator = self.operators.get(operator_name)
        return {operator_name, *(operator.known_to if operator else ())} - {ADMIN_NAME}

    def _disclose_admin_token(self, operator_names: Iterable[str]) -> None:
        """A backup holds `admin.token`, unless its client leaves the secrets out."""
        names = tuple(
            sorted(self.get_token_holders(ADMIN_NAME).union(operator_names) - {ADMIN_NAME})
        )
        if (admin := self.operators.get(ADMIN_NAME)) and admin.known_to != names:
            self.operators = self.operators | {ADMIN_NAME: replace(admin, known_to=names)}
            self.operators_revision += 1

    def encode_joins(self, site_ids: Iterable[str]) -> bytes:
        """Return the `withdrawn_joins` records of the sites whose valid token a device chose."""
        records = [
            (zlib.crc32(site_id.encode()), site.token_generation)
            for site_id in site_ids
            if (site := self.sites.get(site_id, _UNKNOWN_SITE)).key_index == DEVICE_KEY_INDEX
            and not site.revoked
        ]
        return np.array(records, _WITHDRAWN_JOIN).tobytes()

    def list_withdrawn_generations(self, site_id: str) -> list[int]:
        """Return those of the site's withdrawn joins, and of any other site with its CRC-32."""
        records = np.frombuffer(self.withdrawn_joins, _WITHDRAWN_JOIN)
        is_match = records["site_hash"] == zlib.crc32(site_id.encode())
        return list(map(int, records["generation"][is_match]))

    def merge_withdrawn_joins(self, other: "Registry") -> None:
        records = np.frombuffer(self.withdrawn_joins + other.withdrawn_joins, _WITHDRAWN_JOIN)
        self.withdrawn_joins = np.unique(records).tobytes()

    def is_token_current(self, site_id: str, generation: int) -> bool:
        site = self.sites.get(site_id, _UNKNOWN_SITE)
        return site.token_generation == generation and not site.revoked

    def get_next_generation(self, site_id: str) -> int:
        generation = self.sites.get(site_id, _UNKNOWN_SITE).token_generation
        return max(generation + 1, self.min_token_generation)

    def get_age_order(self) -> tuple[int, int]:
        """Return a key that is higher for a later registry of the same cluster."""
        # Level 1 has no revision, but each of its token changes raises this sum.
        sites = self.sites.values()
        return self.revision, sum(2 * site.token_generation + site.revoked for site in sites)

    def adopt_registry(self, other: "Registry") -> None:
        """Take over every field of the registry, as a restore does from a later state."""
        names = self.sites.names
        for name in Registry.__struct_fields__:
            setattr(self, name, getattr(other, name))
        if other.sites.names is not names:
            self.sites = SiteTable(names)
            self.sites.update(other.sites)

    def _append_audit_entry(self, entry: AuditRecord, *, counts_joins: bool) -> None:
        """Below level 6, any join in the older half expires first."""
        self.revision += 1
        self.audit_log.append(entry)
        if len(self.audit_log) > MAX_AUDIT_ENTRY_COUNT:
            # Joins expire first, so they displace about half of the operators' entries at most.
            log = self.audit_log
            if counts_joins:
                sample = log[:: max(MAX_AUDIT_ENTRY_COUNT // _AUDIT_SAMPLE_SIZE, 1)]
                join_count = sum(item.action == JOIN_ACTION for item in sample)
                scan_count = len(log) if join_count > (len(sample) - 1) // 2 else 0
            else:
                scan_count = MAX_AUDIT_ENTRY_COUNT // 2
            del log[next((i for i in range(scan_count) if log[i].action == JOIN_ACTION), 0)]
        if entry.compressed_detail:
            size_bytes = sum(len(item.compressed_detail) for item in self.audit_log)
            while size_bytes > MAX_COMPRESSED_AUDIT_BYTES:
                size_bytes -= len(self.audit_log.pop(0).compressed_detail)

    def _collect_token_hashes(self, command: commands.AdminChange) -> set[bytes]:
        """Return the hashes of the valid tokens that `command` can withdraw."""
        holders: Iterable[SiteRecord | Operator] = ()
        match command:
            case commands.ChangeSites() | commands.DeleteSites():
                holders = (self.sites.get(site_id, _UNKNOWN_SITE) for site_id in command.site_ids)
            case commands.IssueTokens():
                holders = (self.sites.get(token.site_id, _UNKNOWN_SITE) for token in command.tokens)
            case commands.ChangeOperators():
                holders = self.operators.values()
            case commands.RevokeJoinToken():
                return {verifier[:TOKEN_HASH_SIZE_BYTES] for verifier in self.join_tokens}
        return {holder.verifier[:TOKEN_HASH_SIZE_BYTES] for holder in holders if holder.verifier}

    def refuse_unknown_sites(self, site_ids: list[str]) -> Refusal | None:
        unknown_id = next((site_id for site_id in site_ids if site_id not in self.sites), None)
        return None if unknown_id is None else Refusal(f"site {unknown_id!r} is not enrolled")

    def _change_sites(self, command: commands.ChangeSites) -> Refusal | None:
        if command.action != "enroll" and (refusal := self.refuse_unknown_sites(command.site_ids)):
            return refusal
        for site_id in dict.fromkeys(command.site_ids):
            site = self.sites.get(site_id, _UNKNOWN_SITE)
            match command.action:
                case "enroll" | "rotate" if command.action == "rotate" or site.revoked:
                    self.sites[site_id] = SiteRecord(site.token_generation + 1)
                case "revoke":
                    self.sites[site_id] = replace(site, revoked=True, verifier=b"")
                case "exclude":
                    self.excluded_sites.add(site_id)
                case "include":
                    self.excluded_sites.discard(site_id)
        return None

    def _issue_tokens(self, command: commands.IssueTokens) -> Refusal | None:
        if command.key_index != self.site_key_count - 1 or any(
            token.generation != self.get_next_generation(token.site_id) for token in command.tokens
        ):
            return CONCURRENT_CHANGE
        for token in command.tokens:
            previous = self.sites.get(token.site_id, _UNKNOWN_SITE)
            self.sites[token.site_id] = SiteRecord(
                token.generation,
                verifier=token.verifier,
                key_index=command.key_index,
                cohort_index=previous.cohort_index,
                room_type_bucket=previous.room_type_bucket,
            )
        self._configure_sites(
            {
                site_id: SettingsChange(cohort.room_type, cohort.hardware)
                for site_id, cohort in command.cohorts.items()
                if site_id in self.sites
            }
        )
        holders = self.get_token_holders(command.audit.operator) if command.audit else set()
        if command.rotated_for is not None:
            holders.add(_ROTATION_PREFIX + command.rotated_for)
        if holders:
            self._add_recipients(holders, command.shown_site_ids)
        return None

    def _configure_sites(self, changes: dict[str, SettingsChange]) -> Refusal | None:
        """Change the settings of every site, or of none."""
        if refusal := self.refuse_unknown_sites(list(changes)):
            return refusal
        apply_change = functools.cache(SettingsChange.apply)
        results = [apply_change(item, self.get_site_settings(key)) for key, item in changes.items()]
        for site_id, settings in zip(changes, results, strict=True):
            if (tag_count := len(settings.other_tags)) > MAX_OTHER_TAG_COUNT:
                return Refusal(f"site {site_id!r}: {describe_tag_excess(tag_count)}")
        for site_id, index in zip(changes, self.intern_settings(results), strict=True):
            self.sites[site_id] = replace(self.sites[site_id], cohort_index=index)
        return None

    def _finish_rotation(self, operator_name: str | None) -> None:
        def is_finished(name: str) -> bool:
            prefix, _, rotated_for = name.rpartition("/")
            return prefix != "" and operator_name in (None, rotated_for)

        self.recipient_sets = [
            tuple(itertools.filterfalse(is_finished, names)) for names in self.recipient_sets
        ]

    def _add_recipients(self, operator_names: set[str], site_ids: list[str]) -> None:
        @functools.cache
        def extend_set(index: int) -> int:
            names = tuple(sorted({*self.recipient_sets[index], *operator_names}))
            if names not in self.recipient_sets:
                self.recipient_sets.append(names)
            return self.recipient_sets.index(names)

        for site_id in filter(self.has_token, site_ids):
            site = self.sites[site_id]
            index = extend_set(site.recipient_set_index)
            self.sites[site_id] = replace(site, recipient_set_index=index)

    def _disclose_site_keys(self, operator_names: Iterable[str]) -> None:
        self.disclosed_key_counts |= dict.fromkeys(operator_names, self.site_key_count)

    def _disclose_keys_to_former_admins(self) -> None:
        """Assume the worst case for the admins that were removed below feature level 3.

        The upgrade to that level recorded its number of site keys for `admin`. Each later removal
        of an admin, and each later rotation, has added one key.
        """
        key_count = self.disclosed_key_counts.get(ADMIN_NAME, 0)
        viewer_names, key_changes = set(), []
        for entry in self.audit_log:
            name, _, role = entry.detail.partition(" ")
            if entry.action == "operators add" and role == "(viewer)":
                viewer_names.add(name)
            elif entry.action == "operators remove" and name in viewer_names:
                viewer_names.remove(name)
            elif entry.action in KEY_ACTIONS:
                key_changes.append(name)
        earlier_count = max(len(key_changes) - (self.site_key_count - key_count), 0)
        for name in filter(None, key_changes[:earlier_count] if key_count else ()):
            self.disclosed_key_counts.setdefault(name, key_count)

    def _import_tokens(self, command: commands.ImportTokens) -> None:
        for token in command.tokens:
            site = self.sites.get(token.site_id, _UNKNOWN_SITE)
            if site.needs_import and site.token_generation == token.generation:
                self.sites[token.site_id] = replace(site, verifier=token.verifier)

    def _delete_sites(self, site_ids: list[str]) -> None:
        for site_id in site_ids:
            generation = self.sites.pop(site_id, _UNKNOWN_SITE).token_generation
            self.min_token_generation = max(self.min_token_generation, generation + 1)
            self.excluded_sites.discard(site_id)

    def _change_operators(self, command: commands.ChangeOperators) -> Refusal | None:
        if command.previous_revision != self.operators_revision:
            return CONCURRENT_CHANGE
        if ADMIN_NAME not in command.operators or command.operators[ADMIN_NAME].role != "admin":
            return Refusal(
                f"operator {ADMIN_NAME!r} must remain an admin; `protoblend secrets rotate admin` "
                "replaces its token"
            )
        if len(command.operators) > MAX_OPERATOR_COUNT:
            return Refusal(f"a cluster has at most {MAX_OPERATOR_COUNT} operators")
        self.operators, self.site_key_count = command.operators, command.site_key_count
        self.operators_revision += 1
        return None
