"""Chooses a site's space and column order, so that all embeddings of a space mean the same. No I/O.

The first site that uses a space defines its encoder and its columns. A site that agrees keeps the
space, and so still shares with sites that send no definition. A site with the same columns in
another order adopts the defined order. Any other site gets a space that is derived from its own
encoder or columns. See journal/space-definitions.md.
"""

import base64
import hashlib
import unicodedata
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.spaces import SpaceDefinition
from protoblend.runtime.text import normalize_name
from protoblend.site.encoder import (
    Encoder,
    FeatureEncoder,
    convert_features,
    is_default_encoder,
    is_untrained_encoder,
)

# No normalized name starts with it.
_UNNAMED_PREFIX = " Unnamed "


class SpacePlan(msgspec.Struct, frozen=True):
    space: str
    # For each feature, the encoder's input that it goes to. Empty if no feature moves.
    input_indices: tuple[int, ...] = ()


def plan_space(
    encoder: FeatureEncoder, feature_names: Sequence[str] | None, values: Mapping[str, str]
) -> tuple[SpacePlan, list[SpaceDefinition]]:
    """Return the plan, and the definitions that it rests on.

    `values` holds the known definitions by key. The site's own stands in for an unknown one.
    """
    space, definitions = encoder.space, []
    if isinstance(encoder, Encoder):
        space = encoder.unique_space
        if own := describe_encoder(encoder):
            definitions.append(msgspec.structs.replace(own, value=values.get(own.key, own.value)))
            space = own.space if definitions[0] == own else space
    if feature_names:
        names = normalize_names(feature_names)
    elif is_untrained_encoder(encoder):
        # Nothing shows that these columns are in the order of any named ones.
        names = [f"{_UNNAMED_PREFIX}{index:05}" for index in range(encoder.feature_count)]
    else:
        return SpacePlan(space), definitions

    digest = hashlib.sha256(msgspec.json.encode(sorted(names))).hexdigest()[:16]
    ranks = np.argsort(sorted(range(len(names)), key=names.__getitem__))
    ranks_text = base64.b64encode(ranks.astype("<u2").tobytes()).decode()
    own = SpaceDefinition(space, "columns", f"1:{digest}:{ranks_text}")
    definitions.append(msgspec.structs.replace(own, value=values.get(own.key, own.value)))
    prefix, _, defined_text = definitions[-1].value.rpartition(":")
    defined_ranks = _parse_ranks(defined_text if prefix == f"1:{digest}" else "")
    # With a trained encoder, other names are taken to be its inputs in the same order.
    indices = np.arange(len(names))
    if np.array_equal(np.sort(defined_ranks), np.arange(len(names))):
        indices = np.argsort(defined_ranks)[ranks]
    elif is_default_encoder(encoder):
        space, indices = f"columns-{len(names)}-{digest}", ranks
    elif is_untrained_encoder(encoder):
        space, indices = _derive_space(space, digest), ranks
    elif not definitions[-1].value:
        # A trained encoder needs one order, and the cluster has no capacity to store it.
        space = _derive_space(space, own.value)
    is_reordered = (indices != np.arange(len(names))).any()
    return SpacePlan(space, tuple(indices.tolist()) if is_reordered else ()), definitions


def normalize_names(feature_names: Sequence[str]) -> list[str]:
    return [unicodedata.normalize("NFC", normalize_name(name)) for name in feature_names]


def validate_column_order(column_names: Sequence[str], feature_names: Sequence[str]) -> None:
    """Raises `ValueError` if a column has the name of the feature at another index."""
    indices = {name: index for index, name in enumerate(normalize_names(feature_names))}
    for index, name in enumerate(normalize_names(column_names)):
        if indices.get(name, index) != index:
            raise ValueError(
                f"features has the column {column_names[index]!r} at index {index}; expected index "
                f"{indices[name]}. Select the columns in the order {list(feature_names[:5])}"
                + ("..." if len(feature_names) > 5 else "")
            )


def describe_encoder(encoder: Encoder) -> SpaceDefinition | None:
    """Return the definition that gives the encoder its name as a space, if it has a name."""
    return SpaceDefinition(encoder.name, "encoder", encoder.unique_space) if encoder.name else None


def is_same_encoder(first: FeatureEncoder, second: FeatureEncoder) -> bool:
    if isinstance(first, Encoder) and isinstance(second, Encoder):
        return first.unique_space == second.unique_space
    return first.space == second.space


def apply_plan(encoder: FeatureEncoder, plan: SpacePlan) -> FeatureEncoder:
    """Return the encoder that maps the site's features into `plan.space`."""
    if plan == SpacePlan(encoder.space):
        return encoder
    indices = list(plan.input_indices or range(encoder.feature_count))
    if isinstance(encoder, Encoder):
        return encoder.reorder_inputs(indices, plan.space)
    return _ReorderedEncoder(encoder, plan.space, np.argsort(indices))


def revert_plan(encoder: FeatureEncoder, plan: SpacePlan, space: str) -> FeatureEncoder:
    """Invert `apply_plan`. `space` is that of the original encoder."""
    if isinstance(encoder, Encoder) and plan != SpacePlan(space):
        indices = np.argsort(plan.input_indices or np.arange(encoder.feature_count))
        return encoder.reorder_inputs(indices, space)
    return encoder.original if isinstance(encoder, _ReorderedEncoder) else encoder


class _ReorderedEncoder:
    def __init__(self, original: FeatureEncoder, space: str, indices: NDArray[np.intp]) -> None:
        self.original, self.space, self._feature_indices = original, space, indices
        self.feature_count, self.dimension = original.feature_count, original.dimension

    def encode(self, features: ArrayLike) -> NDArray[np.float64]:
        rows = convert_features(features, self.feature_count)
        return self.original.encode(rows.take(self._feature_indices, axis=1))


def _derive_space(space: str, columns: str) -> str:
    return "columns-" + hashlib.sha256(f"{space}:{columns}".encode()).hexdigest()[:16]


def _parse_ranks(text: str) -> NDArray[np.uint16]:
    """Return no ranks if `text` is invalid. Another site wrote it."""
    try:
        return np.frombuffer(base64.b64decode(text, validate=True), "<u2")
    except ValueError:
        return np.empty(0, np.uint16)
