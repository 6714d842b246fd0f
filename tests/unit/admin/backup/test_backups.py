"""Restores of damaged backup files, and what an interrupted restore leaves behind."""

import asyncio
import errno
import io
import math
import os
import zipfile
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from protoblend.admin import archives
from protoblend.admin.backup import download
from protoblend.admin.backup.backups import RestoreOptions, create_backup, restore_backup
from protoblend.admin.backup.scratch import open_scratch_directory
from protoblend.admin.errors import AdminError
from protoblend.control.archive.retention import list_retained_segments
from protoblend.control.state import commands
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.admin import RETENTION_PIN_SECONDS
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import Manifest
from protoblend.protocol.uploads import compute_digest
from protoblend.reporting.status import list_round_summaries

ENTRY_HEADER_SIZE_BYTES = 46
COMMENT_LENGTH_OFFSET = 32


def create_client(cluster, get_records):
    client = AsyncMock(cluster=cluster.cluster, get_records=get_records)
    client.get_absent_sites.return_value = b"summaries"
    return client


@pytest.fixture
def backup(machine, prod):
    """A backup of three rounds with an upload each. The cluster is stopped."""
    for payload in (b"first", b"second", b"third"):
        machine.payloads[digest := compute_digest(payload)] = payload
        upload = commands.UploadReference("a", 0, digest, "space")
        prod.state.apply(commands.CommitUploads(round=prod.state.round, epoch=0, uploads=[upload]))
        prod.close_round()
    path = prod.create_backup()
    prod.stop()
    return path


def remove_member(path, prefix):
    with zipfile.ZipFile(path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in members.items():
            if not name.startswith(prefix):
                archive.writestr(name, content)


@pytest.mark.parametrize("has_member_list", [False, True])
def test_damage_that_hides_a_member_is_refused(machine, prod, backup, has_member_list):
    if not has_member_list:
        remove_member(backup, "members.json")
    content = backup.read_bytes()
    with zipfile.ZipFile(backup) as archive:
        name, next_name = [name for name in archive.namelist() if ".uploads/" in name][1:]
    # The last occurrence of a name is in the central directory.
    start = content.rindex(name.encode())
    changes = [(offset, 1) for offset in range(start, start + len(name))]
    next_size_bytes = ENTRY_HEADER_SIZE_BYTES + len(next_name)
    changes.append((start - ENTRY_HEADER_SIZE_BYTES + COMMENT_LENGTH_OFFSET, next_size_bytes))
    for offset, mask in changes:
        backup.write_bytes(
            content[:offset] + bytes([content[offset] ^ mask]) + content[offset + 1 :]
        )
        with pytest.raises(AdminError, match=r"not an intact backup.*--skip-damaged"):
            machine.restore_backup(backup, prod)


def test_a_removed_member_is_refused_or_skipped(machine, prod, backup):
    remove_member(backup, "segments/2.uploads/")
    with pytest.raises(AdminError, match=r"segments/2\.uploads/.* is missing"):
        machine.restore_backup(backup, prod)
    machine.restore_backup(backup, prod, skips=True)
    assert machine.restoration.incomplete_rounds == [2]


def test_skipping_damage_restores_every_round_despite_any_damaged_cluster_file(
    machine, prod, backup
):
    content = backup.read_bytes()
    with zipfile.ZipFile(backup) as archive:
        members = [item for item in archive.infolist() if item.filename.startswith("cluster/")]
    for member in members:
        damaged = bytearray(content)
        damaged[member.header_offset + 30 + len(member.filename)] ^= 1
        backup.write_bytes(damaged)
        with pytest.raises(AdminError, match="not an intact backup"):
            machine.restore_backup(backup, prod)
        restored = machine.restore_backup(backup, prod, skips=True)
        restored.stop()
        assert list(restored.state.closed_rounds) == [1, 2, 3]
        assert machine.restoration.incomplete_rounds == []


def test_a_restore_deletes_the_files_of_a_killed_one_but_not_of_a_live_one(machine, prod, backup):
    with open_scratch_directory(machine.directory) as live_directory:
        (machine.directory / ".restore-killed").mkdir()
        (machine.directory / ".restore-killed/ca.key").write_text("secret")
        machine.restore_backup(backup, prod)
        assert list(machine.directory.glob(".restore-*")) == [live_directory]


@pytest.mark.parametrize(
    "name",
    ["header.json", "snapshot", "central directory", "end record", "signature", "name", "comment"],
)
def test_skipping_damage_restores_every_round_despite_damage_outside_of_them(
    machine, prod, backup, name
):
    content = bytearray(backup.read_bytes())
    with zipfile.ZipFile(backup) as archive:
        offsets = {item.filename: item.header_offset + 50 for item in archive.infolist()}
        offsets |= {"central directory": archive.start_dir, "end record": -22}
    entry_offset = content.rindex(b"cluster/ca.key") - ENTRY_HEADER_SIZE_BYTES
    offsets |= {"signature": 0, "comment": entry_offset + COMMENT_LENGTH_OFFSET + 1}
    offsets["name"] = content.rindex(b"segments/2.uploads")
    content[offsets[name]] ^= 16
    backup.write_bytes(content)
    with pytest.raises(AdminError, match="not an intact backup"):
        machine.restore_backup(backup, prod)
    restored = machine.restore_backup(backup, prod, skips=True)
    assert list(restored.state.closed_rounds) == [1, 2, 3]
    assert machine.restoration.incomplete_rounds == []
    assert restored.list_tokens() == prod.list_tokens()


@pytest.mark.parametrize("share", [0, 0.01, 0.5, 1])
def test_skipping_damage_refuses_a_file_without_a_state(machine, prod, backup, share):
    with zipfile.ZipFile(backup) as archive:
        state_offset = archive.getinfo("snapshot").header_offset
    backup.write_bytes(backup.read_bytes()[: int(share * state_offset)])
    with pytest.raises(AdminError, match=f"{backup.name} is not an intact backup"):
        machine.restore_backup(backup, prod, skips=True)


@pytest.mark.usefixtures("backup")
@pytest.mark.parametrize("has_expired", [False, True])
async def test_unreachable_records_of_expired_rounds_fail_no_backup(prod, tmp_path, has_expired):
    async def get_records(key, digests, skips_unreachable=False):
        if not skips_unreachable:
            raise UnavailableError("node2 does not answer")
        return []

    client = create_client(prod, get_records)
    client.get_snapshot.return_value = encode_state(prod.state)
    client.list_rounds.return_value = [] if has_expired else list_round_summaries(prod.state)
    result = await create_backup(client, tmp_path / "second")
    assert result.has_unreachable_records == (not has_expired)


def close_sealed_round(machine, prod):
    number, payload = prod.state.round, b"upload %d" % prod.state.round
    machine.payloads[digest := compute_digest(payload)] = payload
    upload = commands.UploadReference("a", 0, digest, "space")
    prod.state.apply(commands.CommitUploads(round=number, epoch=0, uploads=[upload]))
    prod.close_round()
    manifest = msgspec.msgpack.encode(prod.state.unsealed_rounds.pop(number).build_manifest())
    machine.payloads[digest := compute_digest(manifest)] = manifest
    prod.state.closed_rounds[number].manifest_digest = digest


@pytest.mark.parametrize("later_round_count", range(7))
def test_rounds_that_expire_during_a_backup_are_expired_in_its_restore(
    machine, prod, later_round_count
):
    async def get_records(key, digests):
        is_retained = key in list_retained_segments(prod.state)
        return [machine.payloads[digest] for digest in digests if is_retained]

    prod.state.settings = msgspec.structs.replace(
        prod.state.settings, upload_retention_rounds=3, receipt_retention_rounds=5
    )
    for _ in range(5):
        close_sealed_round(machine, prod)
    client = create_client(prod, get_records)
    client.get_snapshot.return_value = encode_state(prod.state)
    for _ in range(later_round_count):
        close_sealed_round(machine, prod)
    client.list_rounds.return_value = list_round_summaries(prod.state)
    result = asyncio.run(create_backup(client, path := machine.create_path("backup")))
    prod.stop()
    state = machine.restore_backup(path, prod).state
    expected_rounds = list(range(1 + later_round_count, 6))
    assert result == (len(expected_rounds), [], {}, False, [], None)
    assert machine.restoration.incomplete_rounds == []
    assert [number for number, _ in state.list_stored_rounds()] == expected_rounds
    assert state.oldest_upload_round == min(3 + later_round_count, 6)


def restore_backup_without_round(machine, prod, missing_round):
    """Back up rounds 1 to 5. `missing_round` expires before its copy, and 1 to 4 by the end."""

    async def get_records(key, digests):
        is_missing = key.kind != "checkpoint" and key.number == missing_round
        return [machine.payloads[digest] for digest in digests if not is_missing]

    for _ in range(5):
        close_sealed_round(machine, prod)
    client = create_client(prod, get_records)
    client.get_snapshot.return_value = encode_state(prod.state)
    client.list_rounds.return_value = [s for s in list_round_summaries(prod.state) if s.round >= 5]
    result = asyncio.run(create_backup(client, path := machine.create_path("backup")))
    prod.stop()
    return result, machine.restore_backup(path, prod).state


@pytest.mark.parametrize("missing_round", [1, 3])
def test_a_round_that_expires_after_it_was_copied_is_restored(machine, prod, missing_round):
    result, state = restore_backup_without_round(machine, prod, missing_round)
    assert result.closed_round_count == 4
    assert state.closed_rounds.keys() >= {1, 2, 3, 4, 5} - {missing_round}


@pytest.mark.parametrize(("missing_round", "expected_rounds"), [(1, []), (3, [3])])
def test_without_a_pin_the_backup_itself_reports_an_expired_gap(
    machine, prod, missing_round, expected_rounds
):
    result, _ = restore_backup_without_round(machine, prod, missing_round)
    assert (result.lost_rounds, result.expired_rounds) == ([], expected_rounds)
    assert machine.restoration.incomplete_rounds == expected_rounds


def create_pinning_client(machine, prod, before_request):
    """The client's cluster retains 3 rounds, and deletes every other one at once."""

    async def get_records(key, digests):
        before_request()
        is_retained = key in list_retained_segments(prod.state)
        return [machine.payloads[digest] for digest in digests if is_retained]

    def change_pin(pin_id, is_released=False):
        prod.state.apply(commands.PinRetention(pin_id=pin_id, is_released=is_released))

    prod.state.settings = msgspec.structs.replace(
        prod.state.settings, upload_retention_rounds=3, receipt_retention_rounds=3
    )
    for _ in range(5):
        close_sealed_round(machine, prod)
    client = create_client(prod, get_records)
    client.get_snapshot.side_effect = lambda: encode_state(prod.state)
    client.list_rounds.side_effect = lambda: list_round_summaries(prod.state)
    client.pin_retention.side_effect = change_pin
    client.release_retention.side_effect = lambda pin_id: change_pin(pin_id, is_released=True)
    return client


@pytest.mark.parametrize("request_seconds", [0, 0.8 * RETENTION_PIN_SECONDS])
def test_a_running_backup_loses_no_round_to_retention(machine, prod, monkeypatch, request_seconds):
    def close_rounds():
        for _ in range(4):
            machine.now += request_seconds / 4
            close_sealed_round(machine, prod)

    monkeypatch.setattr(download, "time", SimpleNamespace(monotonic=lambda: machine.now))
    client = create_pinning_client(machine, prod, close_rounds)
    result = asyncio.run(create_backup(client, path := machine.create_path("backup")))
    assert result == (3, [], {}, False, [], None)
    close_sealed_round(machine, prod)
    assert len(prod.state.closed_rounds) == 3
    prod.stop()
    state = machine.restore_backup(path, prod).state
    assert (list(state.closed_rounds), state.oldest_upload_round) == ([3, 4, 5], 3)
    assert (machine.restoration.incomplete_rounds, state.retention_pins) == ([], {})


@pytest.mark.parametrize("clock_step_seconds", [RETENTION_PIN_SECONDS, -86400])
def test_the_pin_of_a_dead_backup_expires(machine, prod, clock_step_seconds):
    asyncio.run(create_pinning_client(machine, prod, None).pin_retention("dead"))
    for _ in range(2):
        close_sealed_round(machine, prod)
    assert len(prod.state.closed_rounds) == 5
    machine.now += clock_step_seconds
    close_sealed_round(machine, prod)
    assert (len(prod.state.closed_rounds), prod.state.retention_pins) == (3, {})


def test_a_streamed_backup_can_be_repaired_like_a_file(machine, prod):
    client, chunks = create_pinning_client(machine, prod, lambda: None), []
    asyncio.run(create_backup(client, SimpleNamespace(write=chunks.append, flush=lambda: None)))
    prod.stop()
    (path := machine.create_path("backup")).write_bytes(b"".join(chunks))
    machine.restore_backup(path, prod).stop()
    # The last write is the central directory.
    path.write_bytes(b"".join(chunks[:-1]))
    assert list(machine.restore_backup(path, prod, skips=True).state.closed_rounds) == [3, 4, 5]
    assert machine.restoration.incomplete_rounds == []


def test_a_commit_log_that_cannot_be_written_is_backed_up_without_a_pin(machine, prod):
    client, path = create_pinning_client(machine, prod, lambda: None), machine.create_path("backup")
    error = UnavailableError("commit log: disk I/O error")
    client.pin_retention.side_effect = client.release_retention.side_effect = error
    backup = asyncio.run(create_backup(client, path))
    assert backup.closed_round_count == len(prod.state.closed_rounds) > 0
    machine.restore_backup(path, prod)
    assert machine.restoration.incomplete_rounds == []


def test_a_pipe_is_not_reported_as_a_damaged_backup(machine, prod):
    os.mkfifo(path := machine.create_path("pipe"))
    descriptor = os.open(path, os.O_RDWR)
    with open(descriptor, "wb"), pytest.raises(AdminError, match="save the backup to a file"):
        machine.restore_backup(path, prod)


def test_a_failed_stream_is_no_archive_and_releases_its_pin(machine, prod):
    def fail_request():
        raise OSError(errno.ECONNRESET, "reset")

    client, stream = create_pinning_client(machine, prod, fail_request), io.BytesIO()
    with pytest.raises(OSError, match="reset"):
        asyncio.run(create_backup(client, stream))
    assert stream.getvalue()
    assert not zipfile.is_zipfile(stream)
    assert prod.state.retention_pins == {}


def test_a_file_system_that_refuses_modes_is_named_before_any_request(
    machine, prod, monkeypatch, tmp_path
):
    def refuse_mode(descriptor, mode):
        raise PermissionError(errno.EPERM, os.strerror(errno.EPERM))

    client = create_pinning_client(machine, prod, None)
    (directory := tmp_path / "mount").mkdir()
    monkeypatch.setattr(os, "fchmod", refuse_mode)
    with pytest.raises(OSError, match="file system refuses to set the mode 0600") as failure:
        asyncio.run(create_backup(client, directory / "prod.zip"))
    assert failure.value.filename == str(directory / "prod.zip")
    assert not list(directory.iterdir())
    client.get_snapshot.assert_not_called()


@pytest.mark.parametrize("is_payload_lost", [False, True])
def test_a_payload_that_only_later_rounds_name_is_copied_or_reported(
    machine, prod, is_payload_lost
):
    """A recovery has kept only the first receipt of round 1."""
    digests = {key: compute_digest(key.encode()) for key in "ab"}
    machine.payloads |= {digests[key]: key.encode() for key in ("a" if is_payload_lost else "ab")}
    for number, site_ids in ((1, "a"), (2, "ab"), (3, "ab")):
        prod.close_round()
        manifest = Manifest(
            record=prod.state.unsealed_rounds.pop(number).record,
            site_ids=list(site_ids),
            sequences=[0] * len(site_ids),
            digests=b"".join(digests[key] for key in site_ids),
            payload_ages=bytes([number - 1] * len(site_ids)),
        )
        payload = msgspec.msgpack.encode(manifest)
        machine.payloads[digest := compute_digest(payload)] = payload
        prod.state.closed_rounds[number].manifest_digest = digest
    requested_digests = []

    async def get_records(key, digests):
        requested_digests.extend(digests)
        return [machine.payloads[digest] for digest in digests if digest in machine.payloads]

    client = create_client(prod, get_records)
    client.get_snapshot.return_value = encode_state(prod.state)
    client.list_rounds.return_value = list_round_summaries(prod.state)
    result = asyncio.run(create_backup(client, path := machine.create_path("backup")))
    assert [requested_digests.count(digest) for digest in digests.values()] == [1, 1]
    assert result.lost_uploads == ({2: ["b"], 3: ["b"]} if is_payload_lost else {})
    machine.restore_backup(path, prod, "host")
    assert machine.restoration.incomplete_rounds == ([2, 3] if is_payload_lost else [])


@pytest.mark.parametrize("name", ["node1/server.pem", "ca.pem"])
@pytest.mark.parametrize("label", ["PRIVATE KEY", "EC PRIVATE KEY", "ENCRYPTED PRIVATE KEY"])
def test_a_backup_without_secrets_omits_a_key_beside_a_certificate(machine, prod, name, label):
    certificate = (prod.directory / name).read_text()
    key = (prod.directory / "node1/server.key").read_text().replace("PRIVATE KEY", label)
    (prod.directory / name).write_text(key + certificate + key, newline="\r\n")
    client, path = create_pinning_client(machine, prod, lambda: None), machine.create_path("backup")
    asyncio.run(create_backup(client, path, has_secrets=False))
    assert key.splitlines()[1].encode() not in path.read_bytes()
    with zipfile.ZipFile(path) as archive:
        assert archive.read(f"cluster/{name}").decode().split() == certificate.split()


def test_a_restore_can_replace_the_working_directory(machine, prod, backup, monkeypatch):
    (directory := machine.create_path("restored")).mkdir()
    monkeypatch.chdir(directory)
    assert restore_backup(backup, Path(), RestoreOptions()).cluster.directory == directory


@pytest.mark.parametrize(("size_bytes", "max_request_count"), [(16, 16), (1024, 44)])
async def test_requests_grow_up_to_a_size_limit(
    prod, tmp_path, monkeypatch, size_bytes, max_request_count
):
    monkeypatch.setattr(archives, "_REQUEST_SIZE_BYTES", 1 << 20)
    monkeypatch.setattr(archives, "_REQUEST_SECONDS", math.inf)
    items = (index.to_bytes(size_bytes) for index in range(40_000))
    payloads, response_sizes = {compute_digest(item): item for item in items}, []
    lost_digest = list(payloads)[20_000]

    async def get_records(key, digests):
        response_sizes.append(len(digests) * size_bytes)
        return [payloads[digest] for digest in digests if digest != lost_digest]

    with archives.create_archive(path := tmp_path / "large", "backup", prod.cluster) as archive:
        keys = [(1, digest) for digest in payloads]
        lost_keys = await archives.download_uploads(get_records, archive, keys, is_shuffled=True)
    assert lost_keys == {(1, lost_digest)}
    assert len(response_sizes) <= max_request_count
    assert max(response_sizes) <= 1 << 20
    with archives.open_archive(path, "backup") as (archive, _):
        names = [name for _, name in archives.list_record_members(archive)]
        members = [archives.read_records(archive, name) for name in names]
    assert max(map(len, members)) == 256
    assert set().union(*members) == payloads.keys() - {lost_digest}


@pytest.mark.parametrize("block_index", [0, -1])
def test_an_unreadable_block_is_skipped_like_a_damaged_one(
    machine, prod, backup, monkeypatch, block_index
):
    start = range(0, backup.stat().st_size - 22, 4096)[block_index]
    open_file = io.open

    class FailingFile(io.FileIO):
        def read(self, size=-1):
            if self.tell() < start + 4096 and (size < 0 or self.tell() + size > start):
                raise OSError(errno.EIO, "Input/output error")
            return super().read(size)

    def open_backup(path, *arguments, **options):
        is_backup = str(path) == str(backup)
        return FailingFile(path) if is_backup else open_file(path, *arguments, **options)

    monkeypatch.setattr(io, "open", open_backup)
    with pytest.raises(AdminError, match="not an intact backup"):
        machine.restore_backup(backup, prod)
    assert list(machine.restore_backup(backup, prod, skips=True).state.closed_rounds) == [1, 2, 3]


def test_a_backup_without_the_absent_sites_says_so_and_can_be_restored(machine, prod):
    client = create_client(prod, AsyncMock(return_value=[]))
    client.get_snapshot.return_value = encode_state(prod.state)
    client.get_absent_sites.side_effect = UnavailableError("no compute process")
    backup = asyncio.run(create_backup(client, path := machine.create_path("backup")))
    assert backup.summary_failure == "no compute process"
    assert machine.restore_backup(path, prod, "host").list_tokens() == prod.list_tokens()
