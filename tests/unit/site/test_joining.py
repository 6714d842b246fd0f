"""A device's join through a node that has no route for it."""

import asyncio

import pytest

from protoblend import JoinToken, RequestRefusedError, Site, create_encoder
from protoblend.protocol.errors import ErrorCode
from tests.support.mock_cluster import SITE_ID, TOKEN, answer_with, build_problem_response


async def test_a_join_through_a_node_of_0_3_1_names_the_cause(cluster, tmp_path):
    cluster.set_fault(answer_with(lambda: build_problem_response(ErrorCode.NOT_FOUND)))
    options = {"ca": cluster.ca_path, "encoder": create_encoder(8), "state_directory": tmp_path}
    with (
        Site(SITE_ID, JoinToken(TOKEN), cluster.urls, **options) as site,
        pytest.raises(RequestRefusedError, match=r"needs release 0\.4\.0 on every node"),
    ):
        await asyncio.to_thread(site.send_upload)
