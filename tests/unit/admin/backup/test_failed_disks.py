"""`recover` and `restore` use what they can read of a failed disk."""

import errno
import fcntl
import os
from pathlib import Path

import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.processes import find_node_pid
from protoblend.protocol.uploads import compute_digest
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.devices import damage_inode


def fail_disk(monkeypatch, failed_path, error_number=errno.EIO):
    """Fail every open and listing at or below `failed_path`."""
    for owner, name in ((Path, "open"), (os, "listdir")):
        function = getattr(owner, name)

        def call_function(path, *arguments, function=function, **options):
            if Path(str(path)).is_relative_to(failed_path):
                raise OSError(error_number, os.strerror(error_number), str(path))
            return function(path, *arguments, **options)

        monkeypatch.setattr(owner, name, call_function)


def store_uploads(cluster, number):
    payloads = [bytes([number, index]) * 10_000 for index in range(3)]
    records = {compute_digest(payload): payload for payload in payloads}
    SegmentStore(cluster.data_directory / "segments").append(SegmentKey("uploads", number), records)
    return list(records)


def list_uploads(cluster, number):
    store = SegmentStore(cluster.data_directory / "segments")
    return store.list_digests(SegmentKey("uploads", number))


def test_a_damaged_inode_costs_only_its_segment(machine, prod, monkeypatch):
    _, digests = (store_uploads(prod, number) for number in (1, 2))
    prod.stop()
    damage_inode(monkeypatch, prod.data_directory / "segments/1.uploads")
    assert list_uploads(machine.recover_cluster(prod), 2) == set(digests)
    assert "1.uploads" in machine.restoration.notes[-1]


@pytest.mark.parametrize("is_short_read", [False, True])
def test_a_bad_sector_costs_only_its_record(machine, prod, monkeypatch, is_short_read):
    digests, pread = store_uploads(prod, 1), os.pread
    status = (prod.data_directory / "segments/1.uploads").stat()

    def read_block(descriptor, size_bytes, offset):
        if os.path.samestat(os.fstat(descriptor), status) and 0 <= 30_000 - offset < size_bytes:
            if is_short_read and offset < 7 * 4096:
                return pread(descriptor, 7 * 4096 - offset, offset)
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, size_bytes, offset)

    prod.stop()
    monkeypatch.setattr(os, "pread", read_block)
    assert list_uploads(machine.recover_cluster(prod), 1) == {digests[0], digests[2]}
    assert "Input/output error" in machine.restoration.notes[-1]


def test_a_missing_permission_is_not_taken_for_damage(machine, prod, monkeypatch):
    store_uploads(prod, 1)
    prod.stop()
    fail_disk(monkeypatch, prod.data_directory / "segments/1.uploads", errno.EACCES)
    with pytest.raises(PermissionError):
        machine.recover_cluster(prod)


def test_an_unreadable_checkpoint_is_replaced_by_the_previous_one(machine, prod, monkeypatch):
    expected = prod.list_tokens()
    prod.change_site("revoke", "a")
    prod.stop()
    fail_disk(monkeypatch, prod.data_directory / f"segments/{prod.log_index}.checkpoint")
    with pytest.raises(AdminError, match="--trust-survivor-tokens"):
        machine.recover_cluster(prod)
    assert machine.recover_cluster(prod, trusts=True).list_tokens() == expected


def test_a_failed_disk_counts_as_a_lost_one(machine, prod, monkeypatch):
    backup = prod.create_backup()
    prod.stop()
    fail_disk(monkeypatch, prod.data_directory)
    with pytest.raises(AdminError, match="cannot find every revocation"):
        machine.restore_backup(backup, prod)
    assert machine.restore_backup(backup, prod, trusts=True).list_tokens() == prod.list_tokens()


def test_the_node_of_a_failed_disk_is_found_by_its_lock(prod, monkeypatch):
    with (prod.data_directory / "node.pid").open("w") as file:
        fail_disk(monkeypatch, prod.data_directory)
        assert find_node_pid(prod.directory / "node1") is None
        fcntl.flock(file, fcntl.LOCK_EX)
        assert find_node_pid(prod.directory / "node1") == os.getpid()


def test_a_disk_that_became_read_only_after_an_error_is_recovered(machine, prod, monkeypatch):
    digests, expected_tokens = store_uploads(prod, 1), prod.list_tokens()
    prod.stop()
    for name in ("fsync", "fdatasync"):
        function = getattr(os, name)

        def sync_file(descriptor, function=function):
            if Path(f"/proc/self/fd/{descriptor}").resolve().is_relative_to(prod.data_directory):
                raise OSError(errno.EROFS, os.strerror(errno.EROFS))
            function(descriptor)

        monkeypatch.setattr(os, name, sync_file)
    recovered = machine.recover_cluster(prod)
    assert list_uploads(recovered, 1) == set(digests)
    assert recovered.list_tokens() == expected_tokens


def test_a_restore_names_a_disk_that_it_cannot_read(machine, prod, monkeypatch):
    backup = prod.create_backup()
    prod.stop()
    fail_disk(monkeypatch, prod.data_directory)
    machine.restore_backup(backup, prod, trusts=True)
    assert f"Cannot read {prod.data_directory}: Input/output error." in machine.restoration.notes
