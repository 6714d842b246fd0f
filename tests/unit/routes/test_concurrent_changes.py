"""Real admin routes on two scripted nodes, with one request held between its check and commit."""

import asyncio
import itertools
import json
import random
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from aiohttp import StreamReader
from aiohttp.test_utils import make_mocked_request

from protoblend.control.state import commands, sealing
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol import tokens
from protoblend.protocol.admin import ClusterVersions, Versions
from protoblend.protocol.errors import ProblemError
from protoblend.rounds.clock import RoundClock
from protoblend.routes.admin_access import AccessRoutes
from protoblend.routes.admin_cluster import ClusterRoutes
from protoblend.routes.admin_rounds import RoundRoutes
from protoblend.routes.admin_sites import InventoryRoutes
from protoblend.routes.joins import JoinRoutes
from protoblend.routes.registry_calls import RegistryCalls
from protoblend.routes.router import Router
from protoblend.serving.access.authentication import Authenticator
from protoblend.serving.access.issuer import Issuer
from tests.support.scripted import Clock, Gate, ScriptedCluster

ADMIN_TOKEN, ANA_TOKEN = "a" * 32, "n" * 32
ETCD_LIMIT_BYTES = 3 << 19


def change_sites(action, site_id="s", **fields):
    return "POST /v1/admin/sites", {"site_ids": [site_id], "action": action, **fields}


REQUESTS = {
    **{action: change_sites(action) for action in ("rotate", "revoke", "exclude", "include")},
    "enroll": change_sites("enroll", cohorts={"s": {"room_type": "bus"}}),
    "enroll new": change_sites("enroll", "t"),
    "delete": ("POST /v1/admin/site-deletions", {"site_ids": ["s"]}),
    "pin": ("PATCH /v1/admin/settings", {"algorithm_version": 2}),
    "parameter": ("PATCH /v1/admin/settings", {"parameters": {"reference_count": 1000}}),
    "peer parameter": ("PATCH /v1/admin/settings", {"parameters": {"peer_count": 5}}),
    "strategy": ("PATCH /v1/admin/settings", {"strategy": "fedapa"}),
    "add": ("POST /v1/admin/operators", {"name": "bo", "role": "admin", "token": "b" * 32}),
    "remove": ("DELETE /v1/admin/operators/{name}", None, {"name": "ana"}),
    "admin token": ("PUT /v1/admin/secrets/admin", {"token": "c" * 32}),
    "site key": ("POST /v1/admin/secrets/sites", None),
    "close": ("POST /v1/admin/rounds/{round}/close", None, {"round": "1"}),
    "remove worker": ("DELETE /v1/admin/nodes/{name}", None, {"name": "worker"}),
    "remove voter": ("DELETE /v1/admin/nodes/{name}", None, {"name": "c"}),
}


class AdminApi:
    """The admin routes of one node."""

    def __init__(self, follower, directory):
        self.follower, self.unready_names = follower, ""
        self.time_bounds = 0.0, 0.0
        secrets = SimpleNamespace(
            admin_verifier=tokens.compute_verifier(ADMIN_TOKEN.encode()),
            site_key=None,
            list_secret_paths=list,
        )
        bundle = SimpleNamespace(data_directory=directory, config=SimpleNamespace(cluster_id="c"))
        authenticator = Authenticator(bundle, secrets, follower, lambda: None)
        issuer = Issuer(secrets, follower, authenticator)
        checkpointer = SimpleNamespace(store_checkpoint=lambda: asyncio.sleep(0))
        self.node_versions = {}

        async def get_versions():
            state = follower.state
            current = Versions(state.feature_level, state.settings.algorithm_version)
            return ClusterVersions(
                current=current, is_algorithm_pinned=False, nodes=self.node_versions
            )

        upgrader = SimpleNamespace(get_versions=get_versions)
        heartbeats = SimpleNamespace(
            get_cluster_time=lambda is_upper_bound=False: self.time_bounds[is_upper_bound],
            get_majority_size=lambda: 1,
            list_round_countdowns=lambda _: [None],
        )
        clock = RoundClock(follower, heartbeats)
        routes = Router(authenticator, follower).create_routes(
            ClusterRoutes(follower, self, upgrader, issuer.committer),
            AccessRoutes(None, None, None, follower, issuer, checkpointer),
            InventoryRoutes(follower, issuer, checkpointer, None),
            RoundRoutes(follower, clock, None, None, None, issuer.committer),
            JoinRoutes(follower, issuer, checkpointer, heartbeats),
        )
        self.registry = RegistryCalls(follower, heartbeats)
        self._handlers = {f"{route.method} {route.path}": route.handler for route in routes}

    def read_status(self):
        nodes = [
            SimpleNamespace(name=name, ready=name not in self.unready_names) for name in "abcde"
        ]
        return SimpleNamespace(nodes=nodes)

    async def send_request(self, route, body, match_info=None, *, token=ADMIN_TOKEN, query=""):
        """Return the response's message or error code. `body` may be a `StreamReader`."""
        if not isinstance(payload := body, StreamReader):
            finish_body(payload := create_stream(), body)
        method, path = route.split()
        request = make_mocked_request(
            method,
            f"{path}?{query}",
            {"Authorization": f"Bearer {token}"},
            match_info=match_info or {},
            payload=payload,
            **REQUEST_MOCKS,
        )
        try:
            response = await self._handlers[route](request)
        except ProblemError as error:
            return error.code.value
        return json.loads(response.body) if response.body else response.status


# Creating these for each request would take most of the time.
REQUEST_MOCKS = {name: mock.MagicMock() for name in ("app", "writer", "protocol", "transport")}


class Stream(StreamReader):
    """Has no `__slots__`, so that a `Gate` can replace a method."""


def create_stream():
    return Stream(REQUEST_MOCKS["protocol"], 1 << 21, loop=asyncio.get_running_loop())


def finish_body(stream, body):
    stream.feed_data(json.dumps(body, separators=(",", ":")).encode())
    stream.feed_eof()


@pytest.fixture
async def reset_nodes(tmp_path):
    """Returns two nodes' APIs, on a state with the admin `ana` and the excluded site `s`."""
    async with ScriptedCluster(tmp_path, feature_level=commands.FEATURE_LEVEL) as cluster:
        followers = [cluster.nodes[name].follower for name in "ab"]
        api = AdminApi(followers[0], tmp_path)
        ana = {"name": "ana", "role": "admin", "token": ANA_TOKEN}
        await api.send_request("POST /v1/admin/operators", ana)
        for action in ("enroll", "exclude"):
            await api.send_request(*change_sites(action))
        checkpoint = encode_state(followers[0].state)

        async def reset_nodes():
            for follower in followers:
                await follower.synchronize()
                follower.current_state = decode_state(checkpoint)
            return [AdminApi(follower, tmp_path) for follower in followers]

        reset_nodes.log = cluster.log
        yield reset_nodes


async def hold_request(api, *request, **options):
    """Return a function that lets a request, which has passed its checks, commit and answer."""
    gate = Gate(api.follower, "submit")
    task = asyncio.create_task(api.send_request(*request, **options))
    await gate.wait_until_reached()
    return lambda: gate.open() or task


async def summarize_result(api, answers):
    """Return the answers and the state, without what is random."""
    state = await api.follower.synchronize()

    def summarize_answer(answer):
        if isinstance(answer, dict) and answer.keys() <= set("st"):
            return [tokens.parse_site_token(token.encode()) for token in answer.values()]
        return answer["round"] if isinstance(answer, dict) and "round" in answer else answer

    return (
        list(map(summarize_answer, answers)),
        {
            site_id: (site.token_generation, site.revoked, site.key_index)
            for site_id, site in state.sites.items()
        },
        [(state.get_cohort(site_id), state.is_token_known_to(site_id, "ana")) for site_id in "st"],
        {name: (item.verifier, item.known_to) for name, item in state.operators.items()},
        (state.excluded_sites, state.settings, state.open_round.record, state.membership),
        [(entry.operator, entry.action) for entry in state.audit_log],
    )


@pytest.mark.parametrize("first", REQUESTS)
async def test_two_concurrent_requests_equal_one_of_their_serial_orders(reset_nodes, first):
    for second in REQUESTS:
        requests = [(REQUESTS[first], ANA_TOKEN), (REQUESTS[second], ADMIN_TOKEN)]
        serial_results = []
        for order in itertools.permutations(range(2)):
            apis, answers = await reset_nodes(), [None, None]
            for index in order:
                request, token = requests[index]
                answers[index] = await apis[index].send_request(*request, token=token)
            serial_results.append(await summarize_result(apis[0], answers))
        apis = await reset_nodes()
        finish_first = await hold_request(apis[0], *REQUESTS[first], token=ANA_TOKEN)
        second_answer = await apis[1].send_request(*REQUESTS[second])
        result = await summarize_result(apis[0], [await finish_first(), second_answer])
        assert result in serial_results, second


@pytest.mark.parametrize(
    ("change", "undo"), [("revoke", "enroll"), ("exclude", "include"), ("strategy", "pin")]
)
async def test_a_request_that_a_pause_delayed_undoes_no_later_change(reset_nodes, change, undo):
    paused, other = await reset_nodes()
    with (
        mock.patch("protoblend.serving.access.changes.time", clock := Clock()),
        mock.patch("protoblend.routes.router.time", clock),
    ):
        finish_request = await hold_request(paused, *REQUESTS[change])
        for name in (change, undo):
            await other.send_request(*REQUESTS[name])
        expected = await summarize_result(other, ["unavailable"])
        clock.seconds += 60
        assert await summarize_result(other, [await finish_request()]) == expected


async def test_a_revision_refuses_a_request_only_after_a_change_to_its_subject(reset_nodes):
    api, other = await reset_nodes()
    query = "revision={revision}".format(**await api.send_request("GET /v1/admin/revision", None))
    await other.send_request(*REQUESTS["rotate"])
    assert await api.send_request(*REQUESTS["revoke"], query=query) == "revision_conflict"
    assert api.follower.state.has_token("s")
    assert "t" in await api.send_request(*REQUESTS["enroll new"], query=query)
    assert (await api.send_request(*REQUESTS["pin"], query=query))["algorithm_version"] == 2


async def test_a_body_that_arrives_after_the_operator_s_removal_is_refused(reset_nodes):
    api, other = await reset_nodes()
    gate = Gate(stream := create_stream(), "readexactly")
    task = asyncio.create_task(api.send_request(REQUESTS["pin"][0], stream, token=ANA_TOKEN))
    await gate.wait_until_reached()
    await other.send_request(*REQUESTS["remove"])
    # Even the answer to an invalid body needs a valid token.
    finish_body(stream, [])
    gate.open()
    assert await task == "unauthorized"


async def test_a_parameter_that_the_pinned_version_lacks_blocks_no_change(reset_nodes):
    api, _ = await reset_nodes()
    changes = {"algorithm_version": 2, "parameters": {"reference_count": 9, "peer_count": 5}}
    await api.follower.submit_or_raise(commands.ChangeSettings(changes=changes))
    settings = await api.send_request("PATCH /v1/admin/settings", {"round_interval_seconds": 5})
    assert settings["parameters"] == api.follower.state.settings.parameters == {"peer_count": 5}
    assert await api.send_request(*REQUESTS["parameter"]) == "invalid_parameter"


async def test_the_version_in_use_can_be_pinned_while_a_node_is_down(reset_nodes):
    api, other = await reset_nodes()
    api.node_versions["c"] = None
    version = api.follower.state.open_round.record.algorithm_version
    request = "PATCH /v1/admin/settings", {"algorithm_version": version}
    await api.send_request(*REQUESTS["pin"])
    assert (await api.send_request(*request))["algorithm_version"] == version
    # Once a round has opened with the lower version, the node's support is unknown.
    await other.send_request(*REQUESTS["pin"])
    await other.send_request(*REQUESTS["close"])
    assert await api.send_request(*request) == "invalid_parameter"


async def test_an_aggregator_stays_while_the_majority_needs_it(reset_nodes):
    api, _ = await reset_nodes()
    api.unready_names = "b"
    assert await api.send_request(*REQUESTS["remove voter"]) == "change_refused"
    assert await api.send_request(REQUESTS["remove voter"][0], None, {"name": "b"}) == 202


async def test_the_largest_enrollment_fits_into_etcd_s_requests(reset_nodes):
    api, _ = await reset_nodes()
    generator = random.Random(0)
    site_ids = [generator.randbytes(32).hex() for _ in range(5000)]
    cohorts = {site_id: {"room_type": "r" * 21, "hardware": "h" * 21} for site_id in site_ids}
    body = {"site_ids": site_ids, "cohorts": cohorts}
    assert list(await api.send_request("POST /v1/admin/sites", body, token=ANA_TOKEN)) == site_ids
    assert max(map(len, reset_nodes.log.entries)) < ETCD_LIMIT_BYTES - 1000
    state = api.follower.state
    assert {state.get_cohort(site_id).hardware for site_id in site_ids} == {"h" * 21}
    assert all(state.is_token_known_to(site_id, "ana") for site_id in site_ids)


async def test_a_second_removal_waits_unless_the_first_cannot_finish(reset_nodes):
    api, _ = await reset_nodes()
    state, route = api.follower.state, REQUESTS["remove voter"][0]
    voters = dict.fromkeys("de", state.membership.voters["c"]) | state.membership.voters
    state.membership = msgspec.structs.replace(state.membership, voters=voters)
    assert await api.send_request(route, None, {"name": "d"}) == 202
    assert await api.send_request(route, None, {"name": "e"}) == "change_refused"
    api.unready_names = "ce"
    assert await api.send_request(route, None, {"name": "e"}) == 202


async def test_many_admins_and_site_keys_fit_into_etcd_s_requests(reset_nodes):
    api, _ = await reset_nodes()
    site_tokens = await api.send_request(*REQUESTS["enroll"])
    state = api.follower.state
    keys = sealing.unseal_site_keys(state.operators["admin"], ADMIN_TOKEN.encode())
    keys += [bytes([index]) * 32 for index in range(200)]
    state.operators["admin"] = sealing.seal_site_keys(state.operators["admin"], keys)
    state.operators |= {f"op{index}": state.operators["ana"] for index in range(300)}
    state.site_key_count = len(keys)
    assert await api.send_request(REQUESTS["remove"][0], None, {"name": "op0"}) == 204
    assert await api.send_request(*REQUESTS["admin token"]) == 204
    assert max(map(len, reset_nodes.log.entries)) < ETCD_LIMIT_BYTES // 4
    for token in (ANA_TOKEN, "c" * 32):
        assert await api.send_request(*REQUESTS["enroll"], token=token) == site_tokens
    # A restore from the `registry.snapshot` of a command of 0.3.0 lacks this field.
    operators = api.follower.state.operators
    assert operators["admin"].encrypted_site_keys
    operators["admin"] = msgspec.structs.replace(operators["admin"], encrypted_site_keys=b"")
    assert await api.send_request(*REQUESTS["enroll"], token="c" * 32) == site_tokens


@pytest.mark.parametrize(
    ("change", "undo"),
    [("enroll", "revoke"), ("rotate", "delete"), ("revoke", "enroll"), ("include", "exclude")],
)
async def test_a_resent_change_takes_effect_once(reset_nodes, change, undo):
    api, other = await reset_nodes()
    answer = await api.send_request(*REQUESTS[change], query="change_id=1")
    assert await other.send_request(*REQUESTS[change], query="change_id=1") == answer
    await other.send_request(*REQUESTS[undo])
    expected = await summarize_result(other, [{}])
    answer = await other.send_request(*REQUESTS[change], query="change_id=1")
    assert await summarize_result(other, [answer]) == expected


@pytest.mark.parametrize("withdrawal", ["revoke", "delete"])
async def test_a_rotation_for_an_operator_skips_a_withdrawn_site(reset_nodes, withdrawal):
    api, _ = await reset_nodes()
    await api.send_request(*REQUESTS["enroll"], token=ANA_TOKEN)
    await api.send_request(*REQUESTS[withdrawal])
    assert await api.send_request(*REQUESTS["rotate"], query="rotated_for=ana") == {}
    assert not api.follower.state.has_token("s")
