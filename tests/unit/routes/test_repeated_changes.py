"""A change takes effect at most once, and a withdrawn device does not join again."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from protoblend.control.state import commands
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.joins import JoinRequest, get_join_token_id
from protoblend.protocol.tokens import compute_verifier
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc import messages
from tests.unit.routes import test_concurrent_changes
from tests.unit.routes.test_concurrent_changes import REQUESTS, change_sites, hold_request

reset_nodes = test_concurrent_changes.reset_nodes

JOIN_TOKEN = "pbj1." + "1" * 64
ADD_JOIN_TOKEN = (
    "POST /v1/admin/join-tokens",
    {"token": JOIN_TOKEN, "max_use_count": 9, "lifetime_seconds": 100},
)
REVOKE_JOIN_TOKEN = (
    "DELETE /v1/admin/join-tokens/{token_id}",
    None,
    {"token_id": get_join_token_id(compute_verifier(JOIN_TOKEN.encode()))},
)
DAY_SECONDS = 86400


def create_call(site_id):
    """Return a call, and the future of its reply."""
    future = asyncio.get_running_loop().create_future()
    caller = SimpleNamespace(send_reply=lambda _, reply: future.set_result(reply))
    return SiteCall(caller, 0, site_id), future


async def join_site(api, secret="2" * 64):
    call, future = create_call("s")
    api.registry.join_site(call, messages.JoinSite(JOIN_TOKEN, JoinRequest(secret)))
    if isinstance(reply := await future, messages.Failure):
        return reply.code.value
    return msgspec.to_builtins(reply.message)


async def test_a_repeated_enrollment_revives_no_site_after_many_changes_and_30_days(reset_nodes):
    api, _ = await reset_nodes()
    await api.send_request(*REQUESTS["enroll"], query="change_id=first")
    await api.send_request(*REQUESTS["revoke"])
    state, start_time = api.follower.state, api.follower.state.open_round.record.closes_at

    def run_days(days):
        for day in days:
            closed_at = start_time + day * DAY_SECONDS
            state.apply(
                commands.CloseRound(round=state.round, closed_at=closed_at, is_scheduled=False)
            )
            for index in range(50):
                assert state.apply(commands.RecordAudit(change_id=f"{day}-{index}")) is None

    run_days(range(31))
    api.follower.current_state = state = decode_state(encode_state(state))
    assert await api.send_request(*REQUESTS["enroll"], query="change_id=first") == {}
    assert not state.has_token("s")
    run_days(range(31, 34))
    assert (state.has_applied_change("first"), state.has_applied_change("4-0")) == (False, True)


async def test_the_identifiers_of_feature_level_5_survive_the_upgrade(reset_nodes):
    state = (await reset_nodes())[0].follower.state
    state.feature_level = commands.FEATURE_LEVEL_0_4_0
    state.apply(commands.RecordAudit(change_id="1"))
    state.raise_versions(commands.NEWEST_VERSIONS)
    assert (state.has_applied_change("1"), state.change_revisions.change_ids) == (True, [])


@pytest.mark.parametrize(
    "name", [*sorted(REQUESTS.keys() - {"close", "remove voter"}), "add join", "revoke join"]
)
async def test_overlapping_attempts_both_succeed_with_one_audit_entry(reset_nodes, name):
    api, other = await reset_nodes()
    request = {**REQUESTS, "add join": ADD_JOIN_TOKEN, "revoke join": REVOKE_JOIN_TOKEN}[name]
    if name == "revoke join":
        await api.send_request(*ADD_JOIN_TOKEN)
    options = {"query": "change_id=1"}
    if name == "admin token":
        options["token"] = test_concurrent_changes.ANA_TOKEN
    entry_count = len(api.follower.state.audit_log)
    finish_request = await hold_request(api, *request, **options)
    answer = await other.send_request(*request, **options)
    assert not isinstance(answer, str)
    late_answer = await finish_request()
    # A deleted site has no latest round, so the second forecast of expiry is the latest possible.
    assert late_answer.keys() == answer.keys() if name == "delete" else late_answer == answer
    assert len(api.follower.state.audit_log) == entry_count + 1


@pytest.mark.parametrize("site_count", [1, 5000])
async def test_a_repeated_enrollment_does_not_set_its_tags_again(reset_nodes, site_count):
    api, _ = await reset_nodes()
    site_ids = [f"{index:064}" for index in range(site_count)]
    cohorts = {site_id: {"room_type": "r" * 21, "hardware": "h" * 21} for site_id in site_ids}
    request = "POST /v1/admin/sites", {"site_ids": site_ids, "cohorts": cohorts}
    site_tokens = await api.send_request(*request, query="change_id=1")
    groups = [{"site_ids": site_ids[:1], "change": {"room_type": "bus"}}]
    assert await api.send_request("PATCH /v1/admin/site-settings", {"groups": groups}) == 204
    assert await api.send_request(*request, query="change_id=1") == site_tokens
    assert api.follower.state.get_cohort(site_ids[0]).room_type == "bus"


async def test_a_join_token_can_be_revoked_again_unless_it_has_never_existed(reset_nodes):
    api, _ = await reset_nodes()
    assert await api.send_request(*REVOKE_JOIN_TOKEN) == "change_refused"
    await api.send_request(*ADD_JOIN_TOKEN)
    revision = api.follower.state.revision
    assert [await api.send_request(*REVOKE_JOIN_TOKEN) for _ in range(2)] == [204, 204]
    assert (api.follower.state.revision, api.follower.state.join_tokens) == (revision + 1, {})
    for token_id in ("0" * 12, "zz", REVOKE_JOIN_TOKEN[2]["token_id"][:10]):
        request = *REVOKE_JOIN_TOKEN[:2], {"token_id": token_id}
        assert await api.send_request(*request) == "change_refused"


async def test_a_repeated_confirmation_does_not_finish_a_later_rotation(reset_nodes):
    api, _ = await reset_nodes()
    for expected in (False, True):
        await api.send_request(*REQUESTS["enroll"], token=test_concurrent_changes.ANA_TOKEN)
        await api.send_request(*REQUESTS["rotate"], query="rotated_for=ana")
        await api.send_request("DELETE /v1/admin/site-rotations", None, query="change_id=1")
        assert api.follower.state.needs_rotation("s", "ana") == expected


async def test_a_repeated_change_of_settings_returns_the_settings_in_force(reset_nodes):
    api, _ = await reset_nodes()
    route, query = "PATCH /v1/admin/settings", "change_id=1"
    await api.send_request(route, {"round_interval_seconds": 5}, query=query)
    expected = await api.send_request(route, {"round_interval_seconds": 7})
    assert await api.send_request(route, {"round_interval_seconds": 5}, query=query) == expected


@pytest.mark.parametrize("actions", [[], ["revoke"], ["rotate"], ["revoke", "enroll"]])
async def test_a_deleted_device_that_lost_its_reply_does_not_join_again(reset_nodes, actions):
    api, _ = await reset_nodes()
    for request in (ADD_JOIN_TOKEN, REQUESTS["delete"]):
        await api.send_request(*request)
    assert (await join_site(api))["generation"] == 2
    for request in (*map(change_sites, actions), REQUESTS["delete"]):
        await api.send_request(*request)
    assert await join_site(api) == "change_refused"
    assert "token" in await join_site(api, secret="3" * 64)


@pytest.mark.parametrize(
    ("time_bounds", "expected"),
    [((99, 99), None), ((101, 101), "change_refused"), ((-3600, 101), "unavailable")],
)
async def test_a_join_token_expires_by_the_cluster_s_time(reset_nodes, time_bounds, expected):
    api, other = await reset_nodes()
    assert (await api.send_request(*ADD_JOIN_TOKEN))["expires_at"] == 100
    await api.send_request(*REQUESTS["delete"])
    other.time_bounds = time_bounds
    answer = await join_site(other)
    assert answer == expected if expected else "token" in answer
