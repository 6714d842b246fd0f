"""Seeded changes in clusters that fork and are restored from each other, under random clocks."""

import itertools
import random

import pytest

from protoblend.admin.backup.later_registry import Source, unite_withdrawals
from protoblend.control.state import commands, registry
from protoblend.control.state.initial_state import reserve_first_round
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.admin import Versions
from tests.unit.control.state.test_machine import create_state

SITE_IDS = [f"site-{index}" for index in range(12)]


def list_tokens(state):
    return {
        *((key, site.verifier) for key, site in state.sites.items() if not site.revoked),
        *((name, item.verifier) for name, item in state.operators.items() if name != "admin"),
    }


class Cluster:
    def __init__(self, state, withdrawn_tokens=()):
        self.state = state
        # The model: each token that this cluster has withdrawn, or has inherited as withdrawn.
        self.withdrawn_tokens = set(withdrawn_tokens)

    def apply_change(self, generator):
        state, site_id = self.state, generator.choice(SITE_IDS)
        action = generator.choice(["enroll"] * 3 + ["revoke", "delete", "exclude", "operator"])
        name, verifier = generator.choice(["ana", "bo"]), generator.randbytes(16)

        def create_entry(action, detail=site_id):
            return commands.AuditRecord(generator.uniform(0, 1e9), "admin", action, detail)

        if action == "operator":
            operators = {"admin": commands.Operator("admin", 0, bytes(16), b"")} | state.operators
            if not (is_removal := bool(operators.pop(name, None))):
                operators[name] = commands.Operator("viewer", 0, verifier, b"")
            command = commands.ChangeOperators(
                previous_revision=state.operators_revision,
                operators=operators,
                site_key_count=0,
                audit=create_entry(f"operators {'remove' if is_removal else 'add'}", name),
            )
        elif action == "enroll" or site_id not in state.sites:
            token = commands.TokenRecord(site_id, state.get_next_generation(site_id), verifier)
            audit = create_entry("sites rotate" if state.has_token(site_id) else "sites enroll")
            command = commands.IssueTokens(key_index=-1, tokens=[token], cohorts={}, audit=audit)
        elif action == "delete":
            command = commands.DeleteSites(site_ids=[site_id], audit=create_entry("sites delete"))
        else:
            audit = create_entry(f"sites {action}")
            command = commands.ChangeSites(action=action, site_ids=[site_id], audit=audit)
        tokens = list_tokens(state)
        assert state.apply(command) is None
        self.withdrawn_tokens |= tokens - list_tokens(state)


def restore_cluster(named, others, first_round):
    sources = [Source("other", other.state) for other in others]
    united, _, differences = unite_withdrawals(named.state, sources)
    state = decode_state(encode_state(named.state))
    state.adopt_registry(united)
    reserve_first_round(state, first_round)
    return state, " ".join(differences).replace(",", "").replace(".", "").split()


def check_history(seed, feature_level):
    """At level 4, a cluster is upgraded at random, and a fork has one source, as in a release."""
    generator, first_rounds = random.Random(seed), itertools.count(1 << 30, 1 << 20)
    clusters = [Cluster(create_state())]
    clusters[0].state.feature_level = feature_level
    clusters[0].state.has_all_token_hashes = feature_level == 5
    for _ in range(12):
        for _ in range(generator.randrange(15)):
            generator.choice(clusters).apply_change(generator)
        if generator.random() < 0.2:
            generator.choice(clusters).state.raise_versions(Versions(5))
        named, *others = generator.sample(clusters, min(generator.randint(1, 4), len(clusters)))
        state, printed_words = restore_cluster(named, others, next(first_rounds))
        tokens, sources = list_tokens(state), [named, *others]
        withdrawn_tokens = set().union(*(item.withdrawn_tokens for item in sources))
        expected_tokens = list_tokens(named.state) - withdrawn_tokens
        assert tokens <= expected_tokens
        assert tokens == expected_tokens or feature_level < 5
        assert tokens == list_tokens(restore_cluster(named, others[::-1], 1)[0])
        lost_tokens = list_tokens(named.state) - tokens
        if feature_level == 5:
            lost_tokens.update(*(list_tokens(item.state) - withdrawn_tokens for item in others))
        assert {name for name, _ in lost_tokens - tokens} <= set(printed_words)
        if feature_level < 5:
            # A withdrawal without a hash passes on only if a source still had the token.
            known_tokens = set().union(*(list_tokens(item.state) for item in sources))
            withdrawn_tokens = named.withdrawn_tokens | (withdrawn_tokens & known_tokens)
        if others:
            state.raise_versions(Versions(5))
        clusters.append(Cluster(state, withdrawn_tokens))


@pytest.mark.parametrize("max_audit_entry_count", [5, 20_000])
@pytest.mark.parametrize("feature_level", [4, 5])
def test_no_restore_revives_a_token(monkeypatch, feature_level, max_audit_entry_count):
    monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", max_audit_entry_count)
    for seed in range(100):
        check_history(seed, feature_level)
