"""A set of immutable records on disk, as two copies of an append-only, checksummed log.

A file is a sequence of transactions, each of which adds and removes records. The first one holds
the whole set. Invariants: a key always names the same content; `save` returns only once both
copies are synced, or one if the medium has failed under the other; any prefix of a copy is a state
that was saved; and a file is truncated or replaced only if all of it is known, and else renamed.
See journal/site-state.md.
"""

import contextlib
import errno
import itertools
import logging
import os
import struct
import time
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO, Literal, NamedTuple

import msgspec

from protoblend.runtime.files import open_atomically
from protoblend.site.errors import StateError

FILE_NAMES = ("state-a.log", "state-b.log")
FORMAT_VERSION = 1
# The magic, the format version, and the payload's size and CRC-32. Its own CRC-32 follows.
# The payload's CRC starts from the header's offset, so a transaction is valid only at that offset.
_HEADER = struct.Struct("<6sHII")
_HEADER_SIZE_BYTES = _HEADER.size + 4
_MAGIC = b"PBSITE"
# A copy is rewritten at this multiple of its live size, which adds a third to the bytes written.
_COMPACTION_RATIO = 4
_MIN_GARBAGE_BYTES = 1 << 20
# These say nothing about a file's content, so the file may hold the newest state.
_PROCESS_ERRORS = {errno.EACCES, errno.EPERM, errno.EMFILE, errno.ENFILE, errno.ENOMEM}
# These affect both copies alike.
_VOLUME_ERRORS = {errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, *_PROCESS_ERRORS}
# Each attempt to replace a failed copy writes the whole state.
_REPAIR_INTERVAL_SECONDS = 3600.0

_logger = logging.getLogger("protoblend.site")

_Owner = Literal["self", "other"] | None


class _Transaction(msgspec.Struct, array_like=True):
    # Increases with every save, so the newer copy has the higher one.
    serial: int
    added: Mapping[str, bytes]
    removed: list[str]


class _RecordSubset(Mapping[str, bytes]):
    """A view, because `records` may build each value on access, and a copy would hold them all."""

    def __init__(self, records: Mapping[str, bytes], keys: set[str]) -> None:
        self._records, self._keys = records, keys

    def __getitem__(self, key: str) -> bytes:
        if key not in self._keys:
            raise KeyError(key)
        return self._records[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __len__(self) -> int:
        return len(self._keys)


class _Signature(NamedTuple):
    """A file with an unchanged signature need not be read again."""

    device: int
    inode: int
    size_bytes: int
    modification_time_ns: int


class LogContent(NamedTuple):
    """The intact prefix of a file. `serial` is 0 if there is none."""

    records: dict[str, bytes]
    serial: int = 0
    size_bytes: int = 0
    # False for a last transaction that is only truncated, as after a kill.
    is_damaged: bool = False
    # The transactions' headers, whose checksums identify the content.
    headers: bytes = b""
    # Every key that a transaction has removed.
    removed_keys: frozenset[str] = frozenset()


class RecordLog:
    """Not thread-safe. `load` writes nothing, so it works on a full or read-only disk."""

    def __init__(self, directory: Path, file_names: Sequence[str] = FILE_NAMES) -> None:
        self._copies = [_Copy(directory / name) for name in file_names]
        self._serial = 0

    def load(self) -> dict[str, bytes]:
        """Return the records of the newest intact transaction in either copy."""
        contents = [copy.load() for copy in self._copies]
        newest = max(contents, key=lambda content: content.serial)
        self._serial = newest.serial
        for copy, content in zip(self._copies, contents, strict=True):
            if content.serial < newest.serial:
                copy.require_rewrite()
            if content.records.keys() - newest.records.keys() - newest.removed_keys:
                # It need not be an earlier version of the newest: it may be a restored backup.
                copy.require_rewrite()
                copy.archive_suffix = copy.archive_suffix or "replaced"
        return newest.records

    def detect_replacement(self) -> bool:
        """Return whether the files now hold only another log, as after a late mount."""
        for copy in self._copies:
            copy.identify_file()
        return _has_only_other_owners(copy.owner for copy in self._copies)

    def peek_replacement(self) -> bool:
        """Like `detect_replacement`, but changes no attribute, so any thread may call it."""
        return _has_only_other_owners(copy.peek_owner() for copy in self._copies)

    def save(self, records: Mapping[str, bytes]) -> None:
        """Make `records` the stored set. Only the values of new keys are read and written."""
        self._serial += 1
        keys, now = set(records), time.monotonic()
        errors: dict[_Copy, OSError] = {}
        for copy in sorted(self._copies, key=lambda copy: copy.repair_time):
            if errors or now >= copy.repair_time:
                copy.repair_time = 0.0
                try:
                    copy.save(records, keys, self._serial)
                except OSError as error:
                    errors[copy] = error
        for copy, failure in errors.items():
            message = f"cannot write state file {copy.path}: {failure.strerror or failure}"
            if len(errors) == len(self._copies) or failure.errno in _VOLUME_ERRORS:
                raise StateError(message)
            _logger.error("the state has only one copy: %s", message)
            copy.repair_time = now + _REPAIR_INTERVAL_SECONDS

    def require_rewrite(self) -> None:
        """Make the next save rewrite both copies, so that a key may change its value."""
        for copy in self._copies:
            copy.require_rewrite()

    def archive_records(self, suffix: str) -> None:
        """Have the next rewrite keep the old file as `NAME.suffix-N`."""
        # One copy is enough, and a damaged one is kept anyway.
        copy = max(self._copies, key=lambda copy: (copy.serial, copy.archive_suffix is None))
        copy.archive_suffix = copy.archive_suffix or suffix


class _Copy:
    def __init__(self, path: Path) -> None:
        self.path = path
        # If set, the file is renamed with this suffix before it is replaced.
        self.archive_suffix: str | None = None
        # Until this monotonic time, saves skip the copy unless the other one fails.
        self.repair_time = 0.0
        # Which log's transactions the file holds. None if it holds none.
        self.owner: _Owner = None
        # Of the last transaction that was loaded or written.
        self.serial = 0
        # None if the file must be rewritten.
        self._keys: set[str] | None = None
        self._size_bytes = 0
        self._max_size_bytes = 0
        # `LogContent.headers` after the last write that succeeded, and after the last attempt.
        self._headers = self._attempted_headers = b""
        # Of the file when it was last read or written.
        self._signature: _Signature | None = None

    def load(self) -> LogContent:
        content = self._read_file()
        self._headers, self.owner = content.headers, "self" if content.serial else None
        self.serial = content.serial
        if content.serial and not content.is_damaged:
            self._keys, self._size_bytes = set(content.records), content.size_bytes
            self._set_max_size(sum(map(len, content.records.values())))
        return content

    def identify_file(self) -> None:
        """Read the file if it has changed, so that `save` destroys nothing that it did not know."""
        with contextlib.suppress(OSError):
            if _get_signature(self.path.stat()) == self._signature:
                return
        content = self._read_file()
        self.owner = _find_owner(content, self._headers, self._attempted_headers)
        is_known = self.owner != "other"
        if not is_known:
            _logger.warning("%s was replaced while the site was open", self.path)
            self.archive_suffix = self.archive_suffix or "replaced"
        if content.is_damaged or not (is_known and content.headers.startswith(self._headers)):
            self._keys = None

    def peek_owner(self) -> _Owner:
        """Return the file's present `owner`, or None if it cannot be read. Thread-safe."""
        # A concurrent save may change the file, so its headers before and after the read are known.
        headers = self._attempted_headers, self._headers
        try:
            with self.path.open("rb") as file:
                if _get_signature(os.fstat(file.fileno())) == self._signature:
                    return self.owner
                content = read_log(file, str(self.path))
        except (OSError, StateError):
            return None
        return _find_owner(content, *headers, self._attempted_headers, self._headers)

    def require_rewrite(self) -> None:
        self._keys = None

    def save(self, records: Mapping[str, bytes], keys: set[str], serial: int) -> None:
        self.identify_file()
        if self._keys is None:
            self._rewrite_file(records, serial)
        elif keys != self._keys:
            added = _RecordSubset(records, keys - self._keys)
            try:
                self._append_transaction(_Transaction(serial, added, list(self._keys - keys)))
            except OSError as error:
                if error.errno in _VOLUME_ERRORS:
                    raise
                # A new file has other blocks.
                self._keys = None
                self._rewrite_file(records, serial)
            self._keys = keys
            if self._size_bytes > self._max_size_bytes:
                # The records may have grown since the limit was set.
                self._set_max_size(sum(len(records[key]) for key in keys))
            if self._size_bytes > self._max_size_bytes:
                # The disk may have room for appends only. Then try again after more of them.
                self._max_size_bytes = self._size_bytes + _MIN_GARBAGE_BYTES
                with contextlib.suppress(OSError):
                    self._rewrite_file(records, serial)

    def _read_file(self) -> LogContent:
        self._signature = None
        try:
            with self.path.open("rb") as file:
                signature = _get_signature(os.fstat(file.fileno()))
                content = read_log(file, str(self.path))
                self._signature = signature
        except (FileNotFoundError, NotADirectoryError):
            content = LogContent({})
        except OSError as error:
            if error.errno in _PROCESS_ERRORS:
                raise StateError(f"cannot read state file {self.path}: {error.strerror}") from error
            content = LogContent({}, is_damaged=True)
        if content.is_damaged and self.archive_suffix != "damaged":
            _logger.warning("%s is damaged after byte %d", self.path, content.size_bytes)
            self.archive_suffix = "damaged"
        return content

    def _set_max_size(self, live_size_bytes: int) -> None:
        self._max_size_bytes = _COMPACTION_RATIO * live_size_bytes + _MIN_GARBAGE_BYTES

    def _append_transaction(self, transaction: _Transaction) -> None:
        with self.path.open("r+b") as file:
            if _get_signature(os.fstat(file.fileno())) != self._signature:
                raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))
            self._signature = None
            # An earlier append may have been cut short.
            if file.seek(0, os.SEEK_END) != self._size_bytes:
                file.truncate(file.seek(self._size_bytes))
            header = _create_header(transaction, self._size_bytes)
            self._attempted_headers = self._headers + header
            self._confirm_write(_write_transaction(file, header, transaction), transaction.serial)

    def _rewrite_file(self, records: Mapping[str, bytes], serial: int) -> None:
        transaction = _Transaction(serial, records, [])
        with open_atomically(self.path) as file:
            header = _create_header(transaction, 0)
            signature = _write_transaction(file, header, transaction)
            self.identify_file()
            if self.archive_suffix:
                archive_file(self.path, self.archive_suffix)
            # If the next steps fail, either file may be in place.
            self.archive_suffix = self._keys = None
            self._attempted_headers = header
        self._keys = set(records)
        self._confirm_write(signature, serial)
        self._set_max_size(self._size_bytes)

    def _confirm_write(self, signature: _Signature, serial: int) -> None:
        self._headers, self.owner, self.serial = self._attempted_headers, "self", serial
        self._signature, self._size_bytes = signature, signature.size_bytes


def read_log(file: IO[bytes], name: str) -> LogContent:
    """Replay the intact transactions. Raises `StateError` for another format version."""
    records: dict[str, bytes] = {}
    removed_keys: set[str] = set()
    serial, offset, headers, is_damaged = 0, 0, bytearray(), True
    while True:
        if len(header := file.read(_HEADER_SIZE_BYTES)) == _HEADER_SIZE_BYTES:
            magic, format_version, size_bytes, checksum = _HEADER.unpack_from(header)
            if magic != _MAGIC or header != _add_checksum(header[: _HEADER.size]):
                break
            if format_version != FORMAT_VERSION:
                raise StateError(
                    f"state file {name} has format version {format_version}; "
                    f"expected {FORMAT_VERSION}"
                )
        if len(header) < _HEADER_SIZE_BYTES or len(payload := file.read(size_bytes)) < size_bytes:
            # The first transaction is written atomically, so a kill cannot cut it short.
            is_damaged = not serial
            break
        if zlib.crc32(payload, offset) != checksum:
            break
        try:
            transaction = msgspec.msgpack.decode(payload, type=_Transaction)
        except (msgspec.DecodeError, UnicodeDecodeError):
            break
        records.update(transaction.added)
        for key in transaction.removed:
            records.pop(key, None)
        removed_keys.update(transaction.removed)
        headers += header
        serial, offset = transaction.serial, file.tell()
    return LogContent(records, serial, offset, is_damaged, bytes(headers), frozenset(removed_keys))


def archive_file(path: Path, suffix: str) -> Path | None:
    """Rename `path`, if it exists, to the first free `NAME.suffix-N`, and return that."""
    targets = (path.with_name(f"{path.name}.{suffix}-{n}") for n in itertools.count(1))
    # A damaged file may fail `stat`.
    names = os.listdir(path.parent)
    if path.name not in names:
        return None
    target = path.rename(next(target for target in targets if target.name not in names))
    _logger.info("kept %s as %s", path, target.name)
    return target


def _find_owner(content: LogContent, *known_headers: bytes) -> _Owner:
    if not content.serial:
        return None
    is_known = any(headers.startswith(content.headers) for headers in known_headers)
    return "self" if is_known else "other"


def _has_only_other_owners(owners: Iterable[_Owner]) -> bool:
    return set(owners) - {None} == {"other"}


def _get_signature(status: os.stat_result) -> _Signature:
    return _Signature(status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns)


def _add_checksum(content: bytes) -> bytes:
    return content + zlib.crc32(content).to_bytes(4, "little")


def _create_header(transaction: _Transaction, offset: int) -> bytes:
    size_bytes, checksum = 0, offset
    for part in _encode_transaction(transaction):
        size_bytes, checksum = size_bytes + len(part), zlib.crc32(part, checksum)
    return _add_checksum(_HEADER.pack(_MAGIC, FORMAT_VERSION, size_bytes, checksum))


def _write_transaction(file: IO[bytes], header: bytes, transaction: _Transaction) -> _Signature:
    """Write and sync at the file's position. Returns the signature of the file as written."""
    file.writelines(itertools.chain([header], _encode_transaction(transaction)))
    file.flush()
    signature = _get_signature(os.fstat(file.fileno()))._replace(size_bytes=file.tell())
    os.fsync(file.fileno())
    return signature


def _encode_transaction(transaction: _Transaction) -> Iterator[bytes]:
    """Yield MessagePack one record at a time, so that the state is never in memory twice."""
    encode = msgspec.msgpack.encode
    # 0x93 starts an array of 3, and 0xdf a map with a 32-bit length.
    yield b"\x93" + encode(transaction.serial) + b"\xdf" + len(transaction.added).to_bytes(4)
    for key, value in transaction.added.items():
        yield encode(key) + encode(value)
    yield encode(transaction.removed)
