"""Ways to lose, roll back or corrupt a node's data directory.

Each function in `DAMAGES` takes the directory, an earlier copy of it and a random generator, and
asserts that it found something to damage.
"""

import json
import os
import re
import subprocess
import zlib

from protoblend.config.node import load_node_bundle
from protoblend.control.log.head_file import read_head_index
from protoblend.control.log.record.files import HEAD_FILE, RECORD_DIRECTORY, RecordFiles
from protoblend.control.membership.disk.identity import Disk

_ETCD = "etcd"
_WAL = "etcd/member/wal"
_DATABASE = "etcd/member/snap/db"
_SECTOR_SIZE_BYTES = 512
_MAX_RESTORE_ATTEMPT_COUNT = 10
_VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
# A key in etcd's database, then its creation and modification revisions, in Protocol Buffers.
_DATABASE_ENTRY = re.compile(
    rb"protoblend/1/\w+/(?P<key>[\w/]+)\x10%b\x18(?P<revision>%b)" % (_VARINT, _VARINT)
)


def copy_path(source, destination):
    """Copy as a backup tool does, with times and modes, also over an existing directory."""
    options = "--archive", "--sparse=always", "--no-target-directory"
    subprocess.run(["cp", *options, source, destination], check=True)


def delete_path(path):
    """Delete `path` in one step, also while a node writes to it."""
    deleted_path = path.with_name(f"{path.name}.deleted")
    path.rename(deleted_path)
    subprocess.run(["rm", "-rf", deleted_path], check=True)


def change_modes(directory):
    """Change every file's ctime, as `chown -R` and `chmod -R` do."""
    previous_ctime = (directory / _WAL).stat().st_ctime_ns
    # A running node deletes files meanwhile, which chmod reports as errors.
    subprocess.run(["chmod", "--quiet", "--recursive", "u+rw,go-rwx", directory], check=False)
    assert (directory / _WAL).stat().st_ctime_ns != previous_ctime


def _create_restore(relative_path):
    def restore_path(directory, copy, generator):
        """A running node creates and deletes files that `cp` writes, which makes `cp` fail.

        That partial copy is further damage. The node always gets a complete one as well.
        """
        for attempt_number in range(1, _MAX_RESTORE_ATTEMPT_COUNT + 1):
            delete_path(directory / relative_path)
            try:
                copy_path(copy / relative_path, directory / relative_path)
                break
            except subprocess.CalledProcessError:
                if attempt_number == _MAX_RESTORE_ATTEMPT_COUNT:
                    raise

    return restore_path


def _create_deletion(relative_path):
    return lambda directory, copy, generator: delete_path(directory / relative_path)


def roll_back_device(directory, copy, generator):
    """Restore `copy` as a block-level snapshot does: the disk itself shows no sign of it."""
    _create_restore("")(directory, copy, generator)
    disk = Disk(directory, load_node_bundle(directory.parent).config.cluster_id)
    disk.load()
    (files := RecordFiles(directory)).load()
    files.renew_end_file()
    disk.advance(disk.record, renew_sentinels=True)
    assert disk.load()[0] == "intact"


def _overwrite_bytes(path, offset, content):
    """Change a file as a failing medium does: its size and mtime stay."""
    status = path.stat()
    with path.open("r+b") as file:
        assert os.pread(file.fileno(), len(content), offset) != content
        os.pwrite(file.fileno(), content, offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def _find_wal(directory):
    """Return the newest WAL file, and the size of its used part."""
    path = max((directory / _WAL).glob("*.wal"))
    return path, len(path.read_bytes().rstrip(b"\0"))


def _draw_recent_wal_offset(directory, copy, generator):
    """Return the start of a sector in the first half of what was written after `copy`."""
    start, stop = _find_wal(copy)[1], _find_wal(directory)[1]
    offset = generator.randrange(start + _SECTOR_SIZE_BYTES, (start + stop) // 2)
    return offset - offset % _SECTOR_SIZE_BYTES


def truncate_wal(directory, copy, generator):
    os.truncate(_find_wal(directory)[0], _draw_recent_wal_offset(directory, copy, generator))


def zero_wal_sectors(directory, copy, generator):
    offset = _draw_recent_wal_offset(directory, copy, generator)
    _overwrite_bytes(_find_wal(directory)[0], offset, bytes(2 * _SECTOR_SIZE_BYTES))


def corrupt_wal(directory, copy, generator):
    offset = _draw_recent_wal_offset(directory, copy, generator)
    _overwrite_bytes(_find_wal(directory)[0], offset, generator.randbytes(64))


def overwrite_database(directory, copy, generator):
    path = directory / _DATABASE
    _overwrite_bytes(path, 0, generator.randbytes(path.stat().st_size))


def _has_odd_revision(match):
    return match["revision"][0] % 2


def _corrupt_database_entries(directory, get_offset, is_selected=_has_odd_revision):
    """Flip one bit in each selected entry. The file may hold several copies of an entry."""
    path = directory / _DATABASE
    content = path.read_bytes()
    matches = list(filter(is_selected, _DATABASE_ENTRY.finditer(content)))
    assert matches
    for offset in map(get_offset, matches):
        _overwrite_bytes(path, offset, bytes([content[offset] ^ 1]))


def corrupt_database_keys(directory, copy, generator):
    _corrupt_database_entries(directory, lambda match: match.start("key"))


def corrupt_database_checkpoint(directory, copy, generator):
    _corrupt_database_entries(
        directory, lambda match: match.start("key") - 2, lambda match: match["key"] == b"checkpoint"
    )


def corrupt_database_values(directory, copy, generator):
    _corrupt_database_entries(directory, lambda match: match.end() + 20)


def corrupt_segments(directory, copy, generator):
    paths = [path for path in sorted((directory / "segments").iterdir()) if path.stat().st_size]
    assert any(path.suffix == ".uploads" for path in paths)
    for path in 3 * paths:
        offset = generator.randrange(path.stat().st_size - 16)
        _overwrite_bytes(path, offset, generator.randbytes(16))


def _find_record(directory):
    """Return the commit record's newest file, and the size of its used part."""
    path = max((directory / RECORD_DIRECTORY).glob("*.entries"), key=lambda path: int(path.stem))
    return path, len(path.read_bytes().rstrip(b"\0"))


def zero_record_tail(directory, copy, generator):
    """A frame after the head file's location may be a torn write, so this reaches below it."""
    path, size_bytes = _find_record(directory)
    offset = min(read_head_index(directory / HEAD_FILE) % (1 << 40), size_bytes) - 40
    _overwrite_bytes(path, offset, bytes(size_bytes - offset))


def corrupt_record(directory, copy, generator):
    path, size_bytes = _find_record(directory)
    _overwrite_bytes(path, generator.randrange(size_bytes // 2), generator.randbytes(8))


def roll_back_etcd(directory, copy):
    """etcd's files lose everything after `copy`, as if the guard had no checksum of it yet."""
    for relative_path in (_WAL, "etcd/member/snap"):
        _create_restore(relative_path)(directory, copy, None)
    forget_wal_position(directory, copy)


def forget_wal_position(directory, copy):
    """Return the earlier position, which the guard's checksum of the WAL then ends at."""
    old, new = (
        json.loads((path / "etcd/member/progress").read_bytes().partition(b" ")[2])
        for path in (copy, directory)
    )
    body = json.dumps(new | {"wal_position": old["wal_position"]}).encode()
    (directory / "etcd/member/progress").write_bytes(b"%08x %s" % (zlib.crc32(body), body))
    return old["wal_position"]


def corrupt_progress(directory, copy, generator):
    _overwrite_bytes(directory / "progress", 20, generator.randbytes(8))


# After these, the node may have forgotten a vote or a commit, so it must not vote.
DAMAGES_TO_VOTES = {
    "empty": _create_deletion(""),
    "old-copy": _create_restore(""),
    "etcd-deleted": _create_deletion(_ETCD),
    "etcd-restored": _create_restore(_ETCD),
    "wal-restored": _create_restore(_WAL),
    "wal-truncated": truncate_wal,
    "wal-zeroed": zero_wal_sectors,
    "wal-corrupt": corrupt_wal,
    "progress-corrupt": corrupt_progress,
    "record-deleted": _create_deletion(RECORD_DIRECTORY),
    "record-restored": _create_restore(RECORD_DIRECTORY),
    "record-tail-zeroed": zero_record_tail,
    "record-corrupt": corrupt_record,
}
# etcd's WAL is intact after these, so the node may vote.
DAMAGES_TO_DATA = {
    "database-restored": _create_restore(_DATABASE),
    "database-overwritten": overwrite_database,
    "database-keys": corrupt_database_keys,
    "database-checkpoint": corrupt_database_checkpoint,
    "database-values": corrupt_database_values,
    "segments-deleted": _create_deletion("segments"),
    "segments-restored": _create_restore("segments"),
    "segments-corrupt": corrupt_segments,
}
DETECTABLE_DAMAGES = DAMAGES_TO_VOTES | DAMAGES_TO_DATA
# Only a node that saw the newer state can detect a rollback of the device.
DAMAGES = DETECTABLE_DAMAGES | {"device-rollback": roll_back_device}
