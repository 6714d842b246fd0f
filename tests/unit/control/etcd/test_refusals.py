"""A caller learns why etcd refused its request, but not each symptom of an outage."""

import json
from unittest.mock import AsyncMock

import pytest

from protoblend.control.etcd import client as etcd_client
from protoblend.protocol.errors import UnavailableError


@pytest.mark.parametrize(
    ("code", "message", "is_named"),
    [(8, "etcdserver: too many requests", True), (14, "etcdserver: no leader", False)],
)
async def test_the_error_names_a_refusal(code, message, is_named):
    client = AsyncMock()
    client.send_request.return_value = 500, json.dumps({"code": code, "message": message}).encode()
    with pytest.raises(UnavailableError) as error:
        await etcd_client.EtcdClient(client, lambda: ["member"]).call("kv/range", {}, dict)
    assert (message in error.value.detail) == is_named
