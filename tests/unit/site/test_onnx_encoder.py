import numpy as np
import pytest
from onnx import TensorProto, helper, numpy_helper

from protoblend import Site
from protoblend.site.onnx_encoder import OnnxEncoder, load_encoder
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows, parse_counts
from tests.support.mock_cluster import SITE_ID, TOKEN

LABELS = np.repeat(np.arange(4), 9)
FEATURES = 5 + draw_features(LABELS, seed=0)
COUNTS = [2, 0, 3, 1]
TEST_FEATURES = 5 + draw_features(COUNTS, seed=1)


def draw_weights(seed):
    return np.float32(np.random.default_rng(seed).normal(size=(FEATURE_COUNT, 6)))


def build_model(seed=0, input_shape=("rows", FEATURE_COUNT)):
    """Return the bytes of a model that computes `log(features) @ weights`."""
    graph = helper.make_graph(
        [helper.make_node("Log", ["x"], ["y"]), helper.make_node("MatMul", ["y", "w"], ["z"])],
        "encoder",
        [helper.make_tensor_value_info("x", TensorProto.FLOAT, input_shape)],
        [helper.make_tensor_value_info("z", TensorProto.FLOAT, None)],
        [numpy_helper.from_array(draw_weights(seed), "w")],
    )
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    return model.SerializeToString()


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
    ],
    ids=["text", "shape"],
)
def test_unsuitable_file_is_refused(tmp_path, content, message):
    (tmp_path / "encoder.onnx").write_bytes(content)
    with pytest.raises(ValueError, match=rf"encoder\.onnx as an encoder: .*{message}"):
        load_encoder(tmp_path / "encoder.onnx")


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
        assert np.allclose(upload.get_prototypes(), expected, atol=1e-4)


async def test_row_without_a_finite_embedding_gets_no_count(cluster, tmp_path):
    (path := tmp_path / "encoder.onnx").write_bytes(build_model())
    options = {"ca": cluster.ca_path, "encoder": path, "state_directory": tmp_path}
    with Site(SITE_ID, TOKEN, cluster.urls, **options) as site:
        site.add_samples(FEATURES, LABELS)
        with pytest.raises(ValueError, match=r"output for features\[0\] is not finite"):
            site.add_samples(-FEATURES, LABELS)
        assert site.predict([*TEST_FEATURES, -FEATURES[0]]).tolist() == [*COUNTS, None]
