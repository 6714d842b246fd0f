"""What a comparison of etcd members reads, and what it concludes."""

from types import SimpleNamespace

import msgspec
import pytest

from protoblend.control.etcd.comparison import MemberComparator, Verdict
from protoblend.control.etcd.log import _append_checksum
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError

KEY = b"protoblend/1/cluster/entries/a/0"
VALUE = _append_checksum(KEY, bytes(1 << 20))
DAMAGED_VALUE = b"\1" + VALUE[1:]
NODES = [
    NodeAddress(name=name, host=name, port=1, peer_port=2, etcd_client_port=3, etcd_peer_port=4)
    for name in "abcde"
]


async def compare_members(call_member, own_index=0, node_count=3):
    def select_members(get_urls):
        return SimpleNamespace(call=lambda *arguments: call_member(*get_urls(), *arguments))

    client = SimpleNamespace(select_members=select_members, call_member=call_member)
    comparator = MemberComparator(client, NODES[own_index], lambda: NODES[:node_count])
    return await comparator.compare_members()


@pytest.mark.parametrize(
    ("own_value", "other_value", "expected"),
    [
        (VALUE, VALUE, Verdict.EQUAL),
        (VALUE, DAMAGED_VALUE, Verdict.EQUAL),
        (DAMAGED_VALUE, VALUE, Verdict.DIFFERENT),
        (DAMAGED_VALUE, DAMAGED_VALUE, Verdict.EQUAL),
    ],
    ids=["intact", "others-damaged", "own-damaged", "all-damaged"],
)
async def test_a_value_crosses_the_network_only_if_its_own_copy_is_damaged(
    own_value, other_value, expected
):
    transferred_values = []

    async def call_member(url, path, request, response_type, timeout_seconds=None):
        is_own, item = url == "https://a:3", {"key": KEY, "mod_revision": 7, "version": 1}
        is_selected = "range_end" in request or request["key"] == KEY
        if is_selected and not request.get("keys_only"):
            item["value"] = own_value if is_own else other_value
            transferred_values.extend([] if is_own else [item["value"]])
        response = {"header": {"revision": 7}, "kvs": [item] * is_selected}
        return msgspec.convert(response, response_type)

    assert await compare_members(call_member) is expected
    assert bool(transferred_values) == (own_value == DAMAGED_VALUE)


@pytest.mark.parametrize(
    ("other_revision", "other_value", "expected"),
    [(9, b"own", Verdict.UNKNOWN), (9, b"new", Verdict.DIFFERENT), (6, b"own", Verdict.DIFFERENT)],
)
async def test_a_member_without_a_leader_differs_only_if_its_last_commit_was_undone(
    other_revision, other_value, expected
):
    async def call_member(url, path, request, response_type):
        if url == "https://a:3" and not request.get("serializable"):
            raise UnavailableError("timeout")
        revision, value = (7, b"own") if url == "https://a:3" else (other_revision, other_value)
        item = {"key": KEY, "mod_revision": 7, "value": value}
        return msgspec.convert({"header": {"revision": revision}, "kvs": [item]}, response_type)

    assert await compare_members(call_member) is expected


@pytest.mark.parametrize(
    ("revisions", "expected_initials"),
    [("778", "EED"), ("877", "DEE"), ("789", "SSD"), ("78899", "DSSSS"), ("78999", "DDEEE")],
)
async def test_only_one_member_is_replaced_while_no_majority_is_equal(revisions, expected_initials):
    revision_by_url = {
        f"https://{node.name}:3": int(r) for node, r in zip(NODES, revisions, strict=False)
    }

    async def call_member(url, path, request, response_type, timeout_seconds=None):
        return msgspec.convert({"header": {"revision": revision_by_url[url]}}, response_type)

    count = len(revisions)
    verdicts = [await compare_members(call_member, index, count) for index in range(count)]
    assert "".join(verdict.name[0] for verdict in verdicts) == expected_initials
