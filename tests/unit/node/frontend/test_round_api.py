"""Requests for the open round and watches, from a connection to the state process and back."""

import json
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec import UNSET

from protoblend.node.frontend import round_api
from protoblend.node.frontend.blend_api import BlendApi
from protoblend.node.frontend.state_client import StateClient
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.site_settings import SiteConfiguration
from protoblend.protocol.tokens import format_site_token, parse_site_token
from protoblend.rounds.owners import NodeProgress, Owners
from tests.support.cluster import wait_until
from tests.support.http_connection import open_connection
from tests.unit.delivery.test_long_poll import Node, run_iterations


def create_nodes(names):
    addresses = (NodeAddress(name=name, host=name, port=1, peer_port=2) for name in names)
    return [NodeProgress(address, True, True, 0) for address in addresses]


URLS = {node.address.name: node.address.url for node in create_nodes("nop")}


class FrontEnd(Node):
    """A front end of node `n`, in a cluster with the nodes `o` and `p`."""

    def __init__(self):
        super().__init__(has_boards=True)
        self.api = BlendApi(StateClient(lambda status: None), 600)
        self.read_count = 0
        self.clock.get_overdue_seconds = lambda: 0
        self.clock.get_current_round = lambda: CurrentRound(self.state.round, 1.0, 2.0)
        self.state.get_site_configuration = lambda site_id: (
            SiteConfiguration(definition_revision=7) if site_id == "configured" else UNSET
        )

    async def synchronize_receipts(self):
        self.read_count += 1
        return await self.synchronize_blends(False)

    def try_authenticate(self, authorization, is_counted):
        return super().try_authenticate(parse_site_token(authorization[7:].encode())[0], is_counted)

    async def set_nodes(self, names, computing_names=""):
        self.owners.set_nodes(create_nodes(names))
        self.relay.send_status()
        await run_iterations()
        urls = frozenset(URLS[name] for name in computing_names)
        self.api.state.status = SimpleNamespace(
            computing_urls=urls, is_draining=False, is_outage_shared=False, is_cut_off=False
        )
        self.api.maintain_polls()
        await run_iterations()

    def send_request(self, site_id, watched_name="", wait_seconds=20, is_authenticated=True):
        def hold_request(request):
            self.api.rounds.watches.hold_request(request, URLS.get(watched_name, ""), wait_seconds)

        connection, transport = open_connection(hold_request)
        connection.is_authenticated, transport.connection = is_authenticated, connection
        token = format_site_token(site_id, 1, b"secret")
        head = b"GET / HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer %b\r\n\r\n"
        connection.data_received(head % token)
        return transport


@pytest.fixture
async def node():
    node = FrontEnd()
    async with node.relay.serve_front_end() as connection:
        await node.api.channel.connect(connection.dup())
        await node.set_nodes("nop", "nop")
        yield node


def list_statuses(*transports):
    return [transport.output and int(transport.output.split()[1]) for transport in transports]


def find_site(owner_name, standby_name):
    owners = Owners()
    owners.set_nodes(create_nodes("nop"))
    expected = f"{URLS[owner_name]}, {URLS[standby_name]}"
    return next(name for name in map(str, range(100)) if owners.format_owners(name) == expected)


async def test_a_batch_shares_one_read_and_each_site_gets_its_own_answer(node):
    node.open_site_ids.add("uploaded")
    node.revoke_site("revoked")
    transports = [node.send_request(name) for name in ("uploaded", "revoked", "configured")]
    await run_iterations()
    assert (list_statuses(*transports), node.read_count) == ([200, 401, 200], 1)
    heads, _, bodies = zip(*(t.output.partition(b"\r\n\r\n") for t in transports[::2]), strict=True)
    assert [b"Highest-Sequence: 1" in head for head in heads] == [True, False]
    assert node.owners.format_owners("uploaded").encode() in heads[0]
    configurations = [json.loads(body).get("configuration") for body in bodies]
    assert configurations == [None, {"definition_revision": 7}]


async def test_a_close_and_a_revocation_during_the_read_count(node):
    node.is_log_readable.clear()
    transports = [node.send_request(site_id) for site_id in "ab"]
    await run_iterations()
    node.close_round("a")
    node.revoke_site("b")
    node.is_log_readable.set()
    await run_iterations()
    assert list_statuses(*transports) == [200, 401]
    assert b'"round":2' in transports[0].output


async def test_a_request_gets_one_503_if_the_read_fails_or_stalls(node, monkeypatch):
    monkeypatch.setattr(round_api, "CALL_TIMEOUT_SECONDS", -1)
    node.is_log_readable.clear()
    stalled = node.send_request("a")
    await run_iterations()
    node.api.maintain_polls()
    node.is_log_readable.set()
    await run_iterations()
    node.failure = "no quorum"
    failed = node.send_request("a")
    await run_iterations()
    assert list_statuses(stalled, failed) == [503, 503]
    assert stalled.output.count(b"HTTP/1.1") == 1


async def test_a_watch_ends_with_its_wait_or_when_its_node_stops_computing(node):
    await node.set_nodes("nop", "op")
    idle, anonymous = node.send_request("a", "n"), node.send_request("a", "o", 20, False)
    finished, expired, waiting, disconnected, revoked = (
        node.send_request(*arguments)
        for arguments in [("a", "o"), ("a", "p", 0.5), ("a", "p"), ("a", "o"), ("b", "o")]
    )
    start_time = time.monotonic()
    disconnected.connection.connection_lost(None)
    node.revoke_site("b")
    await run_iterations()
    assert list_statuses(idle, anonymous, finished) == [200, 200, b""]
    await node.set_nodes("nop", "p")
    assert list_statuses(finished, revoked, disconnected) == [200, 401, b""]
    await wait_until(lambda: expired.output, 20, 0.01)
    assert time.monotonic() - start_time > 0.45
    assert list_statuses(expired, waiting) == [200, b""]


@pytest.mark.parametrize(("names", "expected_count"), [("np", 600), ("nop", 256)])
async def test_only_the_watches_of_a_failed_node_are_released_at_once(node, names, expected_count):
    transports = [node.send_request("a", "o") for _ in range(600)]
    await node.set_nodes(names, "np")
    assert list_statuses(*transports).count(200) == expected_count


@pytest.mark.parametrize("is_watch_early", [True, False])
@pytest.mark.parametrize("end", ["blend", "failure", "new_process", "timeout", "drain"])
async def test_the_new_owner_holds_a_watch_until_it_has_the_blend(node, is_watch_early, end):
    site_ids = find_site("o", "n"), find_site("o", "p"), "absent"
    node.close_round(site_ids[:2])
    await node.set_nodes("nop" if is_watch_early else "np", "nop")
    wait_seconds = 1 if end == "timeout" else 40
    transports = [node.send_request(site_id, "o", wait_seconds) for site_id in site_ids]
    await node.set_nodes("np", "np")
    assert list_statuses(*transports) == [b"", 200, 200]
    assert list(node.requests) == [(1, site_ids[0])]
    if end == "blend":
        node.finish_blends(1, site_ids[:1])
    elif end == "failure":
        node.fail_blends(1, site_ids[:1], UnavailableError("no upload"))
    elif end == "new_process":
        node.boards.clear()
        node.send_status()
    elif end == "drain":
        node.api.state.status.is_draining = True
        node.api.maintain_polls()
    await wait_until(lambda: transports[0].output, 20, 0.01)
    assert list_statuses(transports[0]) == [200]
    assert URLS["o"].encode() not in transports[0].output


async def test_the_watches_of_one_iteration_share_a_request_to_the_compute_process(node):
    await node.set_nodes("n")
    node.close_round(site_ids := [f"site-{index}" for index in range(100)])
    node.call_directly = AsyncMock()
    await run_iterations()
    for site_id in site_ids:
        node.send_request(site_id, "o")
    await run_iterations()
    assert [call.args[0].site_ids for call in node.call_directly.call_args_list] == [site_ids]
