"""Fuzz targets for what nodes store: segments, manifests, commands and checkpoints."""

import contextlib
import io
import sys
import zipfile
import zlib

import msgspec

from protoblend.admin import archives
from protoblend.admin.errors import AdminError
from protoblend.admin.exports import load_export
from protoblend.admin.verification import verify_export
from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.outcomes import Period, Shortlists, Tally
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol import uploads
from protoblend.protocol.admin import Cohort, NodeAddress
from protoblend.protocol.reports import LabellingVisit, UnreliableSite
from protoblend.protocol.rounds import DeltaBase, Manifest, RoundSettings
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.replication.voters import Membership, Voter
from protoblend.runtime.memory import create_memory_file
from protoblend.storage import compression
from protoblend.storage.index import SegmentIndex, get_prefix
from protoblend.storage.records import encode_records, scan_records, split_records
from tests.support.fuzzing.files import create_member_target, open_memory_file
from tests.support.fuzzing.protocol import PAYLOADS, UPLOADS
from tests.support.fuzzing.target import Target

# msgspec raises UnicodeDecodeError for a string that is not UTF-8.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError)

ADDRESS = NodeAddress(name="node1", host="127.0.0.1", port=1, peer_port=2)
REFERENCES = [commands.UploadReference("bus-1", index, bytes(32), "a-1/2") for index in (1, 2)]
COMMANDS = [
    commands.CommitUploads(request_id=b"1", round=1, epoch=0, uploads=REFERENCES),
    commands.ChangeSites(request_id=b"2", action="enroll", site_ids=["bus-1"]),
    commands.IssueTokens(
        request_id=b"7",
        key_index=-1,
        tokens=[commands.TokenRecord("bus-1", 1, bytes(16))],
        cohorts={"bus-1": Cohort("bus", "ax200")},
        audit=commands.AuditRecord(0.0, "admin", "sites enroll", "bus-1"),
    ),
    commands.CommitReceipts(
        request_id=b"e",
        round=1,
        epoch=0,
        new=[commands.NewReceipt("bus-1", 3, 1, bytes(32), "a-1/2", 2**64 - 1)],
        unchanged=[commands.UnchangedReceipt("bus-1", 4, 1, 0, 3)],
    ),
    commands.DeleteSites(request_id=b"8", site_ids=["bus-2"]),
    commands.ChangeOperators(
        request_id=b"9",
        previous_revision=0,
        operators={"admin": commands.Operator("admin", 0.0, bytes(16), bytes(32))},
        site_key_count=1,
    ),
    commands.ChangeSettings(request_id=b"3", changes={"strategy": "fedapa"}),
    commands.AdmitDisk(request_id=b"4", epoch=0, address=ADDRESS, disk_id="other"),
    commands.RaiseVersions(request_id=b"a", epoch=0, versions=commands.NEWEST_VERSIONS),
    commands.ImportTokens(request_id=b"b", tokens=[commands.TokenRecord("bus-1", 1, bytes(16))]),
    commands.RemoveWorker(request_id=b"c", name="worker1"),
    commands.RecordAudit(
        request_id=b"d", audit=commands.AuditRecord(0.0, "admin", "rounds close", "1")
    ),
    commands.CloseRound(request_id=b"5", round=1, closed_at=600.0, is_scheduled=True),
    commands.ConfirmRound(request_id=b"y", round=2, confirmed_at=601.0),
    commands.ShiftDeadline(
        request_id=b"shift", round=2, previous_closes_at=1200.0, closes_at=4800.0
    ),
    commands.FinishRotation(request_id=b"z", rotated_for="ana", base_revision=1),
    commands.SealRound(request_id=b"6", round=1, epoch=0, manifest_digest=bytes(32)),
    commands.RecordOutcomes(
        request_id=b"7",
        period=Period(1, 1, 1, 600.0, 600.0, ((("bus", "ap1"), Tally(1, 2, 1)), (None, Tally()))),
        visits=[LabellingVisit("bus-1", "bus", "ap1", (0, 1), 1.5, "It has no labels")],
    ),
    commands.DefineSpace(
        request_id=b"g", site_id="bus-1", definition=SpaceDefinition("a-1", "columns", "1:a:b")
    ),
    commands.RecordKeyDisclosure(request_id=b"h", operator_names=["ana"]),
    *(
        commands.RecordCheckpoint(
            request_id=b"i", log_index=index, epoch=1, digest=bytes(32), oldest_index=0, base=base
        )
        for index, base in [(5, None), (9, DeltaBase(5, bytes(32)))]
    ),
    commands.RecordReport(
        request_id=b"r",
        period=Period(2, 2, 1, 1200.0, 1200.0, ((("bus", "ap1"), Tally(1, 2, 1, error_count=1)),)),
        shortlists=Shortlists([], [UnreliableSite("bus-1", "bus", "ap1", "It is stuck")], 1),
    ),
]


def create_state(applied_commands=()):
    membership = Membership(voters={"node1": Voter(ADDRESS, "disk")})
    state = create_initial_state(RoundSettings(), membership, 0.0, None)
    for command in applied_commands:
        state.apply(command)
    return state


SEGMENT = b"".join(encode_records(PAYLOADS, 0)[0])


def check_segment(content):
    """Whatever precedes them, intact records are found, and every record matches its digest."""
    with open(create_memory_file("segment"), "wb", buffering=0) as file:
        content += SEGMENT
        locations = scan_records(file.fileno(), file.write(content))
    records = {key: content[start : start + size] for key, (start, size) in locations.items()}
    assert all(uploads.compute_digest(payload) == key for key, payload in records.items())
    found_records = [
        b"".join(encode_records({key: payload}, 0)[0]) for key, payload in records.items()
    ]
    # A fuzzer that traces comparisons can wrap an intact record in another valid one.
    for key, payload in PAYLOADS.items():
        assert any(
            b"".join(encode_records({key: payload}, 0)[0]) in found for found in found_records
        )
    return True


def check_manifest(payload):
    try:
        manifest = msgspec.msgpack.decode(payload, type=Manifest)
    except DECODE_ERRORS:
        return False
    assert {len(digest) for digest in manifest.get_effective_digests().values()} <= {32}
    assert len(set(map(len, manifest.get_effective_columns()))) == 1
    assert manifest.get_site_receipts("bus-1").keys() <= set(manifest.sequences)
    return True


def check_command(entry):
    """The command is applied, and the state can still be checkpointed."""
    try:
        command = commands.decode_command(entry)
    except (*DECODE_ERRORS, RecursionError):
        return False
    state = create_state(COMMANDS[2:3])
    # Only nodes write commands, and their clocks are finite.
    if not isinstance(command, commands.CloseRound) or abs(command.closed_at) < 1e300:
        state.apply(command)
    assert decode_state(encode_state(state)).round == state.round
    return True


def check_checkpoint(payload):
    with contextlib.suppress(*DECODE_ERRORS):
        state = decode_state(payload)
        assert decode_state(encode_state(state)).sites == state.sites
        return True
    return False


def check_segment_range(content):
    """The reported size covers exactly the returned payloads."""
    payloads, size_bytes = split_records(content)
    assert split_records(content[:size_bytes]) == (payloads, size_bytes)
    assert sum(map(len, payloads)) <= size_bytes <= len(content)
    return bool(payloads)


def check_segment_index(content):
    """The checksum refuses nearly every mutation, so `content` is also tried with a valid one."""
    for candidate in (content, zlib.crc32(content[4:]).to_bytes(4, sys.byteorder) + content[4:]):
        if (index := SegmentIndex.decode(candidate)) is not None:
            assert len(index.encode()) == len(candidate)
            for digest in PAYLOADS:
                assert len(list(index.iterate_locations(get_prefix(digest)))) <= len(index)
    return index is not None


def check_compressed_payload(content):
    if (base := compression.parse_base(content)) is not None:
        assert base.digest in content
    try:
        compression.decompress_payload(content, SEGMENT)
    except ValueError:
        return False
    return True


def create_round_export():
    upload = UPLOADS[0]
    digest = bytes.fromhex(uploads.compute_upload_digest(upload))
    sketches = compute_sketch(upload).to_bytes(8, "little")
    manifest = Manifest(
        record=create_state().open_round.record,
        site_ids=["bus-1"],
        sequences=[1],
        digests=digest,
        sketches=sketches,
    )
    header = archives.ArchiveHeader(
        format_version=archives.FORMAT_VERSION, kind="round export", cluster_id="", created_at=0
    )
    members = {
        "header.json": msgspec.json.encode(header),
        "rounds/1/manifest": msgspec.msgpack.encode(manifest),
        "segments/1.uploads/2": msgspec.msgpack.encode([PAYLOADS[digest]]),
        "blend_digests.json": b'{"bus-1":"0"}',
    }
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, content in members.items():
            archive.writestr(zipfile.ZipInfo(name), content)
    return buffer.getvalue()


def check_round_export(content):
    """The seed's blend digest is wrong, so no mutation of it may pass the verification."""
    with open_memory_file(content) as path:
        try:
            verification = verify_export(load_export(path))
        except AdminError:
            return False
    assert not verification.is_verified
    return True


ROUND_EXPORT = create_round_export()
TARGETS = {
    "round-export": Target([ROUND_EXPORT], check_round_export, 300),
    "round-export-manifest": create_member_target(
        ROUND_EXPORT, "rounds/1/manifest", check_round_export
    ),
    "segment-index": Target(
        [SegmentIndex((1, 2, 3, 4), encode_records(PAYLOADS, 0)[1]).encode()], check_segment_index
    ),
    "compressed-payload": Target(
        [
            compression.compress_whole(SEGMENT),
            compression.compress_delta(SEGMENT[1:], DeltaBase(1, bytes(32)), SEGMENT),
        ],
        check_compressed_payload,
    ),
    "segment": Target([SEGMENT], check_segment),
    "segment-range": Target([SEGMENT], check_segment_range, 500),
    "manifest": Target(
        [msgspec.msgpack.encode(create_state(COMMANDS[:4]).open_round.build_manifest())],
        check_manifest,
    ),
    "command": Target(list(map(commands.encode_command, COMMANDS)), check_command),
    "checkpoint": Target(
        [
            encode_state(msgspec.structs.replace(create_state(COMMANDS), feature_level=level))
            for level in (2, 4, 5)
        ],
        check_checkpoint,
    ),
}
