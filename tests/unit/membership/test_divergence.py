"""The proof that a member has committed a lost entry, against logs that the test writes."""

from types import SimpleNamespace

import pytest

from protoblend.membership.divergence import has_diverged, read_committed_position
from protoblend.protocol.errors import UnavailableError
from tests.unit.membership.etcd.test_witness import Member


def write_log(directory, terms, commit_index):
    directory.mkdir()
    member = Member(directory)
    for index, term in enumerate(terms, 1):
        member.append_entry(term, index)
    member.append_record(3, {1: 9, 3: commit_index})
    return member


async def compare_logs(directory):
    async def call_node(name, method, max_index, response_type, timeout_seconds):
        if name == "unreachable":
            raise UnavailableError("timeout")
        return await read_committed_position(directory / name, max_index)

    names = ["unreachable", "empty", "own", "other"]
    return await has_diverged(directory / "own", SimpleNamespace(call=call_node), names.copy)


@pytest.mark.parametrize(
    ("own_log", "other_log", "expected"),
    [
        pytest.param(([1, 1], 2), ([1, 2, 2], 3), True, id="replaced commit"),
        pytest.param(([1, 1, 1], 3), ([1, 2], 2), True, id="replaced by a shorter log"),
        pytest.param(([1, 1], 2), ([1, 1, 2], 3), False, id="lagging member"),
        pytest.param(([1, 1], 1), ([1, 2, 2], 3), False, id="own uncommitted entry"),
        pytest.param(([1, 1], 2), ([1, 2], 1), False, id="other uncommitted entry"),
        pytest.param(([1, 2], 2), ([1, 1], 2), False, id="other member diverged"),
        pytest.param(([], 5), ([1, 2], 2), False, id="no own entry"),
    ],
)
async def test_only_conflicting_commits_prove_divergence(tmp_path, own_log, other_log, expected):
    write_log(tmp_path / "own", *own_log)
    write_log(tmp_path / "other", *other_log)
    assert await compare_logs(tmp_path) == expected


async def test_a_damaged_entry_proves_no_divergence(tmp_path):
    write_log(tmp_path / "own", [1], 1)
    write_log(tmp_path / "other", [1], 1).replace_bytes(b"\x10\x01\x18\x01", b"\x10\x03\x18\x01")
    assert not await compare_logs(tmp_path)
