"""Commands that change sites in several batches, refused or interrupted at each step."""

import asyncio
import contextlib
import itertools
import json
from unittest import mock

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.settings import update_settings
from protoblend.admin.client.transport import AdminTransport
from protoblend.cli import operators, sites
from protoblend.cli.options import call_cluster
from protoblend.protocol.errors import ProblemError
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.scripted import Gate

SITE_IDS = [f"bus-{index}" for index in range(5)]
UPLOAD = create_upload_body()


class InterruptError(Exception):
    pass


@pytest.fixture
def api(embedded_cluster, monkeypatch):
    monkeypatch.setattr("protoblend.admin.client.api.MAX_SITES_PER_ADMIN_REQUEST", 2)
    client = ApiClient(embedded_cluster.cluster)
    client.change_sites(SITE_IDS)
    return client


def get_statuses(api, tokens):
    path = "/v1/rounds/current"
    return [api.send_request("GET", path, token=tokens[site_id]).status for site_id in SITE_IDS]


@contextlib.contextmanager
def interrupt_after(request_count):
    """Raise `InterruptError` once the node has answered that many requests."""
    send_request, numbers = AdminTransport.request_once, itertools.count(1)

    async def send_and_count(*arguments):
        body = await send_request(*arguments)
        if next(numbers) == request_count:
            raise InterruptError
        return body

    with mock.patch.object(AdminTransport, "request_once", send_and_count):
        yield


@pytest.mark.parametrize("action", ["rotate", "revoke", "exclude", "delete"])
def test_an_unknown_site_in_the_last_batch_changes_nothing(api, action):
    def change_sites(client):
        site_ids = [*SITE_IDS, "bus-typo"]
        if action == "delete":
            return client.delete_sites(site_ids)
        return client.change_sites(site_ids, action)

    expected = api.call_admin("GET", "/v1/admin/audit")
    with pytest.raises(ProblemError, match=r"^site 'bus-typo' is not enrolled$"):
        call_cluster(api.cluster.directory, change_sites)
    assert api.call_admin("GET", "/v1/admin/audit") == expected


def test_a_repeated_deletion_deletes_every_site_and_forecasts_their_expiry(api, capsys):
    for request_count in itertools.count(1):
        api.change_sites(SITE_IDS)
        assert api.put_upload(SITE_IDS[0], api.get_open_round(), 1, UPLOAD).status in (200, 201)
        api.close_round()
        with contextlib.suppress(InterruptError), interrupt_after(request_count):
            sites.delete_sites(api.cluster.directory, SITE_IDS, as_json=True)
            break
        sites.delete_sites(api.cluster.directory, SITE_IDS, as_json=True)
        assert json.loads(capsys.readouterr().out)["uploads_expire_at"] is not None
        assert get_statuses(api, api.tokens) == [401] * len(SITE_IDS)
    assert request_count > 3


def test_a_repeated_rotation_prints_a_valid_token_for_every_site(api, capsys):
    directory, operator = api.cluster.directory, {"name": "ana", "role": "admin"}
    token = api.call_admin("POST", "/v1/admin/operators", operator)["token"]
    for request_count in itertools.count(1):
        body = {"site_ids": SITE_IDS}
        old_tokens = api.send_request("POST", "/v1/admin/sites", body, token=token).message
        with contextlib.suppress(InterruptError), interrupt_after(request_count):
            sites.rotate_tokens(directory, shown_to="ana", as_json=True)
            break
        if not (output := capsys.readouterr().out):
            sites.rotate_tokens(directory, shown_to="ana", as_json=True)
            output = capsys.readouterr().out
        assert get_statuses(api, json.loads(output)) == [200] * len(SITE_IDS)
        assert get_statuses(api, old_tokens) == [401] * len(SITE_IDS)
    assert request_count > 3
    assert api.call_admin("GET", "/v1/admin/sites?shown_to=ana") == []


async def test_concurrent_commands_each_set_their_parameter(api):
    async with AdminClient(api.cluster, uses_revisions=True) as client:
        gate = Gate(client, "get_settings", is_after=True)
        async with gate.hold(update_settings(client, {}, ["peer_count=5"])):
            await update_settings(client, {}, ["masking=17"])
        assert (await client.get_settings()).parameters == {"peer_count": 5, "masking": 17}


async def test_a_request_that_a_node_reads_late_undoes_no_later_change(api):
    async with AdminClient(api.cluster, uses_revisions=True) as client:
        send_request = client._transport.request
        with mock.patch.object(client._transport, "request", wraps=send_request) as recorder:
            await client.change_sites(SITE_IDS[:1], "revoke")
        (revocation,) = [call for call in recorder.call_args_list if call.args[0] == "POST"]
        await asyncio.to_thread(api.change_sites, SITE_IDS)
        with pytest.raises(ProblemError, match="have changed since"):
            await send_request(*revocation.args)
    assert get_statuses(api, api.tokens) == [200] * len(SITE_IDS)


def test_a_repeated_removal_of_an_admin_names_its_tokens(api, capsys):
    for request_count in itertools.count(1):
        operator = {"name": (name := f"leaver-{request_count}"), "role": "admin"}
        token = api.call_admin("POST", "/v1/admin/operators", operator)["token"]
        api.send_request("POST", "/v1/admin/sites", {"site_ids": SITE_IDS}, token=token)
        with contextlib.suppress(InterruptError), interrupt_after(request_count):
            operators.remove_operator(name, api.cluster.directory, as_json=True)
            break
        operators.remove_operator(name, api.cluster.directory, as_json=True)
        assert json.loads(capsys.readouterr().out)["site_ids"] == SITE_IDS
    with pytest.raises(ProblemError, match="there is no operator"):
        operators.remove_operator("typo", api.cluster.directory)
