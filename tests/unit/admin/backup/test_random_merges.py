"""Seeded interleavings of site changes in several clusters, compared with a sequential model."""

import random
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from protoblend.admin.backup.old_divergence import can_compare_audit_logs
from protoblend.admin.backup.registry_merge import (
    copy_registry,
    list_missing_changes,
    merge_registry,
)
from protoblend.commit_log import commands
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.site_changes import add_site_changes
from protoblend.protocol.admin import Cohort
from protoblend.protocol.tokens import compute_verifier, create_site_token
from tests.support.promises import BrokenPromiseError, check_promise

SITE_IDS = [f"site-{index}" for index in range(40)]
ACTIONS = ["enroll", "enroll", "rotate", "rotate", "revoke", "exclude", "include", "delete"]
TAG_NAMES = Cohort.__struct_fields__


class Cluster(NamedTuple):
    registry: Registry
    # False writes the audit entries of release 0.3.0.
    records_site_changes: bool
    # Added to the time of each audit entry, by a random factor from -1 to 1.
    max_clock_error_seconds: float


class Simulation:
    def __init__(self, seed):
        self.generator, self.now = random.Random(seed), 1000.0
        self.withdrawn_tokens = set()
        # By site and attribute, the registry that has changed it last.
        self.last_writers = {}

    def start_cluster(self, source, records_site_changes, max_clock_error_seconds=0):
        registry = copy_registry(source)
        self.now += 1
        registry.min_token_generation = int(self.now * 1000)
        return Cluster(registry, records_site_changes, max_clock_error_seconds)

    def change_sites(self, clusters, change_count):
        for _ in range(change_count):
            cluster, action = self.generator.choice(clusters), self.generator.choice(ACTIONS)
            known_ids = SITE_IDS if action == "enroll" else sorted(cluster.registry.sites)
            if site_ids := self.generator.sample(known_ids, min(2, len(known_ids))):
                tokens = list_tokens(cluster.registry)
                self._apply_change(cluster, action, site_ids)
                self.withdrawn_tokens |= tokens - list_tokens(cluster.registry)

    def _apply_change(self, cluster, action, site_ids):
        registry = cluster.registry
        self.now += 1
        time = self.now + cluster.max_clock_error_seconds * self.generator.uniform(-1, 1)
        entry = commands.AuditRecord(time, "admin", f"sites {action}", ", ".join(site_ids))
        if action in ("enroll", "rotate"):
            command = self._create_issue(registry, action, site_ids)
            assert registry._issue_tokens(command) is None
            if cluster.records_site_changes:
                entry = add_site_changes(entry, command.tokens, command.cohorts)
            keys = [(token.site_id, "token") for token in command.tokens]
            for site_id, cohort in command.cohorts.items():
                keys += [(site_id, name) for name in TAG_NAMES if getattr(cohort, name)]
        elif action == "delete":
            registry._delete_sites(site_ids)
            keys = [(key, name) for key in site_ids for name in ("token", "exclusion", *TAG_NAMES)]
        else:
            registry._change_sites(commands.ChangeSites(action=action, site_ids=site_ids))
            keys = [(key, "token" if action == "revoke" else "exclusion") for key in site_ids]
        registry._append_audit_entry(entry)
        self.last_writers |= dict.fromkeys(keys, registry)

    def _create_issue(self, registry, action, site_ids):
        tokens = []
        for site_id in site_ids:
            if action == "rotate" or not registry.has_token(site_id):
                generation = registry.get_next_generation(site_id)
                verifier = compute_verifier(create_site_token(b"key", site_id, generation))
                tokens.append(commands.TokenRecord(site_id, generation, verifier))
        # A request can also tag a site that it does not name in `site_ids`.
        tagged_ids = [*site_ids, *sorted(registry.sites.keys() & {self.generator.choice(SITE_IDS)})]
        cohorts = {
            site_id: Cohort(*self.generator.choices(["", "", "a", "b", "c"], k=2))
            for site_id in tagged_ids
            if self.generator.random() < 0.5
        }
        return commands.IssueTokens(key_index=-1, tokens=tokens, cohorts=cohorts)

    def create_move(self, record_flags, max_clock_error_seconds=0):
        """Return an old cluster and its successor, which share all changes so far."""
        old = Cluster(Registry(), record_flags[0], max_clock_error_seconds)
        self.change_sites([old], 60)
        self.last_writers.clear()
        return old, self.start_cluster(old.registry, record_flags[1], max_clock_error_seconds)


def list_tokens(registry):
    return {(key, site.verifier) for key, site in registry.sites.items() if not site.revoked}


def get_attribute(registry, site_id, name):
    if name == "token":
        return registry.sites[site_id].verifier if site_id in registry.sites else None
    if name == "exclusion":
        return site_id in registry.excluded_sites
    return getattr(registry.get_cohort(site_id), name)


def merge_registries(first, *others):
    registry = copy_registry(first)
    for other in others:
        assert merge_registry(registry, other).lost_commands == []
    return registry


def strip_registry(registry, entry_count=None):
    """Return a copy whose first `entry_count` audit entries were saved by a command of 0.3.0."""
    stripped = copy_registry(registry)
    entries = registry.audit_log[:entry_count]
    stripped.audit_log[:entry_count] = [replace(entry, site_changes=b"") for entry in entries]
    return stripped


def list_token_actions(cluster, start_index):
    actions = {site_id: set() for site_id in SITE_IDS}
    for entry in cluster.registry.audit_log[start_index:]:
        for site_id in entry.detail.split(", "):
            actions[site_id] |= {entry.action} - {"sites exclude", "sites include"}
    return actions


def assert_last_changes_count(simulation, old, new, names, site_ids=SITE_IDS):
    for merged in merge_registries(old, new), merge_registries(new, old):
        for site_id in site_ids:
            holders = [item for item in (old, new) if site_id in item.sites]
            for name in names:
                source = simulation.last_writers.get((site_id, name), old)
                # A deletion that a later token overrides leaves the other cluster's record whole.
                if name != "token" and len(holders) == 1:
                    source = holders[0]
                if name == "token" or site_id in merged.sites:
                    expected = get_attribute(source, site_id, name)
                    assert get_attribute(merged, site_id, name) == expected, (site_id, name)
        assert merged.excluded_sites <= merged.sites.keys()


@pytest.mark.parametrize("seed", range(20))
def test_the_later_change_of_each_attribute_counts(seed):
    simulation = Simulation(seed)
    old, new = simulation.create_move((True, True))
    simulation.change_sites([old, new], 20 + 10 * seed)
    names = "token", "exclusion", *TAG_NAMES
    assert_last_changes_count(simulation, old.registry, new.registry, names)


@pytest.mark.parametrize("seed", range(20))
def test_a_stripped_copy_of_the_shared_entries_does_not_affect_the_merge(seed):
    simulation = Simulation(seed)
    old, new = simulation.create_move((True, True))
    shared_count = len(old.registry.audit_log)
    simulation.change_sites([old, new], 20 + 10 * seed)
    for first, second in (old.registry, new.registry), (new.registry, old.registry):
        stripped = strip_registry(first, shared_count)
        expected = strip_registry(merge_registries(first, second), shared_count)
        assert merge_registries(stripped, second) == expected
        assert merge_registries(first, strip_registry(second, shared_count)) == expected
        assert stripped == strip_registry(first, shared_count)


@pytest.mark.parametrize("seed", range(20))
def test_a_stripped_registry_keeps_its_changes_after_a_backup(seed):
    simulation = Simulation(seed)
    cluster, backup = simulation.create_move((True, True))
    simulation.change_sites([cluster], 20)
    saved = strip_registry(cluster.registry)
    assert list_missing_changes(saved, backup.registry) == []
    for merged in (
        merge_registries(saved, backup.registry),
        merge_registries(backup.registry, saved),
    ):
        assert (merged.sites, merged.cohorts) == (saved.sites, saved.cohorts)
        assert merged.audit_log == saved.audit_log


def test_a_truncated_audit_log_can_be_compared_with_its_stripped_copy():
    registry = Simulation(0).create_move((True, True))[0].registry
    registry.audit_log = [entry for entry in registry.audit_log if entry.site_changes]
    assert can_compare_audit_logs(registry, strip_registry(registry))


@pytest.mark.parametrize("record_flags", [(False, False), (False, True)])
@pytest.mark.parametrize("seed", range(20))
def test_the_later_rotation_or_withdrawal_counts_in_logs_of_0_3_0(seed, record_flags):
    simulation = Simulation(seed)
    old, new = simulation.create_move(record_flags)
    shared_count, shared_actions = len(old.registry.audit_log), list_token_actions(old, 0)
    simulation.change_sites([old, new], 20 + 10 * seed)
    assert_last_changes_count(simulation, old.registry, new.registry, ["exclusion"])
    old_actions, new_actions = (list_token_actions(item, shared_count) for item in (old, new))
    # The old cluster's enrollments alone may have shown a token that the new one has replaced.
    site_ids = [
        site_id
        for site_id in SITE_IDS
        if old_actions[site_id] != {"sites enroll"}
        or not new_actions[site_id]
        or (new_actions[site_id] == {"sites enroll"} and not shared_actions[site_id])
    ]
    assert_last_changes_count(simulation, old.registry, new.registry, ["token"], site_ids)


def test_a_merge_does_not_search_the_cohorts_for_each_site():
    class UnsearchableList(list):
        __contains__ = index = None

    simulation = Simulation(0)
    old, new = simulation.create_move((True, True))
    simulation.change_sites([old, new], 100)
    expected = merge_registries(old.registry, new.registry)
    old.registry.cohorts = UnsearchableList(old.registry.cohorts)
    assert merge_registries(old.registry, new.registry) == expected


@pytest.mark.parametrize("has_stripped_copies", [False, True])
@pytest.mark.parametrize("max_clock_error_seconds", [0, 30, 300])
@pytest.mark.parametrize("seed", [*range(12), 13, 16, 64, 188, 248, 289, 300, 707, 846, 1498])
def test_repeated_merges_revive_no_withdrawn_token(
    seed, max_clock_error_seconds, has_stripped_copies
):
    simulation = Simulation(seed)
    generator = simulation.generator
    record_flags = generator.choices([False, True], k=2)
    clusters = list(simulation.create_move(record_flags, max_clock_error_seconds))
    # By cluster, the tokens that it has withdrawn itself, or that one of its sources had.
    withdrawals = [set(simulation.withdrawn_tokens) for _ in clusters]
    for _ in range(6):
        for _ in range(60):
            index = generator.randrange(len(clusters))
            simulation.withdrawn_tokens = withdrawals[index]
            simulation.change_sites([clusters[index]], 1)
        indexes = generator.sample(
            range(len(clusters)), generator.randint(2, min(3, len(clusters)))
        )
        sources = [clusters[index].registry for index in indexes]
        if has_stripped_copies:
            sources = [generator.choice([item, strip_registry(item)]) for item in sources]
        merged = merge_registries(*sources)
        withdrawals.append(set().union(*(withdrawals[index] for index in indexes)))
        with check_promise():
            assert list_tokens(merged).isdisjoint(withdrawals[-1])
        assert list_tokens(merged) <= set().union(*map(list_tokens, sources))
        assert list_tokens(merge_registries(merged, *sources)) == list_tokens(merged)
        is_recording = generator.random() < 0.5
        clusters.append(simulation.start_cluster(merged, is_recording, max_clock_error_seconds))


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="repeated_merge_revives_token_of_0_3_0: merges disagree on what an enrollment issued",
)
@pytest.mark.parametrize("seed", [1826, 2831])
def test_repeated_merges_of_enrollments_without_flags_revive_no_token(seed):
    test_repeated_merges_revive_no_withdrawn_token(seed, 30, has_stripped_copies=True)
