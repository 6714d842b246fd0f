"""Join tokens in the state machine, and in the registry that a restore builds."""

from protoblend.admin.backup.later_registry import Source, unite_withdrawals
from protoblend.control.state import commands, registry, revisions
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.joins import JoinTokenSummary
from protoblend.protocol.site_settings import SiteSettings
from tests.unit.control.state.test_machine import create_state

AUDIT = commands.AuditRecord(0.0, "admin", "change", "")


def add_token(state, name):
    token = JoinTokenSummary(
        token_id=name,
        max_use_count=99,
        expires_at=10.0,
        created_by="admin",
        prefix="",
        settings=SiteSettings(),
    )
    command = commands.AddJoinToken(verifier=name.encode() * 16, token=token, audit=AUDIT)
    assert state.apply(command) is None


def create_join(state, site_id):
    return commands.JoinSite(
        join_verifier=b"a" * 16,
        token=commands.TokenRecord(site_id, state.get_next_generation(site_id), b"v" * 16),
        audit=commands.AuditRecord(0.0, "join-token/a", registry.JOIN_ACTION, site_id),
    )


def test_a_delayed_copy_of_a_join_costs_no_use_and_revives_no_site():
    add_token(state := create_state(), "a")
    join = create_join(state, "device")
    assert state.apply(join) is None
    assert state.apply(join) is not None
    assert state.apply(commands.DeleteSites(site_ids=["device"])) is None
    assert state.apply(join) is not None
    assert not state.has_token("device")
    assert [token.use_count for token in state.join_tokens.values()] == [1]


def test_joins_displace_at_most_half_of_the_audit_log(monkeypatch):
    monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", 10)
    add_token(state := create_state(), "a")
    for _ in range(10):
        state.apply(commands.RecordAudit(audit=AUDIT))
    for index in range(30):
        assert state.apply(create_join(state, f"device-{index}")) is None
    assert (len(state.audit_log), state.audit_log[-1].detail) == (10, "device-29")
    assert state.audit_log.count(AUDIT) >= 4


def test_a_rare_join_stays_in_the_audit_log_until_it_is_the_oldest_entry(monkeypatch):
    monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", 10)
    add_token(state := create_state(), "a")
    state.apply(join := create_join(state, "device"))
    for count in range(1, 11):
        state.apply(commands.RecordAudit(audit=AUDIT))
        assert (join.audit in state.audit_log) == (count < 10)


def test_a_join_conflicts_with_earlier_changes_of_its_site_but_not_of_others(monkeypatch):
    monkeypatch.setattr(revisions, "_MAX_JOIN_COUNT", 50)
    add_token(state := create_state(), "a")
    revision = state.change_revisions.current

    def has_conflict(site_ids):
        return state.change_revisions.has_conflict(
            commands.DeleteSites(site_ids=site_ids), revision
        )

    for index in range(90):
        assert state.apply(create_join(state, f"device-{index}")) is None
        assert has_conflict(["device-0"])
        if index == 49:
            assert not has_conflict([f"site-{number}" for number in range(5000)])
    assert len(state.change_revisions.by_join) == 50


def test_a_restore_drops_a_join_token_that_any_source_has_revoked():
    base = create_state()
    for name in "ab":
        add_token(base, name)
    other = decode_state(encode_state(base))
    other.apply(commands.RevokeJoinToken(token_id="a", audit=AUDIT))
    add_token(other, "c")
    united, _, differences = unite_withdrawals(base, [Source("other", other)])
    assert [token.token_id for token in united.join_tokens.values()] == ["b"]
    assert len(base.join_tokens) == 2
    assert "the join tokens that only other has: c." in differences[0]
    assert "join token a" in differences[1]
