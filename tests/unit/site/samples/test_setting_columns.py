"""Sites whose columns are mostly settings get blends from each other."""

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.aggregation import PreparedRound
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload

SETTINGS = np.r_[2437, 20, 6, 11, -92, 3, 64, 100, 17, 54, 1500, 7, np.arange(21, 38)]
FEATURE_COUNT, CLASSES = len(SETTINGS) + 3, np.arange(11)
TAGS = {"room_type": "bus", "hardware": "ap"}


def draw_rows(generator, labels):
    means = np.array([10, 30, 5]) + np.outer(labels, [1, 0.7, 0.5])
    return np.c_[np.tile(SETTINGS, (len(labels), 1)), generator.normal(means)]


def build_upload(generator, labels, changed_rows=slice(0)):
    """The first setting has another value in the unlabelled `changed_rows`."""
    model = SiteModel(create_encoder(FEATURE_COUNT))
    if len(labels):
        model.add_samples(draw_rows(generator, labels), labels)
    rows = draw_rows(generator, generator.choice(CLASSES, 600))
    rows[changed_rows, 0] += 5
    model.add_unlabelled_rows(rows)
    return model.build_upload(TAGS)


def build_exact_upload(generator, labels):
    """Publish the settings' values, as release 0.4.0 does."""
    rows, (classes, counts) = draw_rows(generator, labels), np.unique(labels, return_counts=True)
    return create_upload(
        create_encoder(FEATURE_COUNT).space,
        classes.tolist(),
        counts.tolist(),
        [rows[labels == label].mean(axis=0) for label in classes],
        TAGS,
        unlabelled_mean=draw_rows(generator, generator.choice(CLASSES, 512)).mean(axis=0),
        unlabelled_count=512,
    )


def compute_blend_classes(upload, build_peer_upload, generator):
    uploads = {f"peer-{i}": build_peer_upload(generator, CLASSES.repeat(6)) for i in range(8)}
    prepared_round = PreparedRound(RoundRecord(round=1), uploads | {"site": upload}, "key")
    return list(prepared_round.compute_blends(["site"])[0].classes)


@pytest.mark.parametrize("sample_count", [0, 9, 90])
@pytest.mark.parametrize(
    "changed_rows", [slice(300, None), slice(None, None, 50)], ids=["new value", "glitches"]
)
def test_site_with_a_changed_setting_gets_every_class(sample_count, changed_rows):
    generator = np.random.default_rng(1)
    upload = build_upload(generator, np.arange(sample_count) % 3, changed_rows)
    assert compute_blend_classes(upload, build_upload, generator) == list(CLASSES)


@pytest.mark.parametrize(
    ("build_site_upload", "build_peer_upload"),
    [(build_upload, build_exact_upload), (build_exact_upload, build_upload)],
)
def test_sites_of_two_releases_get_every_class(build_site_upload, build_peer_upload):
    generator = np.random.default_rng(1)
    upload = build_site_upload(generator, np.arange(9) % 3)
    assert compute_blend_classes(upload, build_peer_upload, generator) == list(CLASSES)
