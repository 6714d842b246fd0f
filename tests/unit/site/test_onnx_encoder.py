import os

import numpy as np
import onnx
import pytest

from protoblend import Site
from protoblend.site.onnx_encoder import OnnxEncoder, load_encoder
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows, parse_counts
from tests.support.mock_cluster import SITE_ID, TOKEN
from tests.support.onnx_models import build_model, draw_weights

LABELS = np.repeat(np.arange(4), 9)
FEATURES = 5 + draw_features(LABELS, seed=0)
COUNTS = [2, 0, 3, 1]
TEST_FEATURES = 5 + draw_features(COUNTS, seed=1)


@pytest.mark.parametrize("batch_size", ["rows", 1])
def test_embeddings_and_space(batch_size):
    encoder = OnnxEncoder(build_model(input_shape=(batch_size, FEATURE_COUNT)))
    rows = np.tile(FEATURES, (10, 1))
    assert np.allclose(encoder.encode(rows), np.log(rows) @ draw_weights(0), atol=1e-4)
    assert encoder.space.startswith("onnx-12x6-")
    assert encoder.space == OnnxEncoder(encoder.content).space != OnnxEncoder(build_model(1)).space


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"not a model", "expected an ONNX model"),
        (build_model(input_shape=("rows", 3, FEATURE_COUNT)), "expected one float tensor"),
        (build_model(pools_rows=True), r"shape \(1, 6\); expected \(2, 6\)"),
    ],
    ids=["text", "shape", "pooling"],
)
def test_unsuitable_file_is_refused(tmp_path, content, message):
    (tmp_path / "encoder.onnx").write_bytes(content)
    with pytest.raises(ValueError, match=rf"encoder\.onnx as an encoder: .*{message}"):
        load_encoder(tmp_path / "encoder.onnx")


def test_weights_in_another_file_are_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    model = onnx.load_from_string(build_model())
    onnx.save(model, "encoder.onnx", save_as_external_data=True, size_threshold=0)
    with pytest.raises(ValueError, match="with its weights in one file"):
        load_encoder("encoder.onnx")


def test_telemetry_is_disabled(monkeypatch):
    # onnxruntime reads the variable once, so it must be imported before the variable is removed.
    OnnxEncoder(build_model())
    monkeypatch.delenv("ORT_DISABLE_TELEMETRY")
    OnnxEncoder(build_model())
    assert os.environ["ORT_DISABLE_TELEMETRY"] == "1"


async def test_agent_keeps_its_labels_across_encoders_and_restarts(cluster, call_agent, tmp_path):
    await call_agent(format_rows(FEATURES, LABELS))
    for seed in (0, 1):
        (tmp_path / "encoder.onnx").write_bytes(content := build_model(seed))
        await call_agent(format_rows(FEATURES[:0]), "--encoder", tmp_path / "encoder.onnx")
        (tmp_path / "encoder.onnx").unlink()
        assert parse_counts(await call_agent(format_rows(TEST_FEATURES))) == COUNTS
        upload, encoder = cluster.uploads[max(cluster.uploads)], OnnxEncoder(content)
        expected = encoder.encode(FEATURES).reshape(4, 9, 6).mean(axis=1)
        assert upload.space == encoder.space
        # The noise of a prototype is less than the deviation of its samples.
        deviations = encoder.encode(FEATURES).reshape(4, 9, 6).std(axis=1)
        assert (np.abs(upload.get_prototypes() - expected) <= deviations + 1e-4).all()


async def test_row_without_a_finite_embedding_gets_no_count(cluster, tmp_path):
    (path := tmp_path / "encoder.onnx").write_bytes(build_model())
    options = {"ca": cluster.ca_path, "encoder": path, "state_directory": tmp_path}
    with Site(SITE_ID, TOKEN, cluster.urls, **options) as site:
        site.add_samples(FEATURES, LABELS)
        with pytest.raises(ValueError, match=r"output for features\[0\] is not finite"):
            site.add_samples(-FEATURES, LABELS)
        assert site.predict([*TEST_FEATURES, -FEATURES[0]]).tolist() == [*COUNTS, None]
