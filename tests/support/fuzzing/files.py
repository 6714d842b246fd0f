"""Fuzz targets for the files that users supply, and for a site's state."""

import contextlib
import functools
import hashlib
import io
import re
import tempfile
import zipfile
import zlib
from datetime import UTC
from datetime import time as ClockTime
from pathlib import Path

import msgspec
import numpy as np

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.issued import IssuedCertificates
from protoblend.admin.provisioning.replacements import Replacement, ReplacementRecord
from protoblend.admin.provisioning.site_list import read_sites
from protoblend.config.cutoffs import Cutoffs
from protoblend.config.node import ConfigError, load_toml
from protoblend.control.archive.lost_records import LostRecords, SavedLosses
from protoblend.csv_input.cells import AmbiguousInputError
from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.rows import Row, RowReader
from protoblend.evaluation.fleet_csv import load_fleet_csv
from protoblend.evaluation.fleet_file import load_fleet_file
from protoblend.protocol import limits
from protoblend.protocol.certificates import (
    format_cutoff_name,
    format_withdrawal_name,
    parse_cutoff_name,
    parse_withdrawal_names,
)
from protoblend.replication.replicator import MissingRecordsError
from protoblend.reporting.absent_sites import AbsentSites
from protoblend.reporting.cache_file import CacheFile
from protoblend.reporting.dashboard.activity import SavedActivity
from protoblend.runtime.memory import create_memory_file
from protoblend.site.agent.future_lines import FileTimes
from protoblend.site.agent.label_file import read_label_file
from protoblend.site.agent.label_table import LabelOptions
from protoblend.site.client.state import Outbox
from protoblend.site.encoder import create_encoder
from protoblend.site.errors import StateError
from protoblend.site.joining import IDENTITY_FILE, Identity, Joiner, JoinToken
from protoblend.site.labels import LabelResult, create_periods
from protoblend.site.onnx_encoder import OnnxEncoder, load_encoder
from protoblend.site.spaces import apply_plan, plan_space
from protoblend.site.state import (
    backups,
    label_import,
    open_requests,
    record_log,
    remote_calls,
    row_history,
)
from protoblend.site.state.store import SiteStore
from protoblend.storage.segments import SegmentKey
from tests.support.fleet_files import create_fleet_arrays
from tests.support.fuzzing.target import Target
from tests.support.onnx_models import build_model


@contextlib.contextmanager
def open_memory_file(content=b""):
    """Yield the path of a file that holds `content`."""
    with open(create_memory_file("fuzzed"), "wb", buffering=0) as file:
        file.write(content)
        yield Path(f"/proc/self/fd/{file.fileno()}")


def encode_archive(arrays, save=np.savez):
    save(buffer := io.BytesIO(), **arrays)
    return buffer.getvalue()


def create_member_target(archive, name, check):
    """Mutate the member `name` of a zip `archive`, whose checksum would refuse the mutation."""
    with zipfile.ZipFile(io.BytesIO(archive)) as source:
        members = {member: source.read(member) for member in source.namelist()}

    def check_member(content):
        with zipfile.ZipFile(buffer := io.BytesIO(), "w") as output:
            for member, value in (members | {name: content}).items():
                output.writestr(member, value)
        return check(buffer.getvalue())

    return Target([members[name]], check_member, 200)


def check_encoder(content):
    try:
        with open_memory_file(content) as path:
            encoder = load_encoder(path)
    except ValueError:
        return False
    embeddings = encoder.encode(np.ones((2, encoder.feature_count)))
    assert embeddings.shape == (2, encoder.dimension)
    assert isinstance(encoder, OnnxEncoder) or np.isfinite(embeddings).all()
    return True


def check_site_list(content):
    try:
        with open_memory_file(content) as path:
            sites = read_sites(path, ["room", "note"] if len(content) % 2 else None)
    except AdminError:
        return False
    assert all(site_id.isascii() and site_id.isprintable() for site_id in sites)
    return True


def create_fleet_check(load_fleet):
    def check_fleet(content):
        try:
            with open_memory_file(content) as path:
                fleet = load_fleet(path)
        except ValueError:
            return False
        for site in map(fleet.load_site, range(fleet.site_count)):
            assert len(site.train_features) == len(site.train_labels)
            assert np.isfinite(site.train_features).all()
            assert np.isfinite(site.test_features).all()
            assert set(site.train_labels) <= set(range(limits.CLASS_COUNT))
        return True

    return check_fleet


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
        try:
            rows = [row for row in reader if isinstance(row, Row)]
        except AmbiguousInputError:
            return False
        results.append([row._replace(features=row.features.tolist()) for row in rows])
    assert results[0] == results[1]
    for row in rows:
        assert np.isfinite(np.float32([*row.features, row.time[0] if row.time else 0])).all()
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
        try:
            records = record_log.read_log(io.BytesIO(content), "fuzzed").records
        except StateError:
            # A fuzzer that traces comparisons can write a valid header of another format version.
            return False
        assert records in [{}, *states]
        return bool(records)

    return Target([seed], check_site_state)


def create_site_backup_target():
    """Mutate the records of a site's backup, whose checksum would refuse the mutation."""
    with tempfile.TemporaryDirectory() as directory, SiteStore(Path(directory, "state")) as store:
        store.set_encoder(create_encoder(3))
        store.model.add_samples(np.eye(3), [0, 1, 2])
        label_import.import_labels(store, create_periods([0, 60, 3600], [3, 4, 5], None, 900, "a"))
        store.set_outbox(Outbox(pending=store.model.build_upload()))
        store.save()
        backups.write_backup(store.directory, path := Path(directory, "backup"))
        magic, _, rest = path.read_bytes().partition(b"\n")

    def check_site_backup(payload):
        content = magic + b"\n" + hashlib.sha256(payload).digest() + payload
        with tempfile.TemporaryDirectory() as directory, open_memory_file(content) as path:
            try:
                sample_count = backups.restore_backup(path, Path(directory))
            except StateError:
                assert not record_log.RecordLog(Path(directory)).load()
                return False
            with SiteStore(directory) as store:
                assert len(store.model.get_samples()[1]) == sample_count
        return True

    return Target([rest[32:]], check_site_backup, 200)


def check_identity_file(content):
    """A site sends either a well-formed token of its own or, to join anew, the join token."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, IDENTITY_FILE).write_bytes(content)
        token = Joiner("a", JoinToken("join"), Path(directory))()
    assert re.fullmatch(r"join|pb1\.YQ\.[1-9]\d*\.[0-9a-f]{64}", token)
    return token != "join"


def check_label_file(content):
    try:
        stream = io.StringIO(content.decode(errors="replace"), newline=None)
        options = LabelOptions(
            time_marks="end", in_columns=["in"], out_columns=["out"], daily_reset=ClockTime(3)
        )
        has_passages = content.startswith(b"in")
        labels = read_label_file(
            stream,
            ColumnOptions(time_zone=UTC),
            options if has_passages else None,
            file_times=FileTimes(1_800_000_450, 1_800_000_450),
        )
    except ValueError:
        return False
    assert (np.diff(np.ravel(labels.periods)) >= 0).all()
    assert set(labels.labels) <= set(range(-1, limits.CLASS_COUNT))
    return True


def create_row_history_target():
    times = np.arange(3.0)
    with tempfile.TemporaryDirectory() as directory:
        history = row_history.RowHistory(Path(directory), 2)
        history.add_rows(np.float32([times, -times]).T, times)
        history.write_rows()
        seed = Path(directory, row_history.FILE_NAME).read_bytes()

    def check_row_history(content):
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, row_history.FILE_NAME).write_bytes(content)
            history = row_history.RowHistory(Path(directory), 2)
            rows = list(history.read_rows(history.read_times()))
            history.expire_rows(dict.fromkeys(history.expire_rows({}), 0.0))
        assert all(row.tolist() == [time, -time] for time, row in rows)
        return bool(rows)

    return Target([seed], check_row_history, 200)


def check_remote_call(prefix, result_type, content):
    """Any call gets a result, and leaves a state that opens."""
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, f"{prefix}-1.request")).write_bytes(content)
        with SiteStore(directory) as store:
            store.set_encoder(create_encoder(3))
            store.row_history.add_rows(np.eye(3, dtype=np.float32), np.arange(3.0))
            remote_calls.answer_call(
                path,
                functools.partial(label_import.import_labels, store),
                functools.partial(open_requests.issue_requests, store),
            )
            store.import_records(dict(store.export_records()))
        result = path.with_suffix(".result").read_bytes()
    return isinstance(msgspec.msgpack.decode(result, type=result_type | str), result_type)


def create_definition_target():
    encoder, names = create_encoder(4), ["c", "a", "d", "b"]
    [definition] = plan_space(encoder, sorted(names), {})[1]

    def check_definition(content):
        """Whatever another site has defined, no feature is lost."""
        plan, _ = plan_space(encoder, names, {definition.key: content.decode(errors="replace")})
        assert sorted(apply_plan(encoder, plan).encode([[3, 1, 4, 2]])[0]) == [1, 2, 3, 4]
        has_same_names = content.startswith(definition.value.rpartition(":")[0].encode())
        assert has_same_names or plan.space != encoder.space
        return has_same_names

    return Target([definition.value.encode()], check_definition)


LABEL_REQUEST = msgspec.msgpack.encode(create_periods([0, 1, 2], [3, None, 5], None, 900, "a.csv"))
LABEL_FILES = [
    b"in,out,service_date,end\n2,0,20270108,23:30\n0,1,20270108,24:00\n1,,20270108,27:30\n",
    b"time,label\n2027-01-08 09:00,3\n1799400000,\n20270108101500,0\n",
    b'Date;From;To;Label;Room\n08.01.2027;9:00;9:30;2;"a"\n08.01.2027;9:15;10:00;2;a\n',
]
AGENT_INPUTS = [
    b"time,a,b,label\n2027/01/08 1:25 PM,0.5,-2e3,3\n20270108,1,4,\n1.8e12,1,4,0\n",
    b'sep=;\nid;label;a;b;note\n7;20;0,5;1;"wet"\n7;;1;2;dry\n',
]
SITE_LIST = b'Sites\nSite ID;room type;hardware\nbus-1;bus;"ap;1"\r\nbus-2;;\nbus-1;bus;\n'
FLEET_CSV = (
    b"site,time,hardware,tag_floor,label,a,b\nx,2027-01-08 09:00Z,ap,3,1,2,20\n"
    b"x,2027-01-08 09:01Z,,,,1,10\ny,1799485200,ap,,4,8,-8e1\nx,2027-01-09T09:00:10Z,,,2,6,60\n"
)
ENCODER_ARRAYS = {"format": "protoblend-encoder", "format_version": 1} | create_encoder(
    3
).to_arrays()
ENCODER_FILES = [encode_archive(ENCODER_ARRAYS, save) for save in (np.savez, np.savez_compressed)]
FLEET_FILE = encode_archive(create_fleet_arrays(site_count=2, feature_count=1), np.savez_compressed)
check_fleet_file = create_fleet_check(load_fleet_file)


def check_cutoff_file(content):
    with open_memory_file(content) as path:
        try:
            cutoffs = load_toml(path, Cutoffs)
        except ConfigError:
            return False
    for cutoff_time in cutoffs.times.values():
        assert parse_cutoff_name(format_cutoff_name(cutoff_time)) == cutoff_time
    return True


def check_issued_file(content):
    with open_memory_file(content) as path:
        try:
            issued = load_toml(path, IssuedCertificates)
        except ConfigError:
            return False
    for start_time in issued.start_times:
        assert parse_cutoff_name(format_cutoff_name(start_time + 1)) == start_time + 1
    return True


def check_withdrawal_name(content):
    name = content.decode(errors="replace")
    fingerprints = parse_withdrawal_names([name])
    assert [format_withdrawal_name(item) for item in fingerprints] in ([], [name])
    return bool(fingerprints)


def check_replacements_file(content):
    with open_memory_file(content) as path:
        try:
            record = load_toml(path, ReplacementRecord)
        except ConfigError:
            return False
    assert msgspec.toml.decode(msgspec.toml.encode(record), type=ReplacementRecord) == record
    return True


def check_lost_records_file(content):
    key = SegmentKey("uploads", 1)
    with open_memory_file(content) as path:
        records = LostRecords(Path(path))
    assert not records.has_records(MissingRecordsError(key, {b"other" * 7}, set(), {}))
    return bool(records._digests)


def create_cache_target(content):
    def check_cache_file(file_content):
        with open_memory_file(zlib.compress(file_content)) as path:
            decoded = CacheFile(Path(path), type(content)).read_content()
        assert decoded is None or decoded.format_version == 1
        return decoded is not None

    return Target([msgspec.msgpack.encode(content)], check_cache_file, 300)


REPLACEMENTS = msgspec.toml.encode(
    ReplacementRecord(replacements=[Replacement("node1", "0a" * 32, "1b" * 8)])
)
TARGETS = {
    "activity-file": create_cache_target(SavedActivity(latency_counts_by_round={1: {0.5: 3}})),
    "absent-sites-file": create_cache_target(
        AbsentSites(site_ids=[b"bus"], rounds=bytes(8), records=bytes(24))
    ),
    "lost-records-file": Target(
        [msgspec.msgpack.encode(SavedLosses(segments=[(("uploads", 1), {bytes(32)})]))],
        check_lost_records_file,
        300,
    ),
    "replacements-file": Target([REPLACEMENTS], check_replacements_file, 300),
    "issued-file": Target([b"start_times = [1799431653, 1799431654]\n"], check_issued_file, 300),
    "withdrawal-name": Target(
        [format_withdrawal_name("0f" * 32).encode()], check_withdrawal_name, 1000
    ),
    "cutoff-file": Target([b'[times]\n"protoblend CA 1" = 1799431653\n'], check_cutoff_file, 300),
    "agent-input": Target(AGENT_INPUTS, check_agent_input),
    "site-state": create_site_state_target(),
    "site-backup": create_site_backup_target(),
    "site-identity": Target(
        [msgspec.json.encode(Identity("0a" * 32, 1234, site_id="a"))], check_identity_file, 1000
    ),
    "label-file": Target(LABEL_FILES, check_label_file, 500),
    "label-request": Target(
        [LABEL_REQUEST], functools.partial(check_remote_call, "labels", LabelResult), 200
    ),
    "request-query": Target(
        [msgspec.msgpack.encode(open_requests.RequestQuery(4))],
        functools.partial(check_remote_call, "query", open_requests.RequestList),
        100,
    ),
    "space-definition": create_definition_target(),
    "row-history": create_row_history_target(),
    "site-list": Target([SITE_LIST], check_site_list, 500),
    "fleet-csv": Target([FLEET_CSV], create_fleet_check(load_fleet_csv), 300),
    "fleet-file": Target([FLEET_FILE], check_fleet_file, 300),
    "fleet-array": create_member_target(FLEET_FILE, "train_features.npy", check_fleet_file),
    "encoder-file": Target(ENCODER_FILES, check_encoder, 400),
    "encoder-array": create_member_target(ENCODER_FILES[0], "weights.npy", check_encoder),
    "encoder-onnx": Target([build_model()], check_encoder, 100),
}
