import numpy as np
import pytest

from protoblend.site.encoder import Encoder, create_encoder


@pytest.mark.parametrize(("dimension", "seed"), [(None, 0), (None, 1), (25, 0), (256, 2)])
def test_encoder_keeps_features_and_distances(dimension, seed):
    encoder = create_encoder(10, dimension, seed)
    features = np.random.default_rng(0).normal(size=(5, 10))
    embeddings = encoder.encode(features)
    assert embeddings.shape == (5, dimension or 10)
    np.testing.assert_allclose(encoder.decode(embeddings), features, atol=1e-6)
    np.testing.assert_allclose(embeddings @ embeddings.T, features @ features.T, atol=1e-5)


def test_wide_features_are_projected():
    encoder = create_encoder(1500)
    assert (encoder.dimension, encoder.decoding_weights) == (1024, None)
    assert encoder.weights.any(axis=1).all()


def test_different_encoders_have_different_spaces():
    encoders = [create_encoder(8), create_encoder(8, seed=1), create_encoder(8, 9)]
    encoders += [create_encoder(8, trains_locally=True), Encoder(np.eye(8), np.ones(8))]
    assert len({encoder.space for encoder in encoders}) == 5
    assert create_encoder(8).space == encoders[0].space


def test_encoder_file_round_trip(tmp_path):
    encoder = Encoder([[1, 2], [3, 4], [5, 6]], [1, -1], "v2", trains_locally=True)
    encoder.save(tmp_path / "encoder")
    loaded = Encoder.load(tmp_path / "encoder")
    assert (loaded.space, loaded.trains_locally) == (encoder.space, True)
    assert loaded.space.startswith("v2-")
    assert loaded.encode([[1, 0, 1]]).tolist() == [[7, 7]]


@pytest.mark.parametrize(
    ("create", "message"),
    [
        (lambda: create_encoder(0), "feature_count is 0"),
        (lambda: create_encoder(4, 2000), "dimension is 2000"),
        (lambda: Encoder([1, 2]), r"weights has shape \(2,\)"),
        (lambda: Encoder([[1, 2]], [0]), r"bias has shape \(1,\)"),
        (lambda: Encoder([[np.nan]]), "must be finite"),
        (lambda: Encoder([[1]], space="a b"), "space 'a b'"),
    ],
)
def test_invalid_encoder_is_refused(create, message):
    with pytest.raises(ValueError, match=message):
        create()


def test_reordered_inputs_give_the_same_embedding():
    encoder = create_encoder(3, 2)
    reordered = encoder.reorder_inputs([2, 0, 1], "reordered")
    assert reordered.space == "reordered"
    assert np.allclose(reordered.encode([[7, 3, 5]]), encoder.encode([[3, 5, 7]]))
