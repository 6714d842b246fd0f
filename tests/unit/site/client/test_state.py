import contextlib
import sqlite3
import subprocess
import sys

import pytest

from protoblend import Blend, StateError
from protoblend.site.client.state import Outbox, SiteState
from protoblend.site.client.state_file import StateFile

OPEN_PROGRAM = """
import sys, protoblend
options = {"ca": sys.argv[2], "state_path": sys.argv[3]}
protoblend.SiteClient("bus-17", "token", sys.argv[1], **options).close()
"""


def load_state(site_id, path):
    return SiteState(StateFile(site_id, path), {})


def create_blend(round_number):
    return Blend("bus-17", round_number, "space", "0", (1,), b"\0\0\x80?", (3.0,))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "new-directory" / "client.sqlite"


async def test_state_is_private_and_survives_a_restart(path, uploads):
    state = load_state("bus-17", path)
    await state.save_outbox(Outbox(7, 2, uploads[0]))
    await state.save_blend(create_blend(6))
    restarted = load_state("bus-17", path)
    assert (restarted.outbox, restarted.blend) == (Outbox(7, 2, uploads[0]), create_blend(6))
    assert path.stat().st_mode & 0o777 == 0o600


async def test_blend_version_never_decreases_with_two_writers(path):
    first, second = load_state("bus-17", path), load_state("bus-17", path)
    await first.save_blend(create_blend(6))
    await second.save_blend(create_blend(5))
    assert await first.save_blend(create_blend(4)) == create_blend(6)
    assert load_state("bus-17", path).blend_version == 6


def test_file_of_another_site_is_refused(path):
    load_state("bus-17", path)
    with pytest.raises(StateError, match="belongs to site 'bus-17', not 'bus-18'"):
        load_state("bus-18", path)


def test_unknown_format_version_is_refused(path):
    load_state("bus-17", path)
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 2")
    with pytest.raises(StateError, match="format version 2; expected 1"):
        load_state("bus-17", path)


def test_corrupt_file_is_refused_and_kept(tmp_path):
    path = tmp_path / "notes.txt"
    path.write_text("not a database" * 100)
    with pytest.raises(StateError, match=r"notes\.txt: file is not a database"):
        load_state("bus-17", path)
    assert path.read_text() == "not a database" * 100


def test_file_whose_schema_is_not_utf_8_is_refused(path):
    load_state("bus-17", path)
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE", b"CREATE \xffABLE"))
    with pytest.raises(StateError, match="cannot use state file"):
        load_state("bus-17", path)


async def test_nothing_is_sent_if_the_outbox_cannot_be_written(cluster, client, uploads, tmp_path):
    (tmp_path / "client.sqlite").unlink()
    (tmp_path / "client.sqlite").mkdir()
    with pytest.raises(StateError, match="cannot use state file"):
        await client.send_upload(uploads[0])
    assert cluster.count_requests("PUT") == 0


async def test_file_is_refused_to_another_process_until_every_client_is_closed(
    cluster, create_client, tmp_path
):
    arguments = cluster.urls[0], cluster.ca_path, tmp_path / "client.sqlite"
    command = [sys.executable, "-c", OPEN_PROGRAM, *arguments]
    for client in create_client(), create_client():
        result = subprocess.run(command, capture_output=True, text=True)
        assert "is in use by another process" in result.stderr
        await client.close()
    subprocess.run(command, check=True)


async def test_client_overwrites_no_outbox_of_another_in_its_process(path, uploads):
    first, second = load_state("bus-17", path), load_state("bus-17", path)
    await first.save_outbox(outbox := Outbox(7, 1, uploads[0]))
    with pytest.raises(StateError, match="is in use by another client"):
        await second.save_outbox(Outbox(7, 1, uploads[1]))
    assert load_state("bus-17", path).outbox == outbox
