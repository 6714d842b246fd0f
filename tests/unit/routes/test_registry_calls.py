"""A fleet's joins and definitions share reads of the log, and stay fresh and authenticated."""

import asyncio
from unittest import mock

import pytest

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.joins import JoinRequest
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.routes import registry_calls
from protoblend.serving.access.authentication import SiteCredential
from protoblend.serving.ipc import messages
from tests.support.scripted import Gate
from tests.unit.routes import test_concurrent_changes
from tests.unit.routes.test_concurrent_changes import REQUESTS
from tests.unit.routes.test_repeated_changes import ADD_JOIN_TOKEN, JOIN_TOKEN, create_call

reset_nodes = test_concurrent_changes.reset_nodes


def propose_definition(api, value):
    call, future = create_call("s")
    call.credential = SiteCredential("s", 1)
    api.registry.define_space(call, SpaceDefinition("a", "columns", value))
    return future


def spy_on(follower, name):
    return mock.patch.object(follower, name, wraps=getattr(follower, name))


async def test_simultaneous_proposals_share_one_read_and_get_one_definition(reset_nodes):
    api, _ = await reset_nodes()
    with spy_on(api.follower, "synchronize") as read, spy_on(api.follower, "submit") as submit:
        replies = await asyncio.gather(*(propose_definition(api, f"v{i}") for i in range(1000)))
    assert {reply.message.value for reply in replies} in ({"v0"}, {"v1"})
    assert read.call_count == 1
    assert submit.call_count <= registry_calls._MAX_CONCURRENT_DEFINITION_COUNT


async def test_a_lookup_gets_the_definition_that_another_node_has_just_committed(reset_nodes):
    api, other = await reset_nodes()
    await propose_definition(other, "first")
    assert (await propose_definition(api, "")).message.value == "first"


@pytest.mark.parametrize("value", ["", "first"])
async def test_a_site_that_is_revoked_before_the_read_gets_no_definition(reset_nodes, value):
    api, other = await reset_nodes()
    gate = Gate(api.follower, "synchronize")
    future = propose_definition(api, value)
    await gate.wait_until_reached()
    await other.send_request(*REQUESTS["revoke"])
    gate.open()
    assert (await future).code is ErrorCode.UNAUTHORIZED
    assert not api.follower.state.space_definitions.entries


async def test_joins_take_few_commits_at_once_and_an_ended_one_takes_none(reset_nodes):
    api, _ = await reset_nodes()
    await api.send_request(ADD_JOIN_TOKEN[0], ADD_JOIN_TOKEN[1] | {"max_use_count": 100})
    calls, futures = zip(*(create_call(f"d{index}") for index in range(100)), strict=True)
    submit, active_commands, counts = api.follower.submit, set(), []

    async def count_commits(command):
        calls[-1].end()
        active_commands.add(command.request_id)
        counts.append(len(active_commands))
        await asyncio.sleep(0)
        outcome = await submit(command)
        active_commands.remove(command.request_id)
        return outcome

    with mock.patch.object(api.follower, "submit", count_commits):
        for call in calls:
            api.registry.join_site(call, messages.JoinSite(JOIN_TOKEN, JoinRequest("2" * 64)))
        replies = await asyncio.gather(*futures[:-1])
    assert {reply.message.generation for reply in replies} == {1}
    assert (len(counts), max(counts)) == (99, registry_calls._MAX_CONCURRENT_JOIN_COUNT)
