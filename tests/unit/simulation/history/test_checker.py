"""Each rule fails on a history that is doctored to break it, and passes on the original."""

import msgspec
import pytest

from protoblend.aggregation import PreparedRound
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.protocol.rounds import Manifest, RoundRecord, RoundSettings, compute_input_digest
from protoblend.protocol.uploads import compute_digest, encode_canonical
from protoblend.simulation.history import round_rules
from protoblend.simulation.history.checker import check_histories
from protoblend.simulation.history.files import History, HistoryError
from protoblend.simulation.history.records import (
    NO_ANSWER,
    Batch,
    Exchange,
    Header,
    Operation,
    ProcessSummary,
)
from protoblend.simulation.history.violations import Rule
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload

SITE_IDS = [f"site-{index}" for index in range(6)]
SITE = SITE_IDS[0]
NODE = "https://node"
OTHER_DIGEST = b"x" * 32
# Round r is open from 100 * r to 100 * (r + 1).
ROUNDS = (1, 2)


class HistoryBuilder:
    """A correct history of six sites and two rounds, whose parts a test can change."""

    def __init__(self):
        self.batch = Batch()
        self.payloads = {}
        self.uploads = {}
        self.manifests = []
        self.header = Header(
            scenario="steady",
            settings=RoundSettings(),
            first_round=1,
            first_measured_round=1,
            last_round=2,
            finished_at=1000.0,
            processes=[
                ProcessSummary(
                    site_count=len(SITE_IDS),
                    cpu_seconds=1,
                    wall_seconds=2,
                    peak_memory_bytes=3,
                    loop_lag_p99_seconds=0,
                    loop_lag_max_seconds=0,
                )
            ],
        )
        for round_number in ROUNDS:
            self._add_round(round_number)

    def _add_round(self, round_number):
        opened_at, closed_at = 100.0 * round_number, 100.0 * (round_number + 1)
        self.add("round", opened_at + 1, 200, answer_round=round_number, seconds_until_close=99.0)
        uploads = self.uploads[round_number] = {}
        digests = {}
        for index, site_id in enumerate(SITE_IDS):
            recipe = UploadRecipe(0, index, round_number, "typical")
            uploads[site_id] = generate_upload(recipe)
            payload = encode_canonical(uploads[site_id])
            digest = digests[site_id] = compute_digest(payload)
            if index % 2:
                self.batch.recipes[digest] = recipe
            else:
                self.payloads[digest] = payload
            self.add_receipt(opened_at + 10, 201, round_number, 1, digest, site_id)
        record = RoundRecord(round=round_number, strategy="fedapa")
        self.manifests.append(
            Manifest(
                record=record,
                site_ids=SITE_IDS,
                sequences=[1] * len(SITE_IDS),
                digests=b"".join(digests.values()),
            )
        )
        input_digest = compute_input_digest(digests.items())
        blends = PreparedRound(record, uploads, input_digest).compute_blends(SITE_IDS)
        for index, blend in enumerate(blends):
            body = encode_blend(blend, JSON_MEDIA_TYPE) if index % 2 else encode_blend(blend)
            self.add(
                "blend",
                closed_at + 1,
                200,
                blend.site_id,
                answer_site_id=blend.site_id,
                answer_round=round_number,
                answer_digest=compute_digest(body),
                input_digest=bytes.fromhex(input_digest),
                is_json=bool(index % 2),
            )
            self.batch.operations.append(
                Operation("blend", blend.site_id, opened_at + 11, closed_at + 2, round_number)
            )

    def add(self, kind, started_at, status, site_id=SITE, **fields):
        """Add an exchange that takes one second."""
        exchange = Exchange(kind, site_id, NODE, started_at, started_at + 1, status, **fields)
        self.batch.exchanges.append(exchange)
        return exchange

    def add_receipt(self, started_at, status, round_number, sequence, digest, site_id=SITE):
        key = {"round": round_number, "sequence": sequence, "upload_digest": digest}
        answer = {
            "answer_round": round_number,
            "answer_sequence": sequence,
            "answer_digest": digest,
        }
        return self.add(
            "upload", started_at, status, site_id, answer_site_id=site_id, **key, **answer
        )

    def add_refusal(self, kind, started_at, status, code, key=(1, 1), digest=OTHER_DIGEST):
        fields = {"round": key[0], "sequence": key[1], "upload_digest": digest}
        self.add(kind, started_at, status, code=code, **fields)

    def find(self, kind, round_number):
        """Return the first site's exchange of `kind` that was answered with `round_number`."""
        return next(
            exchange
            for exchange in self.batch.exchanges
            if (exchange.kind, exchange.site_id, exchange.answer_round)
            == (kind, SITE, round_number)
        )

    def repeat(self, kind, round_number, started_at, /, **changes):
        original = self.find(kind, round_number)
        times = {"started_at": started_at, "finished_at": started_at + 1}
        self.batch.exchanges.append(msgspec.structs.replace(original, **times, **changes))

    def get_digest(self, round_number):
        return self.find("upload", round_number).upload_digest

    def change_manifest(self, **changes):
        self.manifests[0] = msgspec.structs.replace(self.manifests[0], **changes)

    def delay_last_blend(self, delivered_at):
        operation = next(op for op in self.batch.operations if (op.site_id, op.round) == (SITE, 2))
        operation.finished_at = delivered_at

    def write(self, directory):
        history = History(directory)
        history.create_directory()
        history.get_part(0).append_batch(self.batch, self.payloads)
        history.get_part(1).append_batch(Batch(), {})
        for manifest in self.manifests:
            history.write_manifest(manifest)
        history.write_header(self.header)
        return directory


@pytest.fixture
def builder():
    return HistoryBuilder()


def test_correct_history_passes_with_its_latencies(builder, tmp_path):
    report = check_histories([builder.write(tmp_path)])

    assert report.passed
    assert [row.checked_blend_count for row in report.rounds] == [6, 6]
    assert (report.close_to_blend.count, report.close_to_blend.max_seconds) == (12, 2.0)


def send_conflict_without_winner(h):
    h.add_refusal("upload", 120, NO_ANSWER, "timeout", (1, 2), b"y" * 32)
    h.add_refusal("upload", 130, 409, "sequence_conflict", (1, 2))
    h.add_refusal("receipt", 400, 404, "receipt_not_found", (1, 2))


def deny_receipt_after_close(h):
    h.find("upload", 1).finished_at = 260
    h.add_refusal("receipt", 250, 404, "receipt_not_found")


DEFECTS = {
    "receipt disappears": (
        Rule.LOST_UPLOAD,
        lambda h: h.add_refusal("receipt", 400, 404, "receipt_not_found"),
    ),
    "receipt expires early": (
        Rule.LOST_UPLOAD,
        lambda h: h.add_refusal("receipt", 400, 410, "receipt_expired"),
    ),
    "manifest lacks an upload": (
        Rule.LOST_UPLOAD,
        lambda h: h.change_manifest(
            site_ids=SITE_IDS[1:], sequences=[1] * 5, digests=h.manifests[0].digests[32:]
        ),
    ),
    "manifest has other content": (
        Rule.LOST_UPLOAD,
        lambda h: h.change_manifest(digests=OTHER_DIGEST + h.manifests[0].digests[32:]),
    ),
    "manifest has an extra upload": (
        Rule.PHANTOM_UPLOAD,
        lambda h: h.change_manifest(
            site_ids=[SITE, *SITE_IDS],
            sequences=[0] + [1] * 6,
            digests=OTHER_DIGEST + h.manifests[0].digests,
        ),
    ),
    "receipt precedes its upload": (
        Rule.PHANTOM_UPLOAD,
        lambda h: h.repeat("upload", 1, 105, kind="receipt", status=200),
    ),
    "receipt has another key": (
        Rule.WRONG_RECEIPT,
        lambda h: h.repeat("upload", 1, 120, status=200, answer_sequence=2),
    ),
    "other content gets the first receipt": (
        Rule.WRONG_RECEIPT,
        lambda h: h.repeat("upload", 1, 120, status=200, upload_digest=OTHER_DIGEST),
    ),
    "resend is created again": (Rule.RESEND_NOT_IDEMPOTENT, lambda h: h.repeat("upload", 1, 120)),
    "two contents win": (
        Rule.TWO_CONTENTS_FOR_KEY,
        lambda h: h.add_receipt(110.5, 201, 1, 1, OTHER_DIGEST),
    ),
    "acknowledged content is refused as stale": (
        Rule.FALSE_NEGATIVE,
        lambda h: h.add_refusal("upload", 250, 410, "round_closed", digest=h.get_digest(1)),
    ),
    "acknowledged content is refused as a conflict": (
        Rule.FALSE_NEGATIVE,
        lambda h: h.add_refusal("upload", 120, 409, "sequence_conflict", digest=h.get_digest(1)),
    ),
    "conflict has no winner": (Rule.FALSE_NEGATIVE, send_conflict_without_winner),
    "open round is reported as not open": (
        Rule.FALSE_NEGATIVE,
        lambda h: h.add_refusal("upload", 105, 409, "round_not_open", digest=h.get_digest(1)),
    ),
    "committed upload is absent after the close": (Rule.FALSE_NEGATIVE, deny_receipt_after_close),
    "blend expires early": (
        Rule.FALSE_NEGATIVE,
        lambda h: h.add("blend", 400, 410, code="blend_expired"),
    ),
    "closed round accepts an upload": (
        Rule.CLOSED_ROUND_CHANGED,
        lambda h: h.add_receipt(250, 201, 1, 0, OTHER_DIGEST),
    ),
    "manifest changes": (
        Rule.CLOSED_ROUND_CHANGED,
        lambda h: h.manifests.append(msgspec.structs.replace(h.manifests[0], sequences=[2] * 6)),
    ),
    "blend has other bytes": (
        Rule.WRONG_BLEND,
        lambda h: h.repeat("blend", 2, 400, answer_digest=OTHER_DIGEST),
    ),
    "blend is another site's": (
        Rule.WRONG_BLEND,
        lambda h: h.repeat("blend", 2, 400, answer_site_id=SITE_IDS[1]),
    ),
    "blend comes from other uploads": (
        Rule.PARTIAL_ROUND,
        lambda h: h.repeat("blend", 2, 400, input_digest=OTHER_DIGEST),
    ),
    "version goes backward": (Rule.VERSION_REGRESSION, lambda h: h.repeat("blend", 1, 400)),
    "version that goes backward is stale too": (
        Rule.STALE_BLEND,
        lambda h: h.repeat("blend", 1, 400),
    ),
    "version is not above after": (
        Rule.VERSION_REGRESSION,
        lambda h: h.repeat("blend", 2, 400, round=2),
    ),
    "client returns an older version": (
        Rule.VERSION_REGRESSION,
        lambda h: h.batch.operations.append(Operation("blend", SITE, 400, 401, 1)),
    ),
    "closed round's blend is withheld": (
        Rule.STALE_BLEND,
        lambda h: h.add("blend", 400, 204, round=1),
    ),
    "older blend follows another site's news of the close": (
        Rule.STALE_BLEND,
        lambda h: (
            h.add("round", 299, 200, SITE_IDS[1], answer_round=3),
            h.repeat("blend", 1, 300.5),
        ),
    ),
    "blend takes 61 s": (Rule.LATE_BLEND, lambda h: h.delay_last_blend(361)),
    "blend never comes": (Rule.LATE_BLEND, lambda h: h.batch.operations.pop()),
    "blend takes 61 s after an outage": (
        Rule.LATE_BLEND,
        lambda h: (h.header.outages.append((290, 400)), h.delay_last_blend(461)),
    ),
    "blend is late before an outage starts": (
        Rule.LATE_BLEND,
        lambda h: (h.header.outages.append((361, 400)), h.delay_last_blend(401)),
    ),
    "receipt takes 61 s": (
        Rule.LATE_RECEIPT,
        lambda h: h.batch.operations.append(Operation("upload", SITE, 100, 161, 1)),
    ),
    "valid token is refused": (
        Rule.UNEXPECTED_ANSWER,
        lambda h: h.add("round", 120, 401, code="unauthorized"),
    ),
    "outcome stays unknown": (
        Rule.INCONCLUSIVE,
        lambda h: h.add_refusal("upload", 120, NO_ANSWER, "timeout", (1, 2)),
    ),
    "manifest is missing": (Rule.INCONCLUSIVE, lambda h: h.manifests.pop()),
    "nothing happens": (Rule.INCONCLUSIVE, lambda h: h.batch.exchanges.clear()),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_defect_breaks_its_rule(builder, tmp_path, defect):
    expected_rule, apply_defect = DEFECTS[defect]
    apply_defect(builder)

    report = check_histories([builder.write(tmp_path)])

    assert not report.passed
    assert expected_rule in report.violation_counts


@pytest.mark.parametrize(("open_round", "is_early"), [(3, True), (4, False)])
def test_an_expiry_is_judged_at_the_time_of_its_answer(builder, tmp_path, open_round, is_early):
    """Round 2 has expired by the end of the history in both cases."""
    settings = RoundSettings(upload_retention_rounds=2)
    builder.header = msgspec.structs.replace(builder.header, settings=settings)
    builder.add("blend", 390, 410, code="blend_expired")
    builder.add("round", 392, 200, answer_round=open_round)
    builder.add("round", 600, 200, answer_round=6)

    report = check_histories([builder.write(tmp_path)])

    assert (Rule.FALSE_NEGATIVE in report.violation_counts) is is_early


PERMITTED_BEHAVIORS = {
    "concurrent duplicates are both created": lambda h: h.repeat("upload", 1, 110.5),
    "resend after the close gets its receipt": lambda h: h.repeat("upload", 1, 250, status=200),
    "lookup overlaps the commit": lambda h: h.add_refusal("receipt", 110, 404, "receipt_not_found"),
    "other content conflicts": lambda h: h.add_refusal("upload", 120, 409, "sequence_conflict"),
    "stale upload is refused": lambda h: h.add_refusal("upload", 250, 410, "round_closed", (1, 2)),
    "lookup resolves an unknown outcome": lambda h: (
        h.add_refusal("upload", 120, NO_ANSWER, "timeout", (1, 2)),
        h.add_refusal("receipt", 400, 404, "receipt_not_found", (1, 2)),
    ),
    "older blend overlaps the close": lambda h: h.repeat("blend", 1, 301.5),
    "nothing is newer": lambda h: h.add("blend", 400, 204, round=2),
    "outage delays a blend": lambda h: (
        h.header.outages.append((290, 400)),
        h.delay_last_blend(459),
    ),
    "offline site gets its blend later": lambda h: (
        h.batch.operations.append(Operation("offline", SITE, 220, 700)),
        h.delay_last_blend(701),
    ),
}


@pytest.mark.parametrize("behavior", PERMITTED_BEHAVIORS)
def test_permitted_behavior_passes(builder, tmp_path, behavior):
    PERMITTED_BEHAVIORS[behavior](builder)

    assert check_histories([builder.write(tmp_path)]).violations == []


def lose_receipt(builder):
    """The first site's upload of round 1 is committed after its request and a lookup have ended."""
    digest = builder.get_digest(1)
    builder.batch.exchanges.remove(builder.find("upload", 1))
    builder.add_refusal("receipt", 112, 404, "receipt_not_found")
    builder.add_refusal("upload", 110, NO_ANSWER, "timeout", digest=digest)
    return builder.batch.exchanges[-1]


def test_unanswered_upload_may_be_committed(builder, tmp_path):
    lose_receipt(builder)

    report = check_histories([builder.write(tmp_path)])

    assert report.violations == []
    assert [row.checked_blend_count for row in report.rounds] == [6, 6]


DENIALS = {
    "other content was sent": lambda h, upload: setattr(upload, "upload_digest", OTHER_DIGEST),
    "it was refused": lambda h, upload: setattr(upload, "status", 429),
    "it was sent after the close": lambda h, upload: setattr(upload, "started_at", 250),
    "a resend was too late": lambda h, upload: h.add_refusal("upload", 250, 410, "round_closed"),
    "a resend conflicted": lambda h, upload: h.add_refusal(
        "upload", 120, 409, "sequence_conflict", digest=upload.upload_digest
    ),
    "a lookup after the close found nothing": lambda h, upload: h.add_refusal(
        "receipt", 250, 404, "receipt_not_found"
    ),
}


@pytest.mark.parametrize("denial", DENIALS)
def test_listed_upload_without_a_receipt_is_a_phantom_if(builder, tmp_path, denial):
    DENIALS[denial](builder, lose_receipt(builder))

    assert Rule.PHANTOM_UPLOAD in check_histories([builder.write(tmp_path)]).violation_counts


def test_unanswered_upload_that_is_not_listed_gets_no_blend(builder, tmp_path):
    lose_receipt(builder)
    digests = builder.manifests[0].digests[32:]
    builder.change_manifest(site_ids=SITE_IDS[1:], sequences=[1] * 5, digests=digests)

    violations = check_histories([builder.write(tmp_path)]).violations

    assert any("in which it has no upload" in violation.detail for violation in violations)


def test_unrecorded_site_is_recomputed_from_the_fetched_copy(builder, tmp_path):
    builder.batch.exchanges = [e for e in builder.batch.exchanges if e.site_id != SITE_IDS[2]]
    builder.batch.operations = [o for o in builder.batch.operations if o.site_id != SITE_IDS[2]]
    builder.payloads = {
        d: p
        for d, p in builder.payloads.items()
        if any(e.upload_digest == d for e in builder.batch.exchanges)
    }
    directories = [builder.write(tmp_path)]

    report = check_histories(directories, lambda round_number, _: builder.uploads[round_number])

    assert report.passed
    assert [row.unrecorded_site_count for row in report.rounds] == [1, 1]
    assert set(check_histories(directories).violation_counts) == {Rule.INCONCLUSIVE}


def test_large_round_is_sampled(builder, tmp_path, monkeypatch):
    monkeypatch.setattr(round_rules, "SAMPLING_THRESHOLD", 6)
    monkeypatch.setattr(round_rules, "SAMPLE_SIZE", 2)

    report = check_histories([builder.write(tmp_path)])

    assert report.passed
    assert [row.checked_blend_count for row in report.rounds] == [2, 2]


@pytest.mark.parametrize("name", ["header.json", "part-0.records", "part-0.payloads"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_damaged_file_is_named(builder, tmp_path, name, is_deleted):
    path = builder.write(tmp_path) / name
    path.write_bytes(path.read_bytes()[:-5])
    if is_deleted:
        path.unlink()

    with pytest.raises(HistoryError, match=name):
        check_histories([tmp_path])


def test_overlapping_histories_are_refused(builder, tmp_path):
    with pytest.raises(HistoryError, match="in another history"):
        check_histories([builder.write(tmp_path)] * 2)


@pytest.mark.parametrize(
    ("changes", "is_changed"),
    [({}, False), ({"sequences": [2] * 6}, True), ({"sketches": b"\1" * 48}, True)],
)
def test_two_drivers_must_see_the_same_manifest(builder, tmp_path, changes, is_changed):
    released = HistoryBuilder()
    released.batch = Batch(exchanges=[e for e in released.batch.exchanges if e.kind == "round"])
    for exchange in released.batch.exchanges:
        exchange.site_id = "released"
    released.change_manifest(**changes)

    report = check_histories([builder.write(tmp_path / "a"), released.write(tmp_path / "b")])

    assert (Rule.CLOSED_ROUND_CHANGED in report.violation_counts) == is_changed
