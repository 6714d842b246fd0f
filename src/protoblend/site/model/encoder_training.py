"""Local training of an encoder with FedAPA's objective, for `Encoder.trains_locally`.

The loss is the cross-entropy of a linear head, plus a contrastive loss that pulls each embedding
toward its class in the blend. The contrastive weight warms up over the first rounds.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.encoder import Encoder
from protoblend.site.model.arrays import ClassMeans, Floats, Integers, compute_softmax

_STEP_COUNT = 20
_LEARNING_RATE = 0.1
_HEAD_LEARNING_RATE = 2.0
_TEMPERATURE = 0.5
_WARM_UP_ROUND_COUNT = 10
_MAX_SAMPLE_COUNT = 512


def train_encoder(
    encoder: Encoder, samples: NDArray[np.void], blend: ClassMeans, round_count: int
) -> Encoder:
    """Return `encoder` after its `round_count`th round of gradient descent, in the same space."""
    features = samples["features"][-_MAX_SAMPLE_COUNT:].astype(np.float64)
    labels = samples["label"][-_MAX_SAMPLE_COUNT:]
    if len(np.unique(labels)) < 2 or len(blend.labels) < 2:
        return encoder
    # Inputs and outputs are centred and have unit mean square norm, so no rate depends on units.
    feature_center, embeddings = features.mean(axis=0), encoder.encode(features)
    center = embeddings.mean(axis=0)
    input_scale = np.sqrt(features.var(axis=0).sum()) or 1.0
    output_scale = np.sqrt(embeddings.var(axis=0).sum()) or 1.0
    inputs, initial = (
        (features - feature_center) / input_scale,
        (embeddings - center) / output_scale,
    )
    anchors = blend._replace(means=_normalize_rows(blend.means - center)[0])
    contrastive_weight = min(round_count / _WARM_UP_ROUND_COUNT, 1.0)

    targets = np.eye(CLASS_COUNT)[labels]
    head = initial.T @ targets / np.maximum(targets.sum(axis=0), 1)
    head_bias = np.log(targets.sum(axis=0) + 0.1)
    update = np.zeros(encoder.weights.shape)
    for _ in range(_STEP_COUNT):
        outputs = initial + inputs @ update
        logit_gradient = (compute_softmax(outputs @ head + head_bias) - targets) / len(labels)
        gradient = logit_gradient @ head.T
        gradient += contrastive_weight * compute_contrastive_gradient(outputs, labels, anchors)
        head -= _HEAD_LEARNING_RATE * outputs.T @ logit_gradient
        update -= _LEARNING_RATE * inputs.T @ gradient
    update *= output_scale / input_scale
    bias = encoder.bias - feature_center @ update
    return encoder.replace(weights=encoder.weights + update, bias=bias)


def compute_contrastive_gradient(outputs: Floats, labels: Integers, anchors: ClassMeans) -> Floats:
    """Return the gradient of the mean cross-entropy over cosines to the unit rows of `anchors`.

    A row whose class has no anchor adds no loss.
    """
    directions, norms = _normalize_rows(outputs)
    targets = labels[:, None] == anchors.labels
    probabilities = compute_softmax(directions @ anchors.means.T / _TEMPERATURE)
    gradient = (probabilities * targets.any(axis=1, keepdims=True) - targets) @ anchors.means
    gradient -= directions * (gradient * directions).sum(axis=1, keepdims=True)
    return np.asarray(gradient / (norms * _TEMPERATURE * len(labels)))


def _normalize_rows(rows: Floats) -> tuple[Floats, Floats]:
    norms = np.linalg.norm(rows, axis=1, keepdims=True)
    norms = np.maximum(norms, 1e-3 * norms.max()) + 1e-300
    return rows / norms, norms
