"""`build_upload`: what a site publishes of its state, as a function of that state and its fit."""

import time

from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.limits import MAX_TAG_COUNT
from protoblend.protocol.uploads import (
    GAIN_TAG,
    MODE_TAG,
    SCORES_TAG,
    STATUS_TAG,
    Upload,
    create_upload,
)
from protoblend.site.model.counting.classifier import MOVED, OK, STUCK, UNCALIBRATED
from protoblend.site.model.shared_mean import update_shared_mean
from protoblend.site.model.state import ModelState
from protoblend.site.model.state_fit import Fit
from protoblend.site.model.upload.self_scoring import Scoring, build_score_tags
from protoblend.site.samples.prototypes import compute_prototypes

# The model adds PEERS_ONLY_TAG, MODE_TAG and GAIN_TAG, and others as far as they fit.
MAX_SITE_TAG_COUNT = MAX_TAG_COUNT - 3


def build_empty_upload(state: ModelState, tags: dict[str, str]) -> Upload:
    return create_upload(state.encoder.space, [], [], [], tags | {PEERS_ONLY_TAG: "true"})


def build_upload(
    state: ModelState, fit: Fit, scoring: Scoring, tags: dict[str, str]
) -> tuple[Upload, ModelState]:
    """Also return the state, which remembers the published unlabelled mean."""
    encoder, mean = state.encoder, None
    tags = tags | _build_status_tags(state, fit, scoring, MAX_TAG_COUNT - 1 - len(tags))
    if state.shares_unlabelled_mean:
        mean = update_shared_mean(
            state.shared_mean, state.unlabelled, state.window, encoder, time.time()
        )
        state = state._replace(shared_mean=mean)
        mean = mean if mean and mean.space == encoder.space else None
    store = state.window.create_empty(encoder.feature_count) if fit.is_moved else state.window
    published = compute_prototypes(store, encoder, state.unlabelled.sample["features"])
    upload = create_upload(
        encoder.space,
        published.labels.tolist(),
        published.counts.astype(int).tolist(),
        published.means,
        tags | {PEERS_ONLY_TAG: "true"},
        unlabelled_mean=mean.embedding if mean else None,
        unlabelled_count=mean.row_count if mean else None,
    )
    return upload, state


def _build_status_tags(
    state: ModelState, fit: Fit, scoring: Scoring, max_count: int
) -> dict[str, str]:
    """Return the first `max_count` of the tags that report the site's condition."""
    mode = "fallback" if fit.is_blend_harmful and state.mode == "sharing" else state.mode
    fault = STUCK if state.unlabelled.is_stuck else MOVED if fit.is_moved else None
    is_calibrated = fit.classifier is not None and fit.classifier.is_calibrated
    scores = build_score_tags(state, scoring, uses_blend=mode == "sharing")
    tags = {MODE_TAG: fault or mode} | ({GAIN_TAG: scores[GAIN_TAG]} if GAIN_TAG in scores else {})
    tags |= {STATUS_TAG: fault or (OK if is_calibrated else UNCALIBRATED)} | scores
    if len(tags) >= max_count:
        # A compact blend, which needs a tag too, matters more.
        del tags[SCORES_TAG]
    return dict([*tags.items()][:max_count])
