"""A restore after two clusters changed the same sites in turn, as during a move."""

import itertools

import pytest

from protoblend.admin.errors import AdminError
from protoblend.cli.backup import _describe_credentials
from protoblend.commit_log.commands import AuditRecord, IssueTokens, TokenRecord
from protoblend.commit_log.site_changes import add_site_changes
from protoblend.protocol.admin import Cohort
from tests.support import offline_clusters
from tests.support.promises import BrokenPromiseError, check_promise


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


@pytest.mark.parametrize("is_successor_named", [False, True])
def test_a_repeated_enrollment_does_not_change_the_merge(machine, prod, is_successor_named):
    originals = {
        site_id: steps
        for site_id, steps in list_sequences("issue", "revoke", "delete").items()
        if steps[1][1] == "issue" and steps[1][0] != steps[2][0]
    }
    repeats = {f"{key}-shown": (*steps, (steps[1][0], "show")) for key, steps in originals.items()}
    state = merge_sequences(machine, prod, originals | repeats, is_successor_named)[0].state
    for site_id, steps in originals.items():
        assert state.has_token(f"{site_id}-shown") == state.has_token(site_id), steps


@pytest.mark.parametrize("is_successor_last", [False, True])
def test_a_later_operator_token_is_not_dropped_silently(machine, prod, is_successor_last):
    prod.change_operator("operators add", "ana")
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    for cluster in (prod, successor) if is_successor_last else (successor, prod):
        cluster.change_operator("operators remove", "ana")
        cluster.change_operator("operators add", "ana")
    successor.stop()
    if not is_successor_last:
        with pytest.raises(AdminError, match="operators add ana"):
            machine.restore_backup(backup, successor)
    restored = machine.restore_backup(backup, successor, trusts=not is_successor_last)
    assert restored.state.operators["ana"] == successor.state.operators["ana"]


@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize("is_successor_tagged", [False, True])
def test_tags_that_only_one_cluster_changed_are_kept(
    machine, prod, is_successor_tagged, is_rotated
):
    prod.issue_token("bus")
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    tagged, other = (successor, prod) if is_successor_tagged else (prod, successor)
    expected = Cohort("tram", "ax")
    fields = {"key_index": tagged.state.site_key_count - 1, "tokens": []}
    tagged.apply_command(IssueTokens, "sites enroll", "bus", cohorts={"bus": expected}, **fields)
    other.issue_token("bus" if is_rotated else "hotel")
    successor.stop()
    assert machine.restore_backup(backup, successor).state.get_cohort("bus") == expected


def test_later_tags_are_kept_if_both_clusters_enrolled_the_site(machine, prod):
    prod.issue_token("bus")
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    expected = Cohort("tram", "ax")
    for cluster, cohorts in (successor, {}), (prod, {"bus": expected}):
        fields = {"key_index": cluster.state.site_key_count - 1, "tokens": []}
        cluster.apply_command(IssueTokens, "sites enroll", "bus", cohorts=cohorts, **fields)
    successor.stop()
    state = machine.restore_backup(backup, successor).state
    assert state.get_cohort("bus") == expected


def test_a_later_rotation_in_the_old_cluster_ends_the_earlier_token(machine, prod):
    sequences = {"bus": [(True, "issue"), (False, "issue")]}
    restored, successor = merge_sequences(machine, prod, sequences, is_successor_named=True)
    assert restored.list_tokens() == prod.list_tokens() != successor.list_tokens()


@pytest.mark.parametrize(("clock_error_seconds", "expected_ids"), [(0, []), (3600, ["bus"])])
def test_restore_names_each_token_that_it_revokes_out_of_doubt(
    machine, prod, clock_error_seconds, expected_ids
):
    machine.now += clock_error_seconds
    prod.issue_token("bus")
    machine.now -= clock_error_seconds
    backup = prod.create_backup()
    successor = machine.restore_backup(backup, prod, "host")
    for cluster in successor, prod:
        cluster.issue_token("bus")
        cluster.issue_token("a")
    state = machine.restore_backup(backup, successor, "host").state
    assert [site_id for site_id in state.sites if not state.has_token(site_id)] == expected_ids
    assert machine.restoration.later.doubtful_site_ids == expected_ids
    output = "\n".join(_describe_credentials(machine.restoration.later))
    assert ("are revoked: bus. Run `protoblend sites enroll`" in output) == bool(expected_ids)


@pytest.mark.parametrize("is_successor_named", [False, True])
def test_a_token_from_an_admin_that_only_the_successor_removed_is_due_for_rotation(
    machine, prod, is_successor_named
):
    prod.change_operator("operators add", "ana")
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    successor.change_operator("operators remove", "ana")
    token = TokenRecord("a", prod.state.get_next_generation("a"), bytes(16))
    entry = AuditRecord(machine.read_time(), "ana", "sites rotate", "a")
    command = IssueTokens(
        key_index=prod.state.site_key_count - 1,
        tokens=[token],
        cohorts={},
        shown_site_ids=["a"],
        audit=add_site_changes(entry, [token], {}),
    )
    assert prod.state.apply(command) is None
    prod.close_round()
    successor.stop()
    state = machine.restore_backup(backup, successor if is_successor_named else prod).state
    assert "ana" not in state.operators
    assert [site_id for site_id in state.sites if state.needs_rotation(site_id, "ana")] == ["a"]


def merge_tagged_rotation(machine, prod, initial_cohort, rotation_cohort):
    """Return the site's tags after `prod` repeats its enrollment and the successor rotates it."""

    def set_tags(cluster, action, cohorts):
        fields = {"key_index": cluster.state.site_key_count - 1, "tokens": []}
        cluster.apply_command(IssueTokens, action, "bus", cohorts=cohorts, **fields)

    prod.issue_token("bus")
    set_tags(prod, "sites enroll", {"bus": initial_cohort})
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    set_tags(prod, "sites enroll", {})
    set_tags(successor, "sites rotate", {"bus": rotation_cohort})
    backup = successor.create_backup()
    successor.stop()
    return machine.restore_backup(backup, successor).state.get_cohort("bus")


def test_a_repeated_enrollment_does_not_clear_the_tags_of_a_rotation(machine, prod):
    expected = Cohort("tram", "ax")
    assert merge_tagged_rotation(machine, prod, Cohort(), expected) == expected


def test_a_repeated_enrollment_does_not_revert_tags_that_a_rotation_replaced(machine, prod):
    expected = Cohort("tram", "ax")
    actual = merge_tagged_rotation(machine, prod, Cohort("bus", "ac"), expected)
    assert actual == expected


@pytest.fixture
def released_entries(monkeypatch):
    """Every cluster writes the audit entries of release 0.3.0."""
    monkeypatch.setattr(offline_clusters, "add_site_changes", lambda entry, *_: entry)


@pytest.mark.usefixtures("released_entries")
@pytest.mark.parametrize("is_successor_named", [False, True])
def test_a_later_rotation_of_0_3_0_ends_the_earlier_token(machine, prod, is_successor_named):
    sequences = {"bus": [(True, "issue"), (False, "issue")]}
    restored, successor = merge_sequences(machine, prod, sequences, is_successor_named)
    assert restored.list_tokens() == prod.list_tokens() != successor.list_tokens()


@pytest.mark.usefixtures("released_entries")
def test_an_enrollment_of_0_3_0_does_not_clear_the_tags_of_a_rotation(machine, prod):
    expected = Cohort("tram", "ax")
    assert merge_tagged_rotation(machine, prod, Cohort(), expected) == expected


MISORDERED_ENROLLMENT = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="merge_misorders_enrollment_of_0_3_0: its audit entry does not say what it changed",
)


@MISORDERED_ENROLLMENT
@pytest.mark.usefixtures("released_entries")
def test_an_enrollment_of_0_3_0_does_not_revert_the_tags_of_a_rotation(machine, prod):
    expected = Cohort("tram", "ax")
    actual = merge_tagged_rotation(machine, prod, Cohort("bus", "ac"), expected)
    with check_promise():
        assert actual == expected


@MISORDERED_ENROLLMENT
@pytest.mark.usefixtures("released_entries")
def test_an_enrollment_of_0_3_0_without_tags_does_not_revert_those_of_another(machine, prod):
    def enroll_site(cluster, cohorts):
        fields = {"key_index": cluster.state.site_key_count - 1, "tokens": []}
        cluster.apply_command(IssueTokens, "sites enroll", "a", cohorts=cohorts, **fields)

    enroll_site(prod, {"a": Cohort("bus", "ac")})
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    enroll_site(successor, {"a": Cohort("tram", "ax")})
    enroll_site(prod, {})
    successor.stop()
    actual = machine.restore_backup(backup, successor).state.get_cohort("a")
    with check_promise():
        assert actual == Cohort("tram", "ax")


@MISORDERED_ENROLLMENT
@pytest.mark.usefixtures("released_entries")
def test_a_later_enrollment_of_0_3_0_overrides_a_revocation(machine, prod):
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    successor.issue_token("bus")
    successor.change_site("revoke", "bus")
    expected = prod.issue_token("bus")
    successor.stop()
    tokens = machine.restore_backup(backup, successor).list_tokens()
    with check_promise():
        assert expected in tokens
