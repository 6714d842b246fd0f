"""Fuzz targets for every decoder: seed inputs, and a check that must hold for any bytes.

`tests/unit/test_decoders.py` runs them briefly. For a coverage-guided run, install atheris and run
`python -m tests.support.run_fuzzer TARGET -max_total_time=60 -rss_limit_mb=512`.
"""

import contextlib
import io
import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import msgspec
import numpy as np

from protoblend.commit_log import commands
from protoblend.commit_log.initial_state import create_initial_state
from protoblend.commit_log.outcomes import Period, Tally
from protoblend.commit_log.snapshots import decode_state, encode_state
from protoblend.commit_log.voters import Membership, Voter
from protoblend.protocol import limits, tokens, uploads
from protoblend.protocol.admin import AuditEntry, Cohort, NodeAddress
from protoblend.protocol.blends import Blend, decode_blend, encode_blend
from protoblend.protocol.deltas import decode_delta, encode_delta
from protoblend.protocol.errors import ProblemError, decode_problem
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.protocol.reports import LabellingVisit
from protoblend.protocol.rounds import Manifest, RoundSettings
from protoblend.site.agent.rows import Row, RowReader
from protoblend.site.client.requests import AttemptFailedError, build_blend_request
from protoblend.site.state import record_log
from protoblend.storage.records import encode_records, scan_records

MEDIA_TYPES = {"json": JSON_MEDIA_TYPE, "msgpack": MSGPACK_MEDIA_TYPE}
# msgspec raises UnicodeDecodeError for a string that is not UTF-8.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError)

UPLOADS = [
    uploads.create_upload("a-1", [4, 0], [5, 9], [[0.1, -2], [3, 4e30]], {"hardware": "äp"}),
    uploads.create_upload("a-1", [], [], [], {"room_type": "bus"}),
]
BLEND = Blend("bus-1", 7, "a-1", "0" * 64, (0, 4), UPLOADS[0].prototypes, (3.0, 9.5))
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
        audit=AuditEntry(0.0, "admin", "sites enroll", "bus-1"),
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
    commands.CloseRound(request_id=b"5", round=1, closed_at=600.0, is_scheduled=True),
    commands.SealRound(request_id=b"6", round=1, epoch=0, manifest_digest=bytes(32)),
    commands.RecordOutcomes(
        request_id=b"7",
        period=Period(1, 1, 1, 600.0, 600.0, ((("bus", "ap1"), Tally(1, 2, 1)), (None, Tally()))),
        visits=[LabellingVisit("bus-1", "bus", "ap1", (0, 1), 1.5, "It has no labels")],
    ),
]


class Target(NamedTuple):
    seeds: list[bytes]
    # Returns whether the input was accepted.
    check: Callable[[bytes], bool]


def create_state(applied_commands=()):
    membership = Membership(voters={"node1": Voter(ADDRESS, "disk")})
    state = create_initial_state(RoundSettings(), membership, 0.0, None)
    for command in applied_commands:
        state.apply(command)
    return state


def check_refusal(error):
    assert 400 <= error.code.status < 500
    assert len(msgspec.json.encode(error.detail)) < 4000


def create_upload_target(media_type):
    def check_upload(body):
        try:
            upload = uploads.decode_upload(body, media_type)
        except ProblemError as error:
            check_refusal(error)
            return False
        assert np.isfinite(upload.get_prototypes()).all()
        assert list(upload.classes) == sorted({*upload.classes} & {*range(limits.CLASS_COUNT)})
        assert all(count >= limits.MIN_SAMPLE_COUNT for count in upload.sample_counts)
        assert uploads.decode_canonical(uploads.encode_canonical(upload)) == upload
        for other in MEDIA_TYPES.values():
            assert uploads.decode_upload(uploads.encode_upload(upload, other), other) == upload
        return True

    return Target([uploads.encode_upload(upload, media_type) for upload in UPLOADS], check_upload)


def check_blend_response(body):
    """What the SDK accepts as a blend has one row and one support value for each class."""
    request = build_blend_request(BLEND.site_id, after=0, wait_seconds=0)
    try:
        blend = request.parse_response(SimpleNamespace(status=200, body=body))
    except AttemptFailedError:
        return False
    assert len(blend.get_prototypes()) == len(blend.classes) == len(blend.support)
    return True


def check_json_blend(body):
    """Only the simulator reads these. NumPy raises ValueError for rows of different lengths."""
    try:
        with np.errstate(over="ignore"):
            decode_blend(body, JSON_MEDIA_TYPE)
    except (msgspec.DecodeError, ValueError, RecursionError):
        return False
    return True


def check_canonical_upload(payload):
    try:
        upload = uploads.decode_canonical(payload)
    except ValueError:
        return False
    assert upload.get_prototypes().shape == (len(upload.sample_counts), upload.dimension)
    return True


PAYLOADS = {uploads.compute_digest(data): data for data in map(uploads.encode_canonical, UPLOADS)}
SEGMENT = b"".join(encode_records(PAYLOADS, 0)[0])


def check_segment(content):
    """Whatever precedes them, intact records are found, and every record matches its digest."""
    with open(os.memfd_create("segment"), "wb", buffering=0) as file:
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
    assert manifest.get_site_receipts("bus-1").keys() <= set(manifest.sequences)
    return True


def check_command(entry):
    """The command is applied, and the state can still be checkpointed."""
    try:
        command = commands.decode_command(entry)
    except (*DECODE_ERRORS, RecursionError):
        return False
    state = create_state()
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


def check_site_token(token):
    try:
        site_id, generation = tokens.parse_site_token(token)
    except ValueError:
        return False
    canonical_token = tokens.create_site_token(b"key", site_id, generation)
    assert tokens.parse_site_token(canonical_token) == (site_id, generation)
    return True


def check_delta(content):
    """Checksums refuse nearly every mutated delta, so `content` is also tried as a body."""
    try:
        assert len(decode_delta(content, SEGMENT)) <= limits.MAX_BODY_SIZE_BYTES
    except ProblemError as error:
        check_refusal(error)
    return decode_delta(encode_delta(content, SEGMENT), SEGMENT) == content


def check_problem(body):
    return decode_problem(body) is not None


def check_agent_input(content):
    """Both ways of parsing a row agree, and a valid row is finite and in range."""
    results = []
    for has_fast_path in True, False:
        try:
            reader = RowReader(io.StringIO(content.decode(errors="replace"), newline=None))
        except ValueError:
            return False
        if not has_fast_path:
            reader._parse_plain_row = lambda text: None
        rows = [row for row in reader if isinstance(row, Row)]
        results.append([row._replace(features=row.features.tolist()) for row in rows])
    assert results[0] == results[1]
    for row in rows:
        assert np.isfinite(np.float32([*row.features, row.time or 0])).all()
        assert row.label in (None, *range(limits.CLASS_COUNT))
    return bool(rows)


def create_site_state_target():
    states = [{"a": b"1"}, {"a": b"1", "b": b"2"}, {"c": b"3"}]
    with tempfile.TemporaryDirectory() as directory:
        log = record_log.RecordLog(Path(directory))
        for state in states:
            log.save(state)
        seed = Path(directory, record_log.FILE_NAMES[0]).read_bytes()

    def check_site_state(content):
        records = record_log.read_log(io.BytesIO(content), "fuzzed").records
        assert records in [{}, *states]
        return bool(records)

    return Target([seed], check_site_state)


AGENT_INPUTS = [
    b"time,a,b,label\n2027/01/08 1:25 PM,0.5,-2e3,3\n20270108,1,4,\n1.8e12,1,4,0\n",
    b'sep=;\nid;label;a;b;weather\n7;20;0,5;1;"wet"\n7;;1;2;dry\n',
]

TARGETS = {
    "delta": Target([encode_delta(SEGMENT[1:], SEGMENT)], check_delta),
    "problem": Target([b'{"title":"a","status":409,"code":"b","detail":"c"}'], check_problem),
    "agent-input": Target(AGENT_INPUTS, check_agent_input),
    "site-state": create_site_state_target(),
    "site-token": Target([tokens.create_site_token(b"key", "bus-1", 7)], check_site_token),
    **{f"upload-{name}": create_upload_target(media) for name, media in MEDIA_TYPES.items()},
    "blend-json": Target([encode_blend(BLEND, JSON_MEDIA_TYPE)], check_json_blend),
    "blend-msgpack": Target([encode_blend(BLEND)], check_blend_response),
    "canonical-upload": Target(list(PAYLOADS.values()), check_canonical_upload),
    "segment": Target([SEGMENT], check_segment),
    "manifest": Target(
        [msgspec.msgpack.encode(create_state(COMMANDS[:1]).open_round.build_manifest())],
        check_manifest,
    ),
    "command": Target(list(map(commands.encode_command, COMMANDS)), check_command),
    "checkpoint": Target([encode_state(create_state(COMMANDS))], check_checkpoint),
}
