"""The directory that holds one driver's history.

header.json                    the `Header`
part-N.records                 one process's `Batch` records: u32 size, then MessagePack
part-N.payloads                canonical uploads that cannot be regenerated
manifest-ROUND-DIGEST.msgpack  each distinct manifest that a node returned for the round
"""

import struct
from collections.abc import Iterator
from pathlib import Path

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.protocol.rounds import Manifest
from protoblend.protocol.uploads import compute_digest
from protoblend.runtime.files import write_file
from protoblend.simulation.history.records import Batch, Header, PayloadLocation

_HEADER_FILE = "header.json"
_FRAME_SIZE = struct.Struct("<I")


class HistoryError(AdminError):
    """A history is incomplete or damaged, so it cannot be checked."""


class HistoryPart:
    """The records of one driver process. All records of a site are in one part."""

    def __init__(self, records_path: Path) -> None:
        self.records_path = records_path
        self.payloads_path = records_path.with_suffix(".payloads")

    def append_batch(self, batch: Batch, payloads: dict[bytes, bytes]) -> None:
        """Store `payloads` (canonical uploads by digest), and `batch` with their locations."""
        with self.payloads_path.open("ab") as file:
            for digest, payload in payloads.items():
                batch.payloads[digest] = PayloadLocation(file.tell(), len(payload))
                file.write(payload)
        frame = msgspec.msgpack.encode(batch)
        with self.records_path.open("ab") as file:
            file.write(_FRAME_SIZE.pack(len(frame)) + frame)

    def read_batches(self) -> Iterator[Batch]:
        with self.records_path.open("rb") as file:
            while prefix := file.read(_FRAME_SIZE.size):
                try:
                    (size_bytes,) = _FRAME_SIZE.unpack(prefix)
                    yield msgspec.msgpack.decode(file.read(size_bytes), type=Batch)
                except (struct.error, msgspec.DecodeError) as error:
                    raise HistoryError(f"{self.records_path} is damaged: {error}") from None

    def read_payload(self, location: PayloadLocation) -> bytes:
        with self.payloads_path.open("rb") as file:
            file.seek(location.offset)
            return file.read(location.size_bytes)


class History:
    """Reads and writes one history directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def create_directory(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        if any(self.directory.iterdir()):
            raise HistoryError(f"history directory {self.directory} is not empty")

    def get_part(self, index: int) -> HistoryPart:
        return HistoryPart(self.directory / f"part-{index}.records")

    def write_header(self, header: Header) -> None:
        write_file(self.directory / _HEADER_FILE, msgspec.json.encode(header))

    def read_header(self) -> Header:
        path = self.directory / _HEADER_FILE
        try:
            return msgspec.json.decode(path.read_bytes(), type=Header)
        except OSError as error:
            raise HistoryError(
                f"cannot read {path}: {error.strerror}; a driver writes it when it finishes"
            ) from None
        except msgspec.DecodeError as error:
            raise HistoryError(f"{path}: {error}") from None

    def list_parts(self) -> list[HistoryPart]:
        """Return the part of each site process and, last, that of their coordinator."""
        parts = [self.get_part(index) for index in range(len(self.read_header().processes) + 1)]
        for part in parts:
            if not part.records_path.is_file():
                raise HistoryError(f"{part.records_path} is missing")
        return parts

    def write_manifest(self, manifest: Manifest) -> None:
        body = msgspec.msgpack.encode(manifest)
        name = f"manifest-{manifest.record.round}-{compute_digest(body).hex()[:16]}.msgpack"
        (self.directory / name).write_bytes(body)

    def list_manifest_paths(self) -> Iterator[tuple[int, Path]]:
        """Yield (round, path). Files with equal names have equal contents."""
        for path in sorted(self.directory.glob("manifest-*-*.msgpack")):
            yield int(path.name.split("-")[1]), path


def read_manifest(path: Path) -> Manifest:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=Manifest)
    except msgspec.DecodeError as error:
        raise HistoryError(f"{path} is damaged: {error}") from None
