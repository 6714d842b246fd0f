import numpy as np
import pytest

from protoblend.site.encoder import Encoder, create_encoder
from protoblend.site.model.arrays import ClassMeans
from protoblend.site.model.encoder_training import compute_contrastive_gradient
from tests.support.toy_site import FEATURE_COUNT, ToySite, create_blend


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


def test_contrastive_gradient_matches_finite_differences():
    rng = np.random.default_rng(0)
    outputs, step, labels = rng.normal(size=(4, 5)), rng.normal(size=(4, 5)), np.array([0, 2, 2, 7])
    anchors = ClassMeans(np.array([0, 1, 2]), np.ones(3), np.eye(5)[:3])

    def compute_loss(rows):
        logits = rows[:3, :3] / np.linalg.norm(rows[:3], axis=1, keepdims=True) / 0.5
        return (np.log(np.exp(logits).sum(axis=1)) - logits[range(3), labels[:3]]).sum() / 4

    expected = (compute_loss(outputs + 1e-6 * step) - compute_loss(outputs - 1e-6 * step)) / 2e-6
    gradient = compute_contrastive_gradient(outputs, labels, anchors)
    assert np.vdot(gradient, step) == pytest.approx(expected, rel=1e-5)


def test_training_moves_prototypes_toward_the_blend_in_the_same_space():
    encoder = create_encoder(FEATURE_COUNT, trains_locally=True)
    site = ToySite()
    model, target = site.train(200, encoder=encoder), np.roll(site.means, 1, axis=1)

    def compute_correlation():
        embeddings = model.encoder.encode(site.means)
        pair = [(rows - rows.mean(axis=0)).ravel() for rows in (embeddings, target)]
        return np.corrcoef(pair)[0, 1]

    initial_correlation = compute_correlation()
    for number in range(1, 13):
        model.apply_blend(create_blend(encoder, target, round=number))
    assert compute_correlation() > initial_correlation + 0.2
    assert model.build_upload().space == encoder.space
