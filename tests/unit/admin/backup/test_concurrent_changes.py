"""A restore after two clusters changed the same sites in turn, as during a move."""

import itertools

import pytest

from protoblend.admin.errors import AdminError
from protoblend.cli.backup import _describe_credentials
from protoblend.control.state.commands import DeleteSites, IssueTokens
from protoblend.protocol.admin import Cohort

# Level 4 stores no hash of a withdrawn token.
pytestmark = pytest.mark.parametrize("feature_level", [4, 5])


def enroll_again(cluster, site_id, cohort=None):
    """Show the site's token, and set its tags."""
    fields = {"key_index": cluster.state.site_key_count - 1, "tokens": []}
    cohorts = {site_id: cohort} if cohort else {}
    cluster.apply_command(IssueTokens, "sites enroll", site_id, cohorts=cohorts, **fields)


def start_successor(machine, prod):
    backup = prod.create_backup()
    prod.stop()
    return backup, machine.restore_backup(backup, prod)


def get_output(machine):
    return "\n".join(_describe_credentials(machine.restoration.later))


@pytest.mark.parametrize("is_successor_named", [False, True])
def test_no_sequence_of_changes_revives_a_token(machine, prod, is_successor_named, feature_level):
    steps = list(itertools.product([False, True], ["issue", "revoke", "delete", "show"]))
    sequences = dict(enumerate(itertools.product(steps, repeat=2)))
    for index in sequences:
        prod.issue_token(f"site-{index}")
    (backup, successor), withdrawn_tokens = start_successor(machine, prod), set()
    for index, sequence in sequences.items():
        for is_successor, action in sequence:
            cluster, site_id = successor if is_successor else prod, f"site-{index}"
            tokens = cluster.list_tokens()
            if action == "issue":
                cluster.issue_token(site_id)
            elif action == "show":
                enroll_again(cluster, site_id)
            elif site_id in cluster.state.sites:
                cluster.change_site(action, site_id)
            withdrawn_tokens |= tokens - cluster.list_tokens()
    successor.stop()
    named = successor if is_successor_named else prod
    tokens = machine.restore_backup(backup, named, trusts=not is_successor_named).list_tokens()
    assert tokens <= named.list_tokens() - withdrawn_tokens
    if is_successor_named or feature_level == 5:
        assert tokens == named.list_tokens() - withdrawn_tokens
    printed_words = set(get_output(machine).replace(",", "").replace(".", "").split())
    lost_tokens = (prod.list_tokens() | successor.list_tokens()) - withdrawn_tokens - tokens
    assert {site_id for site_id, _ in lost_tokens} <= printed_words


def test_a_successor_with_new_tokens_must_be_named(machine, prod):
    backup, successor = start_successor(machine, prod)
    successor.issue_token("bus")
    successor.stop()
    with pytest.raises(AdminError, match=f"tokens were changed in {successor.directory}"):
        machine.restore_backup(backup)
    assert machine.restore_backup(backup, successor).list_tokens() == successor.list_tokens()


@pytest.mark.parametrize("is_prod_first", [False, True])
@pytest.mark.parametrize("prod_cohort", [None, Cohort("bus", "be")])
def test_tags_come_from_the_named_cluster_in_any_order(machine, prod, prod_cohort, is_prod_first):
    enroll_again(prod, "a", Cohort("bus", "ac"))
    backup, successor = start_successor(machine, prod)
    changes = [(successor, Cohort("tram", "ax")), (prod, prod_cohort)]
    for cluster, cohort in changes[:: -1 if is_prod_first else 1]:
        enroll_again(cluster, "a", cohort)
    successor.stop()
    assert machine.restore_backup(backup, successor).state.get_cohort("a") == Cohort("tram", "ax")
    assert f"other room_type or hardware that {prod.directory} has for: a." in get_output(machine)


def test_a_token_that_only_the_earlier_cluster_issued_is_printed(machine, prod):
    backup, successor = start_successor(machine, prod)
    successor.issue_token("bus")
    successor.change_site("revoke", "bus")
    prod.issue_token("bus")
    successor.stop()
    assert machine.restore_backup(backup, successor).list_tokens() == successor.list_tokens()
    assert f"{prod.directory} has" in get_output(machine)
    assert ": bus." in get_output(machine)


def test_each_exclusion_that_differs_is_printed(machine, prod):
    prod.change_site("exclude", "b")
    backup, successor = start_successor(machine, prod)
    prod.change_site("exclude", "a")
    prod.change_site("include", "b")
    successor.stop()
    assert machine.restore_backup(backup, successor).state.excluded_sites == {"b"}
    assert f"Not excluded, although {prod.directory} excludes them: a." in get_output(machine)
    assert f"Excluded, although {prod.directory} includes them: b." in get_output(machine)


def test_an_operator_token_that_only_the_earlier_cluster_issued_is_printed(machine, prod):
    prod.change_operator("operators add", "ana")
    backup, successor = start_successor(machine, prod)
    prod.change_operator("operators remove", "ana")
    prod.change_operator("operators add", "ana")
    successor.stop()
    assert list(machine.restore_backup(backup, successor).state.operators) == ["admin"]
    assert "for the operators: ana." in get_output(machine)


def test_a_deletion_that_release_0_2_0_has_not_listed_counts(machine, prod):
    backup, successor = start_successor(machine, prod)
    prod.state.feature_level, prod.state.has_all_token_hashes = 2, False
    prod.apply_command(DeleteSites, "sites delete", "a and 1 more", site_ids=["a", "b"])
    successor.stop()
    assert machine.restore_backup(backup, successor).list_tokens() == set()
