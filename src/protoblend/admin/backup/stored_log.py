"""Reads the commit log on a stopped aggregator's disk below feature level 5, which has no record.

etcd itself reads a copy of the member's files, as a cluster of one on a private socket.
"""

import contextlib
import http.client
import itertools
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from protoblend.admin.backup.wal_writes import Write, iterate_puts, iterate_writes_backward
from protoblend.config.node import NodeBundle
from protoblend.control.etcd.empty_wal import create_empty_wal
from protoblend.control.etcd.exits import find_exit_message
from protoblend.control.etcd.log import KeyValue, decode_entry, get_key_prefix
from protoblend.control.etcd.process import ETCD_ENVIRONMENT, find_etcd_program
from protoblend.control.log.interface import CompactedError

_TIMEOUT_SECONDS = 60.0
_POLL_INTERVAL_SECONDS = 0.02
# The newest writes of the database are searched in the write-ahead log, behind its later ones.
_MAX_COMPARED_WRITE_COUNT, _MAX_LATER_WRITE_COUNT = 64, 1024
# etcd requires a port in the name of a socket file.
_CLIENT_SOCKET, _PEER_SOCKET = "localhost:1", "localhost:2"


class _Header(msgspec.Struct):
    revision: int


class _Range(msgspec.Struct):
    header: _Header
    kvs: list[KeyValue] = []


class StoredLog:
    """Each method raises `ValueError` or `OSError` at the first missing or damaged entry."""

    def __init__(self, connection: http.client.HTTPConnection, cluster_id: str, wal: Path) -> None:
        self._connection, self._cluster_id, self._wal_directory = connection, cluster_id, wal
        self._prefix = get_key_prefix(cluster_id)
        self._newest = self._read_range()
        self.last_index = self._newest.header.revision

    def iterate_entries(self, after_index: int) -> Iterator[tuple[int, bytes]]:
        # Revision 1 is the empty store.
        for index, key, value in self._iterate_items(max(after_index, 1) + 1):
            if entry := decode_entry(self._cluster_id, key, value):
                yield index, entry

    def list_later_entries(self) -> list[bytes]:
        """Return the entries that the member has logged after the last one of `iterate_entries`.

        etcd writes that an entry is committed only with the next, and skips such an entry here. It
        may have a receipt, so it is found by its key and its checksum.
        """
        items = [item for item in self._newest.kvs if b"/entries/" in item.key]
        paths = sorted(self._wal_directory.glob("*.wal"))[-2:]
        content = b"".join(path.read_bytes() for path in paths)
        offset = content.find(max(items, key=lambda item: item.mod_revision).value) if items else 0
        entries = []
        with contextlib.suppress(ValueError):
            for put in iterate_puts(content[offset:] if offset >= 0 else b"", self._prefix):
                entries.append(decode_entry(self._cluster_id, *put))
        return list(filter(None, entries))

    def _iterate_items(self, first_index: int) -> Iterator[tuple[int, bytes, bytes]]:
        """Yield the key and value of each revision. etcd has compacted only the oldest ones."""
        indexes = range(first_index, self.last_index + 1)
        try:
            for index in indexes:
                yield index, *self._read_item(index)
        except CompactedError:
            for index, write in zip(indexes, self._read_logged_writes(first_index), strict=True):
                # Of a checkpoint's two branches, neither is an entry.
                yield index, *write.popitem()

    def _read_logged_writes(self, first_index: int) -> list[Write]:
        """The write-ahead log has no revisions, so the newest ones of the database number it."""
        items, write_count = [], self.last_index + 1 - first_index
        with contextlib.suppress(CompactedError):
            for index in range(self.last_index, first_index, -1)[:_MAX_COMPARED_WRITE_COUNT]:
                items.append(self._read_item(index))
        all_writes = iterate_writes_backward(self._wal_directory, self._prefix)
        writes = list(itertools.islice(all_writes, write_count + _MAX_LATER_WRITE_COUNT))
        offsets = [
            offset
            for offset in range(len(writes) - len(items) + 1)
            if all(item in writes[offset + i].items() for i, item in enumerate(items))
        ]
        if len(offsets) != 1 or offsets[0] + write_count > len(writes):
            raise ValueError(
                f"etcd has compacted log index {first_index}, and its write-ahead log is "
                "incomplete or damaged, so this disk supplies none of the commits from there to "
                f"{self.last_index}, which may include revocations"
            )
        return writes[offsets[0] :][:write_count][::-1]

    def _read_item(self, index: int) -> tuple[bytes, bytes]:
        if not (items := self._read_range(revision=index, min_mod_revision=index).kvs):
            raise ValueError(f"etcd revision {index} is missing")
        return items[0].key, items[0].value

    def _read_range(self, **options: int) -> _Range:
        request = {"key": self._prefix, "range_end": self._prefix + b"\xff", "serializable": True}
        self._connection.request("POST", "/v3/kv/range", msgspec.json.encode(request | options))
        response = self._connection.getresponse()
        body = response.read()
        if response.status == 200:
            return msgspec.json.decode(body, type=_Range, strict=False)
        if b"required revision has been compacted" in body:
            raise CompactedError
        raise ValueError(f"etcd cannot read {options}: {body[:200]!r}")


@contextlib.contextmanager
def open_stored_log(
    bundle: NodeBundle, member_directory: Path, scratch_directory: Path, *, replays_wal: bool
) -> Iterator[StoredLog]:
    """Raises `ValueError`, `OSError`, or `ConfigError` if etcd is not installed.

    etcd does not start on a damaged write-ahead log. Without `replays_wal`, it reads its database.
    """
    program = find_etcd_program(bundle)
    with contextlib.ExitStack() as stack:
        copy = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=scratch_directory)))
        # The path of a socket must be short.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for name, pattern in [("wal", "*.wal"), ("snap", "*")] if replays_wal else [("snap", "db")]:
            (copy / "member" / name).mkdir(0o700, parents=True)
            for path in (member_directory / name).glob(pattern):
                shutil.copyfile(path, copy / "member" / name / path.name)
        if not replays_wal:
            create_empty_wal(copy / "member/wal", 1, 1)
        elif not any(copy.glob("member/wal/*.wal")):
            raise ValueError("etcd's write-ahead log is missing")
        flags = [
            *("--force-new-cluster", f"--data-dir={copy.resolve()}", "--logger=zap"),
            *(f"--{kind}-client-urls=unix://{_CLIENT_SOCKET}" for kind in ("listen", "advertise")),
            *(f"--listen-peer-urls=unix://{_PEER_SOCKET}", "--log-level=error"),
            *("--heartbeat-interval=10", "--election-timeout=100"),
        ]
        with (output_path := directory / "output").open("wb") as output:
            command = [str(Path(program.path).absolute()), *flags]
            process = subprocess.Popen(
                command, cwd=directory, env=ETCD_ENVIRONMENT, stdout=output, stderr=output
            )
        stack.callback(process.wait)
        stack.callback(process.kill)
        connection = http.client.HTTPConnection("localhost")
        connection.sock = stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.sock.settimeout(_TIMEOUT_SECONDS)
        try:
            deadline = time.monotonic() + _TIMEOUT_SECONDS
            while connection.sock.connect_ex(str(directory / _CLIENT_SOCKET)):
                if process.poll() is not None or time.monotonic() > deadline:
                    raise ConnectionError
                time.sleep(_POLL_INTERVAL_SECONDS)
            yield StoredLog(connection, bundle.config.cluster_id, member_directory / "wal")
        except (ConnectionError, http.client.HTTPException):
            message = find_exit_message(output_path.read_text(errors="replace").splitlines())
            raise ValueError(f"etcd stopped: {message}") from None
