"""During an upgrade, this state machine and that of release 0.3.1 apply the same entries."""

import collections
import random
import subprocess
import sys

import msgspec
import pytest

from protoblend.control.state import commands
from protoblend.control.state.receipts import UploadOutcome
from protoblend.control.state.snapshots import decode_state, encode_state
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


@pytest.mark.parametrize("feature_level", [3, commands.FEATURE_LEVEL_0_3_1])
def test_batches_have_the_outcomes_of_one_receipt_at_a_time(feature_level, monkeypatch):
    for name, value in SMALL_LIMITS.items():
        monkeypatch.setattr(f"protoblend.control.state.receipts.{name}", value)
    logs, results, outcome_counts = [], [], collections.Counter()
    for seed in range(SEED_COUNT):
        generator = random.Random(seed)
        state = create_state(upload_retention_rounds=2, algorithm_version=4)
        state.feature_level, state.has_all_token_hashes = feature_level, False
        checkpoint, log, outcomes = encode_state(state), [], []
        for _ in range(COMMAND_COUNT):
            log.append(create_command(generator, state, list("vwxyz"[: 2 + seed % 4])))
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
        [sys.executable, "-c", RELEASED_PROGRAM],
        input=msgspec.msgpack.encode(logs),
        env=create_released_environment("0.3.1"),
    )
    for seed, (outcomes, checkpoint) in enumerate(msgspec.msgpack.decode(output)):
        assert (outcomes, decode_state(checkpoint)) == results[seed], seed
