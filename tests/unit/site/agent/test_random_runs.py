"""A seeded state machine: each step is one run of the agent, with random input and faults."""

import contextlib
import errno
import os
import random

import numpy as np
import pytest

from protoblend import AuthenticationError, StateError
from protoblend.site.model.upload import builder
from protoblend.site.state.record_log import FILE_NAMES
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import draw_features, format_rows, parse_counts
from tests.support.faults.scenarios import create_matrix
from tests.support.mock_cluster import TOKEN

SAMPLE_COUNT, FEATURE_COUNT, STEP_COUNT = 60, 80, 25


def damage_file(path, generator):
    content = path.read_bytes()
    offset = generator.randrange(len(content))
    match generator.choice(["delete", "zero", "truncate", "overwrite"]):
        case "delete":
            path.unlink()
        case "zero":
            path.write_bytes(bytes(len(content)))
        case "truncate":
            path.write_bytes(content[:offset])
        case "overwrite":
            path.write_bytes(content[:offset] + generator.randbytes(16) + content[offset + 16 :])


def create_failing_sync(generator):
    """Return an `fsync` that soon fails for good, and tears the write that it should sync."""
    remaining_count, real_sync = generator.randrange(12), os.fsync

    def sync(descriptor):
        nonlocal remaining_count
        remaining_count -= 1
        if remaining_count >= 0:
            return real_sync(descriptor)
        with contextlib.suppress(OSError):
            os.ftruncate(descriptor, os.fstat(descriptor).st_size - 1)
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    return sync


def read_saved_rows(directory):
    with SiteStore(directory) as store:
        return set(map(bytes, store.model.get_samples()[0]))


def record_blocks(monkeypatch):
    """Return the blocks behind each prototype that is built, as sets of rows, by its bytes."""
    blocks, compute_prototypes = {}, builder.compute_prototypes

    def compute_and_record(store, *arguments):
        prototypes, is_published = (
            compute_prototypes(store, *arguments),
            store.find_published_samples(),
        )
        samples, ids = store.samples[is_published], store.memberships.blocks[is_published]
        for label, mean in zip(prototypes.labels, prototypes.means, strict=True):
            blocks[mean.astype("<f4").tobytes()] = {
                frozenset(map(bytes, samples["features"][ids == block]))
                for block in ids[samples["label"] == label]
            }
        return prototypes

    monkeypatch.setattr(builder, "compute_prototypes", compute_and_record)
    return blocks


@pytest.mark.parametrize("seed", create_matrix(range(20), quick=["12"]))
async def test_no_label_is_lost_no_sample_is_isolated_and_counts_continue(
    cluster, call_agent, tmp_path, monkeypatch, seed
):
    generator, blocks = random.Random(seed), record_blocks(monkeypatch)
    labels = np.array([0, 1, 2] * 3 + generator.choices(range(3), k=SAMPLE_COUNT - 9))
    features = draw_features(labels, seed, FEATURE_COUNT)
    await call_agent(format_rows(features[:9], labels[:9]), "--shadow")
    confirmed_rows, sent_count = set(map(bytes, features[:9])), 9
    for step in range(STEP_COUNT):
        fault = generator.choice(["none", "disk", "disk", "damage", "token", "close"])
        new_indices = range(sent_count, min(sent_count + generator.randrange(5), SAMPLE_COUNT))
        indices = [*new_indices, *generator.choices(range(sent_count), k=generator.randrange(6))]
        generator.shuffle(indices)
        sent_count = new_indices.stop
        rows = [*features[indices], *draw_features([2, 0, 1], [seed, step], FEATURE_COUNT)]
        text = format_rows(
            np.array(rows),
            [*labels[indices], None, None, None],
            order=generator.sample(range(FEATURE_COUNT), FEATURE_COUNT),
            **generator.choice([{}, {"time": range(60 * step, 60 * step + len(rows))}]),
        )
        (tmp_path / "token").write_text("rotated" if fault == "token" else TOKEN)
        if fault == "close":
            cluster.close_round()
        if fault == "damage":
            # A start on a working disk has repaired any earlier damage.
            await call_agent(text.partition("\n")[0], "--shadow")
            damage_file(tmp_path / "state" / generator.choice(FILE_NAMES), generator)
        errors = {"disk": [StateError], "token": [AuthenticationError]}.get(fault, [])
        is_confirmed = fault == "token"

        @contextlib.contextmanager
        def record_outcome(errors=errors):
            nonlocal is_confirmed
            with contextlib.suppress(*errors):
                yield
                is_confirmed = True

        with monkeypatch.context() as patch:
            if fault == "disk":
                patch.setattr(os, "fsync", create_failing_sync(generator))
            output = await call_agent(text, "--shadow", expected_error=record_outcome())
        assert parse_counts(output) == [2, 0, 1], (step, fault)
        if is_confirmed:
            confirmed_rows |= set(map(bytes, features[indices]))
        assert confirmed_rows <= read_saved_rows(tmp_path / "state"), (step, fault)

    # Prototypes weigh samples in disjoint groups of three, so no combination of them isolates one.
    prototypes = (row for upload in cluster.uploads.values() for row in upload.get_prototypes())
    published = set().union(*(blocks[row.tobytes()] for row in prototypes))
    assert len(set().union(*published)) == 3 * len(published) > 20
