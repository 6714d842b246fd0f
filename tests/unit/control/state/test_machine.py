"""The state machine: one test for each race, and a property test against a plain model."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.control.archive.retention import list_retained_segments
from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.machine import STALE_EPOCH
from protoblend.control.state.receipts import UploadOutcome
from protoblend.control.state.registry import Refusal
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol import limits
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.rounds import DeltaBase, RoundSettings
from protoblend.replication.voters import Membership, Voter


def create_address(name):
    return NodeAddress(name=name, host="127.0.0.1", port=1, peer_port=2)


def create_state(names="abc", **round_settings):
    voters = {name: Voter(create_address(name), f"disk-{name}") for name in names}
    return create_initial_state(RoundSettings(**round_settings), Membership(voters=voters), 0, None)


def create_commit(round_number=1, site_id="s", sequence=1, content=0, epoch=0, space="x/4"):
    upload = commands.UploadReference(site_id, sequence, bytes([content]) * 32, space)
    return commands.CommitUploads(round=round_number, epoch=epoch, uploads=[upload])


def create_close(round_number, closed_at=0.0, is_scheduled=False):
    return commands.CloseRound(round=round_number, closed_at=closed_at, is_scheduled=is_scheduled)


def create_enrollment(site_id, generation=1, cohorts=None):
    token = commands.TokenRecord(site_id, generation, b"verifier")
    return commands.IssueTokens(key_index=-1, tokens=[token], cohorts=cohorts or {})


def test_resend_against_original():
    state = create_state()
    assert state.apply(create_commit()) == [UploadOutcome.CREATED]
    before = encode_state(state)
    assert state.apply(create_commit()) == [UploadOutcome.DUPLICATE]
    assert state.apply(create_commit(content=1)) == [UploadOutcome.CONFLICT]
    assert encode_state(state) == before


def test_commit_against_close():
    state = create_state()
    state.apply(create_close(1))
    assert state.apply(create_commit()) == [UploadOutcome.ROUND_CLOSED]
    assert state.unsealed_rounds[1].upload_count == state.open_round.upload_count == 0


def test_close_against_close():
    state = create_state()
    state.apply(create_close(1))
    state.apply(create_close(1))
    assert state.round == 2


def test_commit_against_disk_replacement():
    state = create_state()
    state.apply(commands.AdmitDisk(epoch=0, address=create_address("b"), disk_id="new"))
    assert state.apply(create_commit(epoch=0)) is STALE_EPOCH
    assert not state.membership.has_quorum({"disk-a", "new"})
    assert not state.membership.has_quorum({"disk-a", "disk-b"})
    state.apply(commands.ConfirmBackfill(epoch=1, disk_id="disk-a"))
    assert state.membership.next_voters is not None
    state.apply(commands.ConfirmBackfill(epoch=1, disk_id="new"))
    assert state.membership.has_quorum({"disk-a", "new"})
    assert not state.membership.has_quorum({"disk-a", "disk-b"})


def test_removal_waits_for_a_majority_of_the_remaining_disks():
    state = create_state("abcde")
    state.apply(commands.RemoveVoter(epoch=0, name="e"))
    for name in "abe":
        state.apply(commands.ConfirmBackfill(epoch=1, disk_id=f"disk-{name}"))
    assert "e" in state.membership.voters
    state.apply(commands.ConfirmBackfill(epoch=1, disk_id="disk-c"))
    assert "e" not in state.membership.voters
    admission = commands.AdmitDisk(epoch=2, address=create_address("e"), disk_id="new")
    assert isinstance(state.apply(admission), Refusal)


def test_delayed_copy_of_an_enrolment_against_revocation():
    state = create_state()
    enrolment = create_enrollment("s")
    state.apply(enrolment)
    state.apply(commands.ChangeSites(action="revoke", site_ids=["s"]))
    state.apply(enrolment)
    assert state.sites["s"].revoked


def test_seal_against_retention():
    state = create_state(upload_retention_rounds=2, receipt_retention_rounds=3)
    for round_number in range(1, 6):
        state.apply(create_close(round_number))
    state.apply(commands.SealRound(round=1, epoch=0, manifest_digest=b"m"))
    assert list(state.closed_rounds) == list(state.unsealed_rounds) == [3, 4, 5]
    assert state.oldest_upload_round == 4


def test_a_node_that_loaded_a_checkpoint_prunes_like_the_others():
    replayed, loaded = create_state(), create_state()
    replayed.checkpoint_digests = {0: b"a", 5: b"b"}
    loaded.checkpoint_digests = {0: b"a", 5: b"b", 9: b"c"}
    for state in (replayed, loaded):
        state.apply(commands.RecordCheckpoint(log_index=9, epoch=0, digest=b"c", oldest_index=5))
        assert state.checkpoint_digests == {5: b"b", 9: b"c"}


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.permutations("aaaabbbbcccc"))
def test_overlapping_checkpoints_give_the_same_state_from_any_loaded_one(writers):
    """Each writer alternates between encoding the state and recording that checkpoint."""
    state, pending, log, snapshots, newest_index = create_state(), {}, {}, {}, 0
    state.feature_level, state.checkpoint_digests = 3, {0: bytes(32)}
    for index, writer in enumerate(writers, 1):
        if command := pending.pop(writer, None):
            state.apply(log.setdefault(index, command))
            if command.log_index in state.checkpoint_digests:
                newest_index = max(newest_index, command.log_index)
            else:
                del snapshots[command.log_index]
        else:
            base = state.checkpoint_bases.get(newest_index) or DeltaBase(newest_index, bytes(32))
            fields = {"oldest_index": newest_index, "base": None if writer == "a" else base}
            pending[writer] = commands.RecordCheckpoint(
                log_index=index, epoch=0, digest=bytes(32), **fields
            )
            snapshots[index] = encode_state(state)
    for loaded_index, payload in snapshots.items():
        loaded = decode_state(payload)
        loaded.checkpoint_digests[loaded_index] = bytes(32)
        for index, command in log.items():
            if index > loaded_index:
                loaded.apply(command)
        assert list_retained_segments(loaded) == list_retained_segments(state)


def test_longer_retention_does_not_revive_expired_uploads():
    state = create_state(upload_retention_rounds=2)
    for round_number in range(1, 5):
        state.apply(create_close(round_number))
    state.apply(commands.ChangeSettings(changes={"upload_retention_rounds": 100}))
    state.apply(create_close(5))
    assert state.oldest_upload_round == 3


def test_settings_apply_from_the_next_round():
    state = create_state()
    state.apply(commands.ChangeSettings(changes={"strategy": "fedapa"}))
    state.apply(create_close(1))
    closed, opened = state.unsealed_rounds[1].record, state.open_round.record
    assert (closed.strategy, opened.strategy) == ("peer", "fedapa")


@pytest.mark.parametrize(
    ("closed_at", "expected"), [(600.01, 1200), (599.9, 1200), (1190, 1800), (6010, 6600)]
)
def test_missed_intervals_are_skipped(closed_at, expected):
    state = create_state()
    state.apply(create_close(1, closed_at, is_scheduled=True))
    assert (state.round, state.open_round.record.closes_at) == (2, expected)


def test_one_site_cannot_use_up_the_spaces():
    state = create_state()
    for sequence in range(limits.MAX_UPLOADS_PER_SITE_AND_ROUND):
        state.apply(create_commit(sequence=sequence, space=f"{sequence}/4"))
    assert state.apply(create_commit(sequence=999)) == [UploadOutcome.TOO_MANY_UPLOADS]
    outcomes = [
        state.apply(create_commit(site_id=f"t{index}", space=f"t{index}/4"))[0]
        for index in range(limits.MAX_SPACES_PER_ROUND)
    ]
    assert outcomes.index(UploadOutcome.TOO_MANY_SPACES) == limits.MAX_SPACES_PER_ROUND - 1


def test_restore_opens_a_higher_round_and_serves_no_old_blend():
    old = create_state()
    old.apply(create_commit())
    old.apply(create_close(1))
    restored = create_initial_state(old.settings, old.membership, 1.8e9, old)
    assert restored.round == 1_800_000_000_000
    assert restored.latest_rounds.collect_rounds() == {}
    assert list(restored.closed_rounds) == [1]


def test_restore_retains_no_checkpoint_base_of_the_old_cluster():
    """The new log reuses the old indexes, and a base that no disk has would count as lost."""

    def record_checkpoint(state, index, base=None):
        fields = {"epoch": 0, "digest": bytes(32), "oldest_index": 0, "base": base}
        assert state.apply(commands.RecordCheckpoint(log_index=index, **fields)) is None

    old = create_state()
    record_checkpoint(old, 5)
    record_checkpoint(old, 9, DeltaBase(5, bytes(32)))
    restored = create_initial_state(old.settings, old.membership, 1.8e9, old)
    record_checkpoint(restored, 9)
    assert list(list_retained_segments(restored)) == [("checkpoint", 9)]


ROUNDS = st.integers(1, 4)
COMMANDS = st.one_of(
    st.builds(create_commit, ROUNDS, st.sampled_from("st"), st.integers(0, 2), st.integers(0, 1)),
    st.builds(create_close, ROUNDS),
)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(COMMANDS, max_size=60), st.randoms(use_true_random=False))
def test_receipts_match_a_model_despite_repeats_and_checkpoints(log, random):
    state, open_round, expected = create_state(), 1, {}
    state.feature_level = random.choice((1, 2))
    for index, command in enumerate(log):
        for entry in (command, random.choice(log[: index + 1])):
            state.apply(commands.decode_command(commands.encode_command(entry)))
            if entry.round == open_round and isinstance(entry, commands.CloseRound):
                open_round += 1
            elif entry.round == open_round:
                (upload,) = entry.uploads
                expected.setdefault((open_round, upload.site_id, upload.sequence), upload.digest)
        if random.random() < 0.2:
            state = decode_state(encode_state(state))

    assert state.round == open_round
    actual = {}
    for round_number in range(1, open_round + 1):
        receipts = state.get_unsealed_receipts(round_number)
        manifest = receipts.build_manifest()
        for site_id in "st":
            for sequence, digest in manifest.get_site_receipts(site_id).items():
                actual[round_number, site_id, sequence] = digest
        effective = {k[1]: expected[k] for k in sorted(expected) if k[0] == round_number}
        assert manifest.get_effective_digests() == effective
        assert {site: receipts.get_payload_key(site)[1] for site in receipts.site_ids} == effective
    assert actual == expected
    assert state.latest_rounds.collect_rounds() == {
        k[1]: k[0] for k in sorted(expected) if k[0] < open_round
    }
