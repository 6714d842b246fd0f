"""During an upgrade, this state machine and that of 0.3.1 or 0.4.0 apply the same entries."""

import collections
import random
import subprocess
import sys

import msgspec
import pytest

from protoblend.control.state import commands, registry
from protoblend.control.state.receipts import UploadOutcome
from protoblend.control.state.snapshots import decode_state, encode_state
from protoblend.protocol.joins import JoinTokenSummary
from protoblend.protocol.site_settings import SettingsChange, SiteGroup, SiteSettings
from protoblend.protocol.spaces import SpaceDefinition
from tests.support.released import create_released_environment
from tests.unit.control.state.test_machine import create_close, create_state

SITE_IDS = [f"site-{index}" for index in range(12)]
SEED_COUNT, COMMAND_COUNT = 20, 200
SMALL_LIMITS = {"MAX_SPACES_PER_ROUND": 3, "MAX_UPLOADS_PER_SITE_AND_ROUND": 4}
RELEASED_PROGRAM = f"""
import sys, msgspec
from protoblend.commit_log import commands, receipts, snapshots

vars(receipts).update({SMALL_LIMITS})
results = []
for checkpoint, entries in msgspec.msgpack.decode(sys.stdin.buffer.read()):
    state = snapshots.decode_state(checkpoint)
    outcomes = [state.apply(commands.decode_command(entry)) for entry in entries]
    results.append((outcomes, snapshots.encode_state(state)))
sys.stdout.buffer.write(msgspec.msgpack.encode(results))
"""


def create_batch(generator, state, space_keys):
    """A site can have several receipts in it, and one may refer to a payload of the same batch."""
    new, unchanged = [], []
    for site_id in generator.choices(SITE_IDS, k=generator.choice([0, 1, 3, 12])):
        generation = state.get_next_generation(site_id) - generator.choice([1] * 15 + [0])
        key = site_id, generator.randrange(8), generation
        if (latest := state.latest_uploads.get_upload(site_id)) and generator.random() < 0.4:
            age = state.round - latest.payload_round
            unchanged.append(commands.UnchangedReceipt(*key, age, latest.payload_sequence))
            continue
        is_usual = latest and latest.space_key in space_keys and generator.random() < 0.7
        space_key = latest.space_key if is_usual else generator.choice(space_keys)
        content = generator.randrange(2)
        new.append(commands.NewReceipt(*key, bytes([content]) * 32, space_key, content))
        if generator.random() < 0.1:
            unchanged.append(commands.UnchangedReceipt(site_id, key[1] + 1, generation, 0, key[1]))
    round_number, epoch = generator.choice([(state.round, 0)] * 20 + [(1, 0), (state.round, 1)])
    return commands.CommitReceipts(round=round_number, epoch=epoch, new=new, unchanged=unchanged)


def create_command(generator, state, space_keys):
    if state.sites and generator.random() < 0.8:
        return create_batch(generator, state, space_keys)
    site_ids = generator.sample(SITE_IDS, 5)
    tokens = [commands.TokenRecord(key, state.get_next_generation(key), b"v") for key in site_ids]
    action = generator.choice(["revoke", "exclude", "include"])
    return generator.choice(
        [
            *[commands.IssueTokens(key_index=-1, tokens=tokens, cohorts={})] * 2,
            *[create_close(state.round)] * 3,
            commands.ChangeSites(action=action, site_ids=site_ids[:1]),
            commands.DeleteSites(site_ids=site_ids[:1]),
            commands.SealRound(round=state.round - 1, epoch=0, manifest_digest=b"m"),
        ]
    )


def create_level_5_command(generator, state, space_keys):
    """Include each command that feature level 6 applies differently."""
    if generator.random() < 0.5:
        return create_command(generator, state, space_keys)
    site_id, name = generator.choice(SITE_IDS), generator.choice("abc")
    audit = commands.AuditRecord(0.0, "admin", "change", "")
    fields = {"audit": audit, "change_id": str(generator.randrange(20))}
    token = JoinTokenSummary(
        token_id=name,
        max_use_count=99,
        expires_at=1.0,
        created_by="admin",
        prefix="",
        settings=SiteSettings(),
    )
    operators = dict.fromkeys(["admin", name], commands.Operator("admin", 0.0, b"v", b"p"))
    join = commands.JoinSite(
        join_verifier=name.encode() * 16,
        token=commands.TokenRecord(site_id, state.get_next_generation(site_id), b"v"),
        audit=commands.AuditRecord(0.0, name, registry.JOIN_ACTION, site_id),
    )
    return generator.choice(
        [
            *[join] * 3,
            commands.AddJoinToken(verifier=join.join_verifier, token=token, **fields),
            commands.DeleteSites(site_ids=[site_id], **fields),
            commands.ChangeSites(action="revoke", site_ids=[site_id], **fields),
            commands.ConfigureSites(groups=[SiteGroup([site_id], SettingsChange(name))], **fields),
            commands.DefineSpace(
                site_id=site_id, definition=SpaceDefinition(name, "columns", site_id)
            ),
            commands.ReplaceSpace(space=name, site_id=site_id, **fields),
            commands.RecordKeyDisclosure(operator_names=[name], **fields),
            commands.ChangeOperators(
                previous_revision=state.operators_revision, operators=operators, site_key_count=0
            ),
        ]
    )


@pytest.mark.parametrize(("feature_level", "version"), [(3, "0.3.1"), (4, "0.3.1"), (5, "0.4.0")])
def test_batches_have_the_outcomes_of_one_receipt_at_a_time(feature_level, version, monkeypatch):
    program, create_next_command = RELEASED_PROGRAM, create_command
    if version == "0.4.0":
        monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", 10)
        program = "from protoblend.control.state import registry\n"
        program += "registry.MAX_AUDIT_ENTRY_COUNT = 10"
        program += RELEASED_PROGRAM.replace("commit_log", "control.state")
        create_next_command = create_level_5_command
    for name, value in SMALL_LIMITS.items():
        monkeypatch.setattr(f"protoblend.control.state.receipts.{name}", value)
    logs, results, outcome_counts = [], [], collections.Counter()
    for seed in range(SEED_COUNT):
        generator = random.Random(seed)
        state = create_state(upload_retention_rounds=2, algorithm_version=4)
        state.feature_level, state.has_all_token_hashes = feature_level, False
        checkpoint, log, outcomes = encode_state(state), [], []
        for _ in range(COMMAND_COUNT):
            log.append(create_next_command(generator, state, list("vwxyz"[: 2 + seed % 4])))
            outcomes.append(state.apply(log[-1]))
        replayed = decode_state(checkpoint)
        assert (replayed.apply_all(log), replayed) == (outcomes, state), seed
        logs.append((checkpoint, list(map(commands.encode_command, log))))
        results.append((msgspec.msgpack.decode(msgspec.msgpack.encode(outcomes)), state))
        outcome_counts.update(
            item for batch in outcomes if isinstance(batch, list) for item in batch
        )
    assert outcome_counts.keys() == set(UploadOutcome)

    output = subprocess.check_output(
        [sys.executable, "-c", program],
        input=msgspec.msgpack.encode(logs),
        env=create_released_environment(version),
    )
    for seed, (outcomes, checkpoint) in enumerate(msgspec.msgpack.decode(output)):
        assert (outcomes, decode_state(checkpoint)) == results[seed], seed
