"""A state opens, and keeps its labels, whatever its encoder is or was."""

import asyncio
import sys

import numpy as np
import pytest

from protoblend import StateError, create_encoder
from protoblend.cli.main import create_app
from protoblend.site.labels import create_periods
from protoblend.site.onnx_encoder import OnnxEncoder
from protoblend.site.state.remote_calls import submit_labels
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows
from tests.support.onnx_models import build_model

LABELS = np.repeat([0, 1, 2], 9)
FEATURES = 5 + draw_features(LABELS, seed=0, feature_count=8)


class LogarithmEncoder:
    feature_count, dimension = 8, 8

    def __init__(self, space="logarithm-v1"):
        self.space = space

    def encode(self, features):
        with np.errstate(divide="ignore"):
            return np.log(np.asarray(features, np.float64))


def reset_site(directory, *options):
    create_app()(["site", "reset", "--state", str(directory), *options], standalone_mode=False)


@pytest.mark.parametrize("space", ["logarithm-v1", "logarithm-v2"])
async def test_custom_encoder_reopens_after_commands_without_it(create_site, tmp_path, space):
    with create_site(encoder=LogarithmEncoder()) as site:
        site.add_samples(FEATURES[:18], LABELS[:18])
        site.add_unlabelled_rows(FEATURES[18:], np.arange(9))
    assert submit_labels(tmp_path, create_periods([0], [2], [9], 900)).changed_sample_count == 9
    reset_site(tmp_path, "--keep-labels")
    site = create_site(encoder=LogarithmEncoder(space))
    assert (site.space, site.predict(FEATURES).tolist()) == (space, LABELS.tolist())


async def test_custom_encoder_keeps_its_blend(cluster, create_site, tmp_path):
    peer = create_site(encoder=LogarithmEncoder(), state_directory=tmp_path / "peer")
    peer.add_samples(FEATURES, LABELS)
    with create_site(encoder=LogarithmEncoder()) as site:
        for sender in site, peer:
            await asyncio.to_thread(sender.send_upload)
        cluster.close_round()
        await asyncio.to_thread(site.fetch_blend)
        expected = site.predict_interval(FEATURES)
    with SiteStore(tmp_path) as store:
        store.save()
    assert np.array_equal(
        create_site(encoder=LogarithmEncoder()).predict_interval(FEATURES), expected
    )


@pytest.mark.parametrize("options", [[], ["--keep-labels"]])
async def test_onnx_state_is_reset_without_onnxruntime(call_agent, tmp_path, monkeypatch, options):
    (tmp_path / "encoder.onnx").write_bytes(content := build_model())
    text = format_rows(5 + draw_features(LABELS, seed=0), LABELS)
    await call_agent(text, "--encoder", tmp_path / "encoder.onnx")
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "onnxruntime", None)
        reset_site(tmp_path / "state", *options)
        await call_agent(text, expected_error="need onnxruntime")
    with SiteStore(tmp_path / "state") as store:
        assert store.encoder.space == OnnxEncoder(content).space
        assert len(store.model.get_samples()[1]) == len(options) * len(LABELS)
    monkeypatch.setitem(sys.modules, "onnxruntime", None)
    create_encoder(FEATURE_COUNT).save(tmp_path / "default.npz")
    await call_agent(text, "--encoder", tmp_path / "default.npz")


async def test_rows_that_a_new_encoder_cannot_encode_stop_no_upload_or_label(cluster, create_site):
    features = 0.01 + FEATURES - FEATURES.min(axis=0)
    features[[0, 18], 2] = 0
    with create_site() as site:
        site.add_samples(features[:18], LABELS[:18])
        site.add_unlabelled_rows(features[18:], np.arange(9))
    site = create_site(encoder=LogarithmEncoder())
    assert site.add_labels([0], [2], [9]).changed_sample_count == 8
    await asyncio.to_thread(site.send_upload)
    assert cluster.uploads[1, 1].sample_counts == (6, 9, 6)


async def test_renamed_feature_must_not_move_the_others(create_site):
    with create_site(feature_names=list("abcdefgh")) as site:
        site.add_samples(FEATURES, LABELS)
    for names in "bcdefghz", "BCDEFGHA":
        with pytest.raises(StateError, match="has 'b' at index 1"):
            create_site(feature_names=list(names))
    assert create_site(feature_names=list("zbcdefgh")).can_predict
