"""The errors and gains that a site reports."""

import copy

import msgspec
import numpy as np
import pytest

from protoblend.protocol.blends import Blend, request_compact_blend
from protoblend.protocol.score_updates import keep_published_scores
from protoblend.protocol.scores import parse_scores
from protoblend.protocol.uploads import ERROR_TAG, GAIN_TAG, SCORES_TAG
from protoblend.site.encoder import create_encoder
from protoblend.site.model import SiteModel

CLASSES = tuple(range(11))
DOOR_COUNTER_LABELS = np.repeat(np.random.default_rng(0).integers(11, size=60), 10)


def create_means(feature_count):
    rng = np.random.default_rng(1)
    return rng.normal(5, 1, feature_count) + np.outer(CLASSES, rng.normal(0, 0.3, feature_count))


def create_model(labels, feature_count=16, period_deviation=0.0):
    """The rows of each run of one label share an offset with `period_deviation`."""
    rng, model = np.random.default_rng(2), SiteModel(create_encoder(feature_count))
    periods = np.cumsum(np.diff(labels, prepend=-1) != 0)
    rows = create_means(feature_count)[labels] + rng.normal(0, 0.2, (len(labels), feature_count))
    rows += rng.normal(0, period_deviation, (len(labels) + 1, feature_count))[periods]
    model.add_samples(rows, labels, 30.0 * np.arange(len(labels)))
    return model


def apply_blend(model, means=None, round_number=1):
    means = create_means(model.encoder.feature_count) if means is None else means
    content, support = means.astype("<f4").tobytes(), (50.0,) * len(CLASSES)
    model.apply_blend(
        Blend("site", round_number, model.encoder.space, "", CLASSES, content, support)
    )
    return model


def score_model(model):
    """Return the tags of the second upload, by which a site with few features has scored itself."""
    model.build_upload()
    return model.build_upload().tags


@pytest.mark.parametrize(
    ("labels", "level"),
    [
        (np.repeat([4, 9, 0, 4], [10, 10, 5, 10]), "6"),
        (np.resize([3, 3, 4, 4], 35), "2"),
        (np.repeat([0, 2], 300), "1"),
        (np.zeros(100, int), "0"),
    ],
)
def test_a_site_with_few_periods_reports_its_label_level_but_no_error(labels, level):
    model = create_model(labels)
    assert model.build_upload().tags[SCORES_TAG] == "no_blend"
    tags = apply_blend(model).build_upload().tags
    assert (tags[SCORES_TAG], {ERROR_TAG, GAIN_TAG} & tags.keys()) == (level, set())


def test_the_error_includes_what_differs_from_period_to_period():
    errors = [
        float(create_model(DOOR_COUNTER_LABELS, 16, deviation).build_upload().tags[ERROR_TAG])
        for deviation in (0, 1.5)
    ]
    assert errors[0] < 0.1
    assert errors[1] > 0.7


@pytest.mark.parametrize("labels", [DOOR_COUNTER_LABELS, np.repeat(CLASSES, 8)])
def test_a_wrong_blend_shows_in_the_score_without_labels(labels):
    model = create_model(labels)
    right, wrong = (
        parse_scores(score_model(apply_blend(copy.copy(model), means))[SCORES_TAG])
        for means in (create_means(16), create_means(16)[::-1])
    )
    assert right.gains[0] > 2 > 0 > wrong.gains[0]
    assert right.errors[0] < 0.5 < 3 < wrong.errors[0]


def test_a_site_spreads_its_trials_over_uploads():
    model = apply_blend(create_model(DOOR_COUNTER_LABELS, 256))
    first, _, third = (model.build_upload() for _ in range(3))
    assert (first.tags[SCORES_TAG], GAIN_TAG in first.tags) == ("10 pending", True)
    assert parse_scores(third.tags[SCORES_TAG]).gains
    # A restarted site repeats what it has published until it has scored itself again.
    restarted = SiteModel.from_records(model.export_records())
    for _ in range(3):
        assert keep_published_scores(restarted.build_upload(), third) == third


@pytest.mark.parametrize(
    ("changes", "is_kept"),
    [
        ({GAIN_TAG: "0.12", ERROR_TAG: "1.1", SCORES_TAG: "9 1.3 1 1 1 1.7 2 2 2"}, True),
        ({GAIN_TAG: "0.15"}, False),
        ({ERROR_TAG: "1.2"}, False),
        ({SCORES_TAG: "9 1.4 1 1 1 2 2 2 2"}, False),
        ({SCORES_TAG: "10 1 1 1 1 2 2 2 2"}, False),
        ({SCORES_TAG: "no_blend"}, False),
        ({SCORES_TAG: "9"}, False),
    ],
)
def test_only_a_clear_change_of_the_scores_changes_an_upload(changes, is_kept):
    tags = {ERROR_TAG: "1.0", GAIN_TAG: "0.10", SCORES_TAG: "9 1 1 1 1 2 2 2 2"}
    previous = msgspec.structs.replace(SiteModel(create_encoder(4)).build_upload(), tags=tags)
    upload = msgspec.structs.replace(previous, tags=tags | changes)
    assert keep_published_scores(upload, previous) == (previous if is_kept else upload)


@pytest.mark.parametrize(("tag_count", "has_scores"), [(9, True), (10, False)])
def test_the_scores_leave_room_for_the_request_of_a_compact_blend(tag_count, has_scores):
    model = apply_blend(create_model(DOOR_COUNTER_LABELS))
    upload = model.build_upload(dict.fromkeys(map(str, range(tag_count)), ""))
    assert (SCORES_TAG in upload.tags, GAIN_TAG in upload.tags) == (has_scores, True)
    assert request_compact_blend(upload, None) != upload
