"""The encoder: a versioned affine map from feature rows to the embeddings that sites share."""

import dataclasses
import functools
import hashlib
import re
import warnings
from pathlib import Path
from typing import Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.limits import MAX_DIMENSION, MAX_IDENTIFIER_LENGTH
from protoblend.site.archive import Arrays, read_archive, write_archive
from protoblend.site.arrays import convert_array
from protoblend.site.errors import raise_problems_as_value_errors

# The default encoder of this many features has 64 MB of weights.
MAX_FEATURE_COUNT = 16_384
_FORMAT_NAME = "protoblend-encoder"
_DIGEST_SUFFIX = re.compile(r"-[0-9a-f]{16}$")
# Below this, decoding would amplify the rounding of float32 prototypes too much.
_MIN_SINGULAR_VALUE_RATIO = 1e-4


class FeatureEncoder(Protocol):
    """What a site model needs from an encoder. `encode` may be any deterministic function."""

    @property
    def space(self) -> str: ...

    @property
    def feature_count(self) -> int: ...

    @property
    def dimension(self) -> int: ...

    def encode(self, features: ArrayLike) -> NDArray[np.float64]:
        """Return the `[row_count, dimension]` embeddings of `[row_count, feature_count]` rows."""


@dataclasses.dataclass(frozen=True)
class MissingEncoder:
    """Stands in for a saved model's encoder that the state does not hold, or that cannot run."""

    space: str
    feature_count: int
    reason: str = "it is an object of the program that saved it"
    # The ONNX model, if it is one.
    content: bytes | None = dataclasses.field(default=None, repr=False)
    dimension: int = 0

    def create_error(self) -> ValueError:
        return ValueError(f"the saved encoder of space {self.space} is unusable: {self.reason}")

    def encode(self, features: ArrayLike) -> NDArray[np.float64]:
        raise self.create_error()


class Encoder:
    """Computes `features @ weights + bias`. Immutable, so any number of sites can share one.

    The attribute `space` is the argument `space`, or a default, followed by a digest of the
    parameters. Two different encoders therefore never share a space.

    `trains_locally` is deprecated, and trains nothing. It only selects the space and the stored
    coordinates of the cohorts that used it (journal/bugs/bug-trained-encoder-error-grows.md).
    """

    def __init__(
        self,
        weights: ArrayLike,
        bias: ArrayLike | None = None,
        space: str | None = None,
        *,
        trains_locally: bool = False,
    ) -> None:
        if trains_locally:
            message = "trains_locally=True no longer trains the encoder; it only selects the space"
            warnings.warn(message, DeprecationWarning, stacklevel=2)
        self.trains_locally = trains_locally
        self.weights = np.array(weights, "<f4")
        shape = self.weights.shape
        if len(shape) != 2 or shape[0] < 1 or not 1 <= shape[1] <= MAX_DIMENSION:
            raise ValueError(
                f"weights has shape {shape}; expected [feature_count, 1 to {MAX_DIMENSION}]"
            )
        self.feature_count: int = shape[0]
        self.dimension: int = shape[1]
        self.bias = np.zeros(shape[1], "<f4") if bias is None else np.array(bias, "<f4")
        if self.bias.shape != (self.dimension,):
            raise ValueError(f"bias has shape {self.bias.shape}; expected ({self.dimension},)")
        if not (np.isfinite(self.weights).all() and np.isfinite(self.bias).all()):
            raise ValueError("weights and bias must be finite float32 values")
        self.weights.flags.writeable = self.bias.flags.writeable = False
        if space:
            with raise_problems_as_value_errors():
                validate_identifier("space", space)
        # The user's name. The space of another encoder is not a name.
        self.name = space if space and not _DIGEST_SUFFIX.search(space) else None
        digest = hashlib.sha256(self.weights.tobytes() + self.bias.tobytes()).hexdigest()[:16]
        kind = "trained" if trains_locally else "affine"
        prefix = _DIGEST_SUFFIX.sub("", space or f"{kind}-{shape[0]}x{shape[1]}")
        # Unlike `space`, this also identifies an encoder that was stored without a digest.
        self.unique_space = f"{prefix[: MAX_IDENTIFIER_LENGTH - len(digest) - 1]}-{digest}"
        self.space = self.unique_space

    def replace(self, *, weights: ArrayLike | None = None, space: str | None = None) -> "Encoder":
        """Return the same encoder with reordered `weights`, or in another `space`."""
        encoder = Encoder(self.weights if weights is None else weights, self.bias, self.name)
        encoder.space, encoder.unique_space = space or self.space, self.unique_space
        encoder.trains_locally = self.trains_locally
        return encoder

    def reorder_inputs(self, indices: ArrayLike, space: str) -> "Encoder":
        """Return the same encoder in `space`, for the feature columns `indices`."""
        return self.replace(weights=self.weights[np.asarray(indices)], space=space)

    def encode(self, features: ArrayLike) -> NDArray[np.float64]:
        """Return the `[row_count, dimension]` embeddings of `[row_count, feature_count]` rows."""
        rows = convert_features(features, self.feature_count).astype(np.float64)
        embeddings: NDArray[np.float64] = rows if self._is_identity else rows @ self.weights
        embeddings += self.bias
        return embeddings

    @functools.cached_property
    def _is_identity(self) -> bool:
        one_count = np.count_nonzero(np.diag(self.weights) == 1)
        return bool(
            self.feature_count == self.dimension == one_count == np.count_nonzero(self.weights)
        )

    @functools.cached_property
    def decoding_weights(self) -> NDArray[np.float32] | NDArray[np.float64] | None:
        """The matrix that maps a blend minus `bias` back to features, if there is one."""
        if self.trains_locally or self.dimension < self.feature_count:
            return None
        if self._is_identity:
            return self.weights
        weights = self.weights.astype(np.float64)
        # Features in different units give rows of different norms, which lose nothing.
        norms = np.maximum(np.linalg.norm(weights, axis=1), 1e-300)
        weights /= norms[:, None]
        if np.count_nonzero(weights, axis=0).max() == 1 and weights.any(axis=1).all():
            # No two features share a coordinate, as in `create_encoder`: the rows are orthonormal.
            return np.asarray(weights.T / norms)
        left, singular_values, right = np.linalg.svd(weights, full_matrices=False)
        if singular_values[-1] <= _MIN_SINGULAR_VALUE_RATIO * singular_values[0]:
            return None
        return np.asarray(right.T / singular_values @ left.T / norms)

    def decode(self, embeddings: NDArray[np.float64]) -> NDArray[np.float64]:
        """Invert `encode`. Requires `decoding_weights`."""
        assert self.decoding_weights is not None
        return np.asarray((embeddings - self.bias) @ self.decoding_weights)

    def to_arrays(self) -> Arrays:
        return {
            # A reader of version 0.2 knows only this one, and uploads under it.
            "space": np.array(self.name or self.space),
            "spaces": np.array([self.space, self.unique_space]),
            "weights": self.weights,
            "bias": self.bias,
            "trains_locally": np.array(self.trains_locally),
        }

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> "Encoder":
        space, trains_locally = str(arrays["space"]), bool(arrays["trains_locally"])
        # Version 0.3.0 stored the cohort's parameters beside those that the site had trained.
        prefix = "initial_" if "initial_weights" in arrays else ""
        encoder = cls(arrays[f"{prefix}weights"], arrays[f"{prefix}bias"], space)
        encoder.trains_locally = trains_locally
        spaces = arrays.get("spaces", [space, space if trains_locally else encoder.unique_space])
        encoder.space, encoder.unique_space = map(str, spaces)
        return encoder

    def save(self, path: str | Path) -> None:
        """Write the encoder file atomically."""
        write_archive(path, _FORMAT_NAME, self.to_arrays())

    @classmethod
    def load(cls, path: str | Path) -> "Encoder":
        """Read an encoder file. Raises `ValueError` if `path` is not one."""
        return read_archive(path, _FORMAT_NAME, cls.from_arrays)


def create_encoder(
    feature_count: int, dimension: int | None = None, seed: int = 0, *, trains_locally: bool = False
) -> Encoder:
    """Return an encoder that needs no training data and is bit-identical on every machine.

    `dimension` defaults to `feature_count` (at most 1,024), which gives the identity. A larger one
    also loses nothing; a smaller one sums features with pseudorandom signs.
    """
    if not 1 <= feature_count <= MAX_FEATURE_COUNT:
        raise ValueError(f"feature_count is {feature_count}; expected 1 to {MAX_FEATURE_COUNT}")
    if dimension is None:
        dimension = min(feature_count, MAX_DIMENSION)
    if not 1 <= dimension <= MAX_DIMENSION:
        raise ValueError(f"dimension is {dimension}; expected 1 to {MAX_DIMENSION}")
    entry_count = max(feature_count, dimension)
    random_bytes = hashlib.shake_256(f"{_FORMAT_NAME}:{seed}".encode()).digest(entry_count)
    signs = np.where(np.frombuffer(random_bytes, np.uint8) & 1, -1.0, 1.0)
    if seed == 0:
        signs[: min(feature_count, dimension)] = 1.0
    indices = np.arange(entry_count)
    weights = np.zeros((feature_count, dimension), np.float32)
    weights[indices % feature_count, indices % dimension] = signs
    # Unit rows keep distances equal when a feature fills several coordinates.
    weights /= np.sqrt(np.square(weights).sum(axis=1, keepdims=True))
    return Encoder(weights, trains_locally=trains_locally)


def is_default_encoder(encoder: FeatureEncoder) -> bool:
    return isinstance(encoder, Encoder) and encoder.unique_space == _get_default_space(
        min(encoder.feature_count, MAX_FEATURE_COUNT)
    )


def is_untrained_encoder(encoder: FeatureEncoder) -> bool:
    """Return whether `encoder` has the form of `create_encoder`, with any dimension and seed."""
    if not isinstance(encoder, Encoder):
        return False
    indices = np.arange(max(encoder.weights.shape))
    rows, columns = indices % encoder.feature_count, indices % encoder.dimension
    return (
        not encoder.bias.any()
        and int(np.count_nonzero(encoder.weights)) == len(indices)
        and np.allclose(np.square(encoder.weights[rows, columns]), 1 / np.bincount(rows)[rows])
    )


def has_trained_weights(saved: FeatureEncoder, original: FeatureEncoder) -> bool:
    """Return whether `saved` is `original` after local training by version 0.1 or 0.2."""
    if not (isinstance(saved, Encoder) and isinstance(original, Encoder)):
        return False
    is_copy = saved.trains_locally and saved.space in (original.space, original.name)
    return is_copy and not np.array_equal(saved.weights, original.weights)


@functools.cache
def _get_default_space(feature_count: int) -> str:
    return create_encoder(feature_count).space


def convert_features(features: ArrayLike, feature_count: int) -> NDArray[np.float32]:
    """Return finite `[row_count, feature_count]` rows, or raise a `ValueError` that says why."""
    values = convert_array(features)
    if values.shape == (0,):
        values = values.reshape(0, feature_count)
    if values.ndim != 2 or values.shape[1] != feature_count or values.dtype.kind not in "biuf":
        raise ValueError(
            f"features has shape {values.shape} and type {values.dtype}; "
            f"expected real numbers of shape [row_count, {feature_count}]"
        )
    with np.errstate(over="ignore"):
        rows = values.astype(np.float32, copy=False)
    if not np.isfinite(rows).all():
        row, column = np.argwhere(~np.isfinite(rows))[0]
        raise ValueError(
            f"features[{row}][{column}] is {values[row, column]}; expected a finite float32"
        )
    return rows
