import contextlib
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request
from cryptography.exceptions import InvalidTag

from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.config.node import load_node_bundle
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state import sealing
from protoblend.control.state.sites import SiteRecord
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.limits import SITE_REQUEST_BURST, SITE_REQUESTS_PER_SECOND
from protoblend.protocol.tokens import compute_verifier, create_site_token
from protoblend.routes.admin_backups import BackupRoutes
from protoblend.routes.router import Router
from protoblend.serving.access import authentication
from protoblend.serving.access.authentication import Authenticator, SiteCredential
from protoblend.serving.access.bundle_secrets import BundleSecrets
from protoblend.serving.http.operations import collect_operations
from tests.unit.control.state.test_machine import create_state

KEY = b"k" * 32


@pytest.fixture
def cluster(tmp_path):
    return create_cluster(tmp_path, ["host"])


@pytest.fixture
def bundle(cluster):
    loaded = load_node_bundle(cluster.get_bundle_directory("node1"))
    loaded.data_directory.mkdir()
    return loaded


def create_authenticator(bundle, state):
    follower = SimpleNamespace(state=state, current_state=state)
    return Authenticator(bundle, BundleSecrets(bundle), follower, lambda: None)


def create_header(generation, key=KEY):
    return f"Bearer {create_site_token(key, 'bus-1', generation).decode()}"


def test_only_the_current_token_uses_up_the_requests_of_its_site(bundle, monkeypatch):
    monkeypatch.setattr(authentication.time, "monotonic", lambda: 0.0)
    state = create_state()
    state.sites["bus-1"] = SiteRecord(
        2, False, compute_verifier(create_site_token(KEY, "bus-1", 2))
    )
    authenticator = create_authenticator(bundle, state)
    request_count = int(2 * SITE_REQUEST_BURST)
    for header in [create_header(1), create_header(2, b"other key")] * request_count:
        with pytest.raises(ProblemError, match="invalid, revoked or replaced"):
            authenticator.try_authenticate(header)
    assert authenticator.try_authenticate(create_header(3)) is None
    assert authenticator.try_authenticate(create_header(2)) == SiteCredential("bus-1", 2)
    with pytest.raises(ProblemError, match="site bus-1 exceeds"):
        list(map(authenticator.try_authenticate, [create_header(2)] * request_count))


async def test_a_restarted_node_knows_the_operators_before_it_reads_the_log(cluster, bundle):
    old_header = f"Bearer {cluster.admin_token}"
    assert create_authenticator(bundle, None).try_authenticate(old_header).name == "admin"
    state = create_state()
    state.operators = {"admin": sealing.create_operator(b"new", "admin", 0.0)}
    state.operators_revision = 1
    await create_authenticator(bundle, state).save_operators()
    for replayed_state in (None, create_state()):
        authenticator = create_authenticator(bundle, replayed_state)
        assert authenticator.try_authenticate("Bearer new").name == "admin"
        assert authenticator.try_authenticate(old_header) is None


def test_only_an_admins_own_token_unseals_the_site_keys():
    admin, viewer = (
        sealing.seal_site_keys(sealing.create_operator(role.encode(), role, 0.0), [KEY])
        for role in ("admin", "viewer")
    )
    assert sealing.unseal_site_keys(admin, b"admin") == [KEY]
    assert viewer.sealed_site_keys == b""
    for token in (b"viewer", admin.verifier):
        with pytest.raises(InvalidTag):
            sealing.unseal_site_keys(admin, token)


def test_secrets_outside_the_bundle_are_not_deleted(cluster, bundle):
    (bundle.directory / "admin.verifier").unlink()
    (bundle.directory / "token.secret").write_bytes(KEY)
    path = bundle.directory / "node.toml"
    path.write_text(path.read_text().replace('"admin.token"', '"../admin.token"'))
    BundleSecrets(load_node_bundle(bundle.directory)).delete_secrets()
    assert (cluster.directory / "admin.token").exists()
    assert not (bundle.directory / "token.secret").exists()
    expected = compute_verifier(cluster.admin_token.encode())
    assert BundleSecrets(load_node_bundle(bundle.directory)).admin_verifier == expected


def test_the_rate_limit_holds_across_periods(monkeypatch):
    limiter, admitted_count = authentication.RateLimiter(), 0
    for millisecond in range(20_000):
        monkeypatch.setattr(authentication.time, "monotonic", lambda now=millisecond / 1000: now)
        with contextlib.suppress(ProblemError):
            limiter.admit_request("bus-1")
            admitted_count += 1
    expected = SITE_REQUEST_BURST + 20 * SITE_REQUESTS_PER_SECOND
    assert admitted_count == pytest.approx(expected, abs=2)


def create_state_with_admin(token, revision):
    state = create_state()
    state.operators = {"admin": sealing.create_operator(token, "admin", 0.0)}
    state.operators_revision = revision
    return state


@pytest.mark.parametrize("revision", [0, 1, 9])
async def test_the_state_overrides_the_saved_operators_once_the_log_is_read(bundle, revision):
    await create_authenticator(bundle, create_state_with_admin(b"saved", 9)).save_operators()
    authenticator = create_authenticator(bundle, create_state_with_admin(b"new", revision))
    authenticator._follower.synchronize = AsyncMock()
    with pytest.raises(ProblemError, match="invalid, revoked or replaced"):
        await authenticator.authenticate("Bearer saved")
    assert bool(authenticator.try_authenticate("Bearer new")) == bool(revision)


@pytest.mark.parametrize("route", ["GET /v1/admin/snapshot", "POST /v1/admin/records"])
@pytest.mark.parametrize("failure", [None, "no quorum"])
async def test_a_node_that_cannot_read_a_removal_serves_no_backup(bundle, route, failure):
    """`failure` stays None while a read of the log hangs, and only its waiters time out."""
    state = create_state_with_admin(b"removed", 1)
    await create_authenticator(bundle, state).save_operators()
    follower = LogFollower(None, None, int, None)
    follower.current_state, follower.failure = state, failure
    follower.synchronize = AsyncMock(side_effect=UnavailableError("timeout"))
    authenticator = Authenticator(bundle, BundleSecrets(bundle), follower, lambda: None)
    operation = next(o for o in collect_operations(BackupRoutes).values() if o.route == route)
    handler = Router(authenticator, follower)._create_route(operation, AsyncMock()).handler
    with pytest.raises(UnavailableError):
        await handler(make_mocked_request(*route.split(), {"Authorization": "Bearer removed"}))


async def test_damaged_saved_operators_are_not_used(bundle):
    await create_authenticator(bundle, create_state_with_admin(b"saved", 9)).save_operators()
    path = bundle.data_directory / "operators.msgpack"
    content = path.read_bytes()
    for offset, byte in enumerate(content):
        path.write_bytes(content[:offset] + bytes([byte ^ 1]) + content[offset + 1 :])
        authenticator = create_authenticator(bundle, create_state_with_admin(b"new", 10))
        assert authenticator._saved_operators in (None, decode_operators(content))


def decode_operators(content):
    return msgspec.msgpack.decode(content, type=authentication._KnownOperators)


async def test_the_saved_operators_of_another_cluster_are_not_used(bundle, tmp_path):
    await create_authenticator(bundle, create_state_with_admin(b"saved", 9)).save_operators()
    other_cluster = create_cluster(tmp_path / "other", ["host"])
    other_bundle = load_node_bundle(other_cluster.get_bundle_directory("node1"))
    shutil.copytree(bundle.data_directory, other_bundle.data_directory, dirs_exist_ok=True)
    assert create_authenticator(other_bundle, None).try_authenticate("Bearer saved") is None
