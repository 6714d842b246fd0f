import numpy as np
import pytest

from protoblend.site.encoder import Encoder, create_encoder
from protoblend.site.model.estimator import SiteModel
from tests.support.toy_site import ALL_CLASSES, FEATURE_COUNT, ToySite, create_blend

ENCODER = create_encoder(FEATURE_COUNT)
PEER_MEANS, UNLIKE_MEANS = ToySite(seed=99).means, ToySite(cohort=1).means
LOW_CLASSES = ALL_CLASSES[:9]


@pytest.fixture
def site():
    return ToySite()


@pytest.fixture
def model(site):
    """A model that knows the high classes from its blend alone."""
    model = site.train(60, LOW_CLASSES)
    model.apply_blend(create_blend(ENCODER, PEER_MEANS))
    assert site.compute_mae(model) < 0.5
    return model


def test_classes_that_a_later_blend_leaves_out_are_kept(site, model):
    model.apply_blend(create_blend(ENCODER, PEER_MEANS + 7, LOW_CLASSES, round=2))
    model.apply_blend(create_blend(ENCODER, PEER_MEANS, [], round=3))
    assert site.compute_mae(model) < 0.5


def test_a_weekend_of_poor_blends_does_not_erase_friday(site, model):
    friday_mae = site.compute_mae(model)
    for number in range(2, 362):
        model.apply_blend(create_blend(ENCODER, UNLIKE_MEANS, round=number, support=500.0))
    assert site.compute_mae(model) < friday_mae + 0.02


def test_nearly_equal_blend_waits_for_six_rounds(model):
    keys = set(model.export_records())
    for number in range(2, 8):
        assert set(model.export_records()) == keys
        model.apply_blend(create_blend(ENCODER, PEER_MEANS + 0.001 * number, round=number))
    assert set(model.export_records()) != keys


def test_retained_classes_expire():
    model = SiteModel(ENCODER)
    model.apply_blend(create_blend(ENCODER, PEER_MEANS, support=3.0))
    for number in range(2, 400):
        model.apply_blend(create_blend(ENCODER, PEER_MEANS, LOW_CLASSES, round=number))
    assert model.predict(PEER_MEANS).max() == LOW_CLASSES[-1]


def test_a_better_blend_replaces_a_poor_one(site):
    model = site.train(60, LOW_CLASSES)
    model.apply_blend(create_blend(ENCODER, UNLIKE_MEANS))
    model.apply_blend(create_blend(ENCODER, PEER_MEANS, round=2))
    assert site.compute_mae(model) < 0.5


def test_site_without_labels_keeps_the_better_supported_blend(site):
    model = SiteModel(ENCODER)
    model.apply_blend(create_blend(ENCODER, site.means))
    model.apply_blend(create_blend(ENCODER, UNLIKE_MEANS, round=2, support=3.0))
    assert site.compute_mae(model) < 0.5


def test_blend_of_another_space_is_ignored(site):
    model = site.train(60, LOW_CLASSES)
    mae = site.compute_mae(model)
    model.apply_blend(create_blend(create_encoder(FEATURE_COUNT, seed=1), PEER_MEANS))
    wider = Encoder(np.ones((FEATURE_COUNT, 30)), space=ENCODER.space)
    model.apply_blend(create_blend(wider, PEER_MEANS))
    assert site.compute_mae(model) == mae


def test_rollout_and_rollback_keep_what_was_learned(site, model):
    mae, new = site.compute_mae(model), create_encoder(FEATURE_COUNT, 64, seed=1)
    model.set_encoder(new)
    assert (model.build_upload().space, model.build_upload().dimension) == (new.space, 64)
    # Early in a rollout, the new space holds only a few unlike sites.
    model.apply_blend(create_blend(new, UNLIKE_MEANS, round=2))
    assert site.compute_mae(model) == pytest.approx(mae, abs=0.01)
    model.set_encoder(ENCODER)
    assert site.compute_mae(model) == pytest.approx(mae, abs=0.01)


def test_lossy_encoder_takes_blends_in_but_cannot_give_them_back(site, model):
    model.set_encoder(create_encoder(FEATURE_COUNT, 16))
    assert site.compute_mae(model) < 0.8
    model.set_encoder(ENCODER)
    mae = site.compute_mae(model)
    model.mode = "none"
    assert site.compute_mae(model) == mae


def test_encoder_for_other_features_is_refused(model):
    with pytest.raises(ValueError, match="has feature_count 5, but the site's samples have 24"):
        model.set_encoder(create_encoder(5))


@pytest.mark.parametrize("trains_locally", [False, True])
def test_restored_model_continues_like_the_original(site, tmp_path, trains_locally):
    encoder = create_encoder(FEATURE_COUNT, trains_locally=trains_locally)
    model = site.train(60, LOW_CLASSES, encoder)
    blends = [create_blend(encoder, PEER_MEANS + n, ALL_CLASSES[:-n], round=n) for n in (1, 2, 3)]
    model.apply_blend(blends[0])
    model.apply_blend(blends[1])
    model.save(tmp_path / "model")
    restored = SiteModel.load(tmp_path / "model")
    restored.apply_blend(blends[1])
    features, labels = site.draw(200)
    for item in (model, restored):
        item.apply_blend(blends[2])
        item.add_samples(features[:10], labels[:10])
    assert restored.build_upload() == model.build_upload()
    assert np.array_equal(restored.predict(features), model.predict(features))
    assert (tmp_path / "model").stat().st_mode & 0o777 == 0o600


def test_failed_save_leaves_the_old_file(site, model, tmp_path, monkeypatch):
    model.save(tmp_path / "model")
    content = (tmp_path / "model").read_bytes()
    model.add_samples(*site.draw(10))

    def fail_sync(descriptor):
        raise OSError("disk full")

    monkeypatch.setattr("os.fsync", fail_sync)
    with pytest.raises(OSError, match="disk full"):
        model.save(tmp_path / "model")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [content]


def test_other_files_are_refused(model, tmp_path):
    path = tmp_path / "model.npz"
    model.save(path)
    content, arrays = path.read_bytes(), dict(np.load(path))
    offset = content.index(arrays["samples"].tobytes())
    for corrupt in (b"", content[:-100], content[:offset] + b"\xff" * 8 + content[offset + 8 :]):
        path.write_bytes(corrupt)
        with pytest.raises(ValueError, match="is not a protoblend-site-model file"):
            SiteModel.load(path)
    for change, message in (
        ({"format_version": 5}, "format_version is 5"),
        ({"format": "protoblend-encoder"}, "its format is 'protoblend-encoder'"),
        ({"mode": np.array([{}])}, "allow_pickle"),
    ):
        np.savez(path, **arrays | change)
        with pytest.raises(ValueError, match=message):
            SiteModel.load(path)
