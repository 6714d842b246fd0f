"""`--skip-damaged` restores a backup of which 4 KiB are zeroed."""

import zipfile

import pytest

from protoblend.admin.errors import AdminError


def zero_block(backup, offset, size_bytes=4096):
    content = bytearray(backup.read_bytes())
    content[offset : offset + size_bytes] = bytes(min(size_bytes, len(content) - offset))
    path = backup.with_name(f"damaged-{offset}")
    path.write_bytes(content)
    return path


def remove_copies(backup):
    """Return the backup with the members that 0.3.0 writes."""
    path = backup.with_name("released")
    with zipfile.ZipFile(backup) as archive, zipfile.ZipFile(path, "w") as copy:
        for name in archive.namelist():
            if "copy" not in name and name != "members.json":
                copy.writestr(name, archive.read(name))
    return path


@pytest.mark.parametrize(
    ("name", "offset"), [("header.json", 0), ("cluster/ca.pem", 14), ("snapshot-copy", -100)]
)
def test_no_single_block_is_required(machine, prod, name, offset):
    backup = prod.create_backup()
    prod.rotate_admin_token()
    prod.stop()
    with zipfile.ZipFile(backup) as archive:
        path = zero_block(backup, archive.getinfo(name).header_offset + offset)
    assert machine.restore_backup(path, prod, skips=True).list_tokens() == prod.list_tokens()


def test_a_released_backup_without_a_cluster_id_is_identified_by_its_admin_token(machine, prod):
    backup = remove_copies(prod.create_backup())
    with zipfile.ZipFile(backup) as archive:
        path = zero_block(backup, 0, archive.getinfo("snapshot").header_offset)
    prod.change_site("revoke", "a")
    prod.stop()
    with pytest.raises(AdminError, match="is not the cluster"):
        machine.restore_backup(path, machine.create_cluster(), skips=True)
    assert machine.restore_backup(path, prod, skips=True).list_tokens() == prod.list_tokens()
