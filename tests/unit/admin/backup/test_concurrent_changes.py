"""A restore after two clusters changed the same sites in turn, as during a move."""

import itertools

import pytest

from protoblend.admin.errors import AdminError
from protoblend.commit_log.commands import IssueTokens


def merge_sequences(machine, prod, sequences, is_successor_named):
    """Apply each sequence of (is_successor, action) to its site, and then restore."""
    for site_id in sequences:
        prod.issue_token(site_id)
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    for site_id, steps in sequences.items():
        for is_successor, action in steps:
            cluster = successor if is_successor else prod
            if action == "issue":
                cluster.issue_token(site_id)
            elif action == "show":
                fields = {
                    "key_index": cluster.state.site_key_count - 1,
                    "tokens": [],
                    "cohorts": {},
                }
                cluster.apply_command(IssueTokens, "sites enroll", site_id, **fields)
            elif site_id in cluster.state.sites:
                cluster.change_site(action, site_id)
    successor.stop()
    restored = machine.restore_backup(backup, successor if is_successor_named else prod)
    return restored, successor


def list_sequences(*actions):
    steps = list(itertools.product([False, True], actions))
    return {f"site-{index}": item for index, item in enumerate(itertools.product(steps, repeat=3))}


@pytest.mark.parametrize("withdrawal", ["revoke", "delete"])
@pytest.mark.parametrize("is_successor_named", [False, True])
def test_the_last_change_of_a_token_counts(machine, prod, is_successor_named, withdrawal):
    sequences = list_sequences("issue", withdrawal)
    restored, successor = merge_sequences(machine, prod, sequences, is_successor_named)
    tokens, expected = dict(restored.list_tokens()), dict(successor.list_tokens())
    for site_id, steps in sequences.items():
        if steps[-1] == (True, "issue"):
            assert tokens.get(site_id) == expected[site_id], steps
        elif steps[-1][1] == "revoke":
            assert site_id not in tokens, steps
        # Each first step withdraws the token that both clusters had.
        assert site_id not in tokens or restored.state.sites[site_id].token_generation > 1
    assert restored.list_tokens() <= prod.list_tokens() | successor.list_tokens()


@pytest.mark.parametrize("is_successor_named", [False, True])
def test_the_last_exclusion_or_inclusion_counts(machine, prod, is_successor_named):
    sequences = list_sequences("exclude", "include")
    sequences["replaced"] = (False, "exclude"), (True, "delete"), (True, "issue")
    restored, _ = merge_sequences(machine, prod, sequences, is_successor_named)
    expected = {site_id for site_id, steps in sequences.items() if steps[-1][1] == "exclude"}
    assert restored.state.excluded_sites == expected


@pytest.mark.parametrize("withdrawal", ["revoke", "delete", "issue"])
@pytest.mark.parametrize("is_successor_named", [False, True])
def test_a_repeated_enrollment_revives_no_token(machine, prod, is_successor_named, withdrawal):
    sequences = {
        "first": [(False, withdrawal), (True, "show")],
        "second": [(True, withdrawal), (False, "show")],
    }
    restored, _ = merge_sequences(machine, prod, sequences, is_successor_named)
    for site_id in filter(restored.state.has_token, sequences):
        assert withdrawal == "issue"
        assert restored.state.sites[site_id].token_generation > 1


@pytest.mark.parametrize("is_removal_last", [False, True])
def test_the_last_change_of_an_operator_counts(machine, prod, is_removal_last):
    prod.change_operator("operators add", "ana")
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    steps = [(successor, "remove"), (successor, "add")]
    steps.insert(2 * is_removal_last, (prod, "remove"))
    for cluster, action in steps:
        cluster.change_operator(f"operators {action}", "ana")
    successor.stop()
    if is_removal_last:
        with pytest.raises(AdminError, match="secrets rotate sites"):
            machine.restore_backup(backup, successor)
    restored = machine.restore_backup(backup, successor, trusts=is_removal_last)
    assert ("ana" in restored.state.operators) != is_removal_last
