"""Races between changes of tokens, sites and operators."""

import pytest

from protoblend.control.state import commands, registry
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.registry import CONCURRENT_CHANGE, Refusal
from protoblend.protocol.admin import Cohort, Versions
from tests.unit.control.state.test_machine import (
    create_close,
    create_commit,
    create_enrollment,
    create_state,
)
from tests.unit.control.state.test_versions import create_level_1_state

ADMIN = commands.Operator("admin", 0.0, b"verifier", b"public key")


def create_operator_change(previous_revision=0, site_key_count=1, **operators):
    return commands.ChangeOperators(
        previous_revision=previous_revision, operators=operators, site_key_count=site_key_count
    )


def create_revocation(site_id, operator_name="ana"):
    entry = commands.AuditRecord(0.0, operator_name, "sites revoke", site_id)
    return commands.ChangeSites(action="revoke", site_ids=[site_id], audit=entry)


def test_enrollment_against_enrollment_and_key_rotation():
    state = create_state()
    assert state.apply(create_enrollment("s")) is None
    assert state.apply(create_enrollment("s")) is CONCURRENT_CHANGE
    state.apply(create_operator_change(admin=ADMIN))
    assert state.apply(create_enrollment("t")) is CONCURRENT_CHANGE


def test_operator_change_against_removal():
    state = create_state()
    state.apply(create_operator_change(admin=ADMIN, ana=ADMIN))
    state.apply(create_operator_change(1, admin=ADMIN))
    assert state.apply(create_operator_change(1, 2, admin=ADMIN, ana=ADMIN)) is CONCURRENT_CHANGE
    assert isinstance(state.apply(create_operator_change(2, ana=ADMIN)), Refusal)
    assert list(state.operators) == ["admin"]


def test_a_log_of_level_1_replays_without_audit_entries():
    state = create_level_1_state()
    state.apply(commands.ChangeSites(action="enroll", site_ids=["s"]))
    state.apply(create_revocation("s"))
    assert (state.revision, state.audit_log) == (0, [])
    assert state.sites == {"s": registry.SiteRecord(1, revoked=True)}


def test_import_against_revocation_and_a_late_enrollment():
    state = create_level_1_state()
    state.apply(commands.ChangeSites(action="enroll", site_ids=["kept", "revoked"]))
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(2)))
    assert state.apply(commands.ChangeSites(action="enroll", site_ids=["t"])) is CONCURRENT_CHANGE
    state.apply(create_revocation("revoked"))
    records = [commands.TokenRecord(site_id, 1, b"old") for site_id in state.sites]
    state.apply(commands.ImportTokens(tokens=records))
    assert [site.verifier for site in state.sites.values()] == [b"old", b""]


def test_no_generation_is_issued_again_after_a_deletion_or_a_restore():
    state = create_state()
    state.apply(create_enrollment("s"))
    state.apply(commands.DeleteSites(site_ids=["s"]))
    assert state.get_next_generation("s") == 2
    restored = create_initial_state(state.settings, state.membership, 1.8e9, state)
    assert restored.get_next_generation("s") > 10**12


def test_deletion_against_an_upload_in_the_open_round():
    state = create_state()
    state.apply(create_enrollment("s"))
    state.apply(commands.DeleteSites(site_ids=["s"]))
    state.apply(create_commit(site_id="s"))
    state.apply(create_close(1))
    assert state.unsealed_rounds[1].record.excluded_sites == ("s",)
    assert (state.latest_rounds.collect_rounds(), state.open_round.record.excluded_sites) == (
        {},
        (),
    )


def test_tags_survive_a_rotation_and_a_file_without_their_column():
    state = create_state()
    state.apply(create_enrollment("s", cohorts={"s": Cohort("bus", "ax200")}))
    state.apply(create_enrollment("s", 2, cohorts={"s": Cohort(hardware="ax210")}))
    assert state.get_cohort("s") == Cohort("bus", "ax210")


@pytest.mark.parametrize("limit", [2, 3])
def test_the_audit_log_has_each_effective_change_once_up_to_its_limit(monkeypatch, limit):
    monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", limit)
    state = create_state()
    state.apply(create_enrollment("s"))
    for name in "abc":
        revocation = create_revocation("s", name)
        for command in (revocation, revocation, create_revocation("unknown")):
            state.apply(command)
    assert [entry.operator for entry in state.audit_log] == list("abc")[-limit:]


def test_compressed_audit_entries_have_a_size_limit(monkeypatch):
    monkeypatch.setattr(registry, "MAX_COMPRESSED_AUDIT_BYTES", 25)
    state = create_state()
    for name in "abc":
        state.apply(commands.RecordAudit(audit=commands.AuditRecord(0.0, name, "", "", bytes(10))))
    assert [entry.operator for entry in state.audit_log] == ["b", "c"]


def test_an_admin_of_level_2_is_assumed_to_know_the_tokens_of_its_site_keys():
    state = create_state()
    state.feature_level = 2
    state.apply(create_operator_change(admin=ADMIN, ana=ADMIN))
    state.sites.update({"old": registry.SiteRecord(1), "new": registry.SiteRecord(1, key_index=1)})
    state.apply(commands.RaiseVersions(epoch=0, versions=Versions(3)))
    assert [state.is_token_known_to(site_id, "ana") for site_id in state.sites] == [True, False]
    assert not state.is_token_known_to("old", "bo")
