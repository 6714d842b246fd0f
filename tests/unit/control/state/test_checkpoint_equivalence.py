"""A node that loads a checkpoint decides every later entry like one that replayed the log."""

import collections
import random
from unittest import mock

import pytest

from protoblend.control.state import commands
from protoblend.control.state.receipts import UploadOutcome
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.admin import Cohort, Versions
from protoblend.protocol.joins import JoinTokenSummary
from protoblend.protocol.limits import MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.protocol.site_settings import SettingsChange, SiteGroup, SiteSettings
from protoblend.protocol.spaces import SpaceDefinition
from tests.unit.control.state.test_machine import create_address, create_close, create_commit
from tests.unit.control.state.test_machine import create_state as create_newest_state

SITE_IDS = "pqrstu"
COMMAND_COUNT = 150
SMALL_LIMITS = {
    "receipts.MAX_SPACES_PER_ROUND": 2,
    "receipts.MAX_UPLOADS_PER_SITE_AND_ROUND": 3,
    "registry.MAX_AUDIT_ENTRY_COUNT": 5,
    "chunks._ITEMS_PER_CHUNK": 2,
    "tables.ITEMS_PER_STEP": 2,
    "spaces.MAX_DEFINITION_COUNT": 3,
    "spaces.MAX_DEFINITIONS_PER_SITE": 1,
    "machine.MAX_PAYLOAD_AGE_ROUNDS": 2,
    "machine.MAX_VOTER_COUNT": 4,
    "machine._REMEMBERED_REQUEST_COUNT": 4,
}


def create_state(feature_level):
    state = create_newest_state(upload_retention_rounds=2, receipt_retention_rounds=3)
    state.feature_level = feature_level
    return state


def create_receipts(generator, state):
    site_id, sequence = generator.choice(SITE_IDS), generator.randrange(8)
    generation = state.sites[site_id].token_generation if site_id in state.sites else 1
    content, space = generator.randrange(2), generator.choice("xyz")
    epoch = state.membership.epoch
    if state.feature_level < commands.CommitReceipts.feature_level:
        return create_commit(state.round, site_id, sequence, content, epoch, space)
    key, new, unchanged = (site_id, sequence, generation), [], []
    if (latest := state.latest_uploads.get_upload(site_id)) and generator.random() < 0.4:
        age = state.round - latest.payload_round
        unchanged.append(commands.UnchangedReceipt(*key, age, latest.payload_sequence))
    else:
        new.append(commands.NewReceipt(*key, bytes([content]) * 32, space, content))
    return commands.CommitReceipts(round=state.round, epoch=epoch, new=new, unchanged=unchanged)


def create_fleet_command(generator, state, site_ids, name, audit):
    verifier = generator.choice([b"a", b"b"]) * 16
    settings = SiteSettings(mode="shadow")
    token = JoinTokenSummary(
        token_id=verifier.hex(),
        max_use_count=2,
        expires_at=1.0,
        created_by="admin",
        prefix="",
        settings=settings,
    )
    record = commands.TokenRecord(name, state.get_next_generation(name), b"j")
    change = SettingsChange(capacity=3, other_tags=((name, "v"),), unset=("mode",))
    return generator.choice(
        [
            commands.AddJoinToken(verifier=verifier, token=token, audit=audit),
            commands.RevokeJoinToken(token_id=verifier.hex(), audit=audit),
            *[commands.JoinSite(join_verifier=verifier, token=record, audit=audit)] * 2,
            commands.ConfigureSites(groups=[SiteGroup(site_ids, change)], audit=audit),
            commands.ReplaceSpace(space=name, site_id=site_ids[0], audit=audit),
        ]
    )


def create_command(generator, state):
    if generator.random() < 0.65:
        return create_receipts(generator, state)
    choose, epoch = generator.choice, state.membership.epoch
    site_ids, name = generator.sample(SITE_IDS, 2), choose("abcde")
    audit = commands.AuditRecord(0.0, choose(["admin", "ana"]), "change", "")
    issue = commands.IssueTokens(
        key_index=-1,
        tokens=[commands.TokenRecord(s, state.get_next_generation(s), b"v") for s in site_ids],
        cohorts={site_ids[0]: Cohort(name)},
        shown_site_ids=site_ids,
        audit=audit,
    )
    definition = SpaceDefinition(name, "encoder", "v")
    action = choose(["revoke", "exclude", "include"])
    level = min(state.feature_level + generator.randrange(2), commands.FEATURE_LEVEL)
    if state.feature_level >= commands.FEATURE_LEVEL_0_4_0 and generator.random() < 0.3:
        return create_fleet_command(generator, state, site_ids, name, audit)
    return choose(
        [
            *[issue] * 4,
            *[create_close(state.round)] * 2,
            *[commands.ChangeSites(action=action, site_ids=site_ids, audit=audit)] * 2,
            commands.DeleteSites(site_ids=site_ids[:1], audit=audit),
            commands.ChangeSettings(changes={"algorithm_version": choose([2, 3])}, audit=audit),
            commands.SealRound(round=state.round - 1, epoch=epoch, manifest_digest=b"m"),
            commands.DefineSpace(site_id=site_ids[0], definition=definition),
            commands.AdmitDisk(epoch=epoch, address=create_address(name), disk_id=name),
            commands.RemoveVoter(epoch=epoch, name=name, audit=audit),
            commands.ConfirmBackfill(epoch=epoch, disk_id=name),
            commands.RaiseVersions(epoch=epoch, versions=Versions(level)),
        ]
    )


@pytest.mark.parametrize("feature_level", range(2, commands.FEATURE_LEVEL + 1))
def test_a_checkpoint_after_any_prefix_gives_the_same_state_and_outcomes(
    feature_level, monkeypatch
):
    for name, value in SMALL_LIMITS.items():
        monkeypatch.setattr(f"protoblend.control.state.{name}", value)
    outcome_counts = collections.Counter()
    for seed in range(6):
        generator, replayed = random.Random(seed), create_state(feature_level)
        entries, outcomes, checkpoints = [], [], []
        for _ in range(COMMAND_COUNT):
            checkpoints.append(encode_state(replayed))
            is_repeat = entries and generator.random() < 0.05
            entry = commands.encode_command(create_command(generator, replayed))
            entries.append(generator.choice(entries) if is_repeat else entry)
            outcomes.append(replayed.apply(commands.decode_command(entries[-1])))
        for index, checkpoint in enumerate(checkpoints):
            loaded = decode_state(checkpoint)
            later_commands = map(commands.decode_command, entries[index:])
            assert list(map(loaded.apply, later_commands)) == outcomes[index:], (seed, index)
            assert loaded == replayed, (seed, index)
        outcome_counts.update(item[0] for item in outcomes if isinstance(item, list))
    assert outcome_counts[UploadOutcome.TOO_MANY_UPLOADS]
    assert outcome_counts[UploadOutcome.TOO_MANY_SPACES]


@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize(
    ("feature_level", "expected"),
    [(3, UploadOutcome.CREATED), (commands.FEATURE_LEVEL, UploadOutcome.TOO_MANY_UPLOADS)],
)
def test_reordered_uploads_count_toward_the_limit_unless_0_3_0_acknowledged_more(
    feature_level, expected, is_loaded
):
    state, limit = create_state(feature_level), MAX_UPLOADS_PER_SITE_AND_ROUND
    for sequence in (2, 1, *range(3, limit + 1)):
        assert state.apply(create_commit(sequence=sequence)) == [UploadOutcome.CREATED]
    if is_loaded:
        state = decode_state(encode_state(state))
    assert state.apply(create_commit(sequence=limit + 1)) == [expected]
    loaded = decode_state(encode_state(state))
    assert loaded.open_round.upload_count == limit + (expected is UploadOutcome.CREATED)


def test_an_upgraded_node_submits_no_upload_on_which_nodes_of_0_3_0_disagree():
    state, limit = create_state(3), MAX_UPLOADS_PER_SITE_AND_ROUND
    for sequence in reversed(range(limit)):
        state.apply(create_commit(sequence=sequence))
    assert state.classify_upload("s", limit, bytes(32), "x/4") is UploadOutcome.TOO_MANY_UPLOADS


@pytest.mark.parametrize(
    ("feature_level", "expected"),
    [(3, UploadOutcome.TOO_MANY_SPACES), (commands.FEATURE_LEVEL, UploadOutcome.CREATED)],
)
@pytest.mark.parametrize("action", ["exclude", "revoke"])
@mock.patch("protoblend.control.state.receipts.MAX_SPACES_PER_ROUND", 2)
def test_withdrawn_sites_leave_their_spaces_to_others(action, feature_level, expected):
    state = create_state(feature_level)
    tokens = [commands.TokenRecord(site_id, 1, b"v") for site_id in SITE_IDS]
    state.apply(commands.IssueTokens(key_index=-1, tokens=tokens, cohorts={}))

    def upload(site_id):
        predicted = state.classify_upload(site_id, 1, bytes(32), site_id)
        assert state.apply(create_commit(state.round, site_id, space=site_id)) == [predicted]
        return predicted

    for round_number in (1, 2) if action == "exclude" else (1,):
        assert [upload("p"), upload("q")] == [UploadOutcome.CREATED] * 2
        if round_number == 1:
            state.apply(commands.ChangeSites(action=action, site_ids=["p", "q", "u"]))
        if action == "exclude":
            assert upload("u") is UploadOutcome.TOO_MANY_SPACES
        assert list(map(upload, "rst")) == [expected, expected, UploadOutcome.TOO_MANY_SPACES]
        state.apply(create_close(round_number))


@mock.patch("protoblend.control.state.receipts.MAX_SPACES_PER_ROUND", 2)
def test_a_space_that_one_receipt_frees_is_new_for_the_next_of_its_batch():
    state = create_state(commands.FEATURE_LEVEL)
    tokens = [commands.TokenRecord(site_id, 1, b"v") for site_id in SITE_IDS]
    state.apply(commands.IssueTokens(key_index=-1, tokens=tokens, cohorts={}))
    state.apply(commands.ChangeSites(action="exclude", site_ids=["q", "s"]))

    def commit(*uploads):
        new = [commands.NewReceipt(*key, 1, bytes(32), space, 0) for *key, space in uploads]
        return state.apply(commands.CommitReceipts(round=1, epoch=0, new=new, unchanged=[]))

    assert commit(("p", 1, "x"), ("q", 1, "y"), ("r", 1, "z")) == [UploadOutcome.CREATED] * 3
    expected = [UploadOutcome.CREATED, UploadOutcome.TOO_MANY_SPACES]
    assert commit(("p", 2, "z"), ("s", 1, "x")) == expected
