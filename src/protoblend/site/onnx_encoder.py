"""A user's own encoder, from an ONNX file. Needs the extra `onnx`."""

import hashlib
import os
import zipfile
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import MAX_DIMENSION
from protoblend.site.encoder import Encoder, FeatureEncoder, convert_features

_INPUT_TYPES = {"tensor(float)": np.float32, "tensor(double)": np.float64}
# Bounds the memory of the intermediate tensors.
_MAX_BATCH_SIZE = 256


class OnnxEncoder:
    """Runs the ONNX model in `content` on one core. Its space is derived from the hash.

    The model has one input of shape `[row_count, feature_count]`, where `row_count` is variable or
    1. Its first output holds the embeddings. Raises `ValueError` for any other `content`.
    """

    def __init__(self, content: bytes) -> None:
        self.content = content
        self._session = _create_session(content)
        inputs = self._session.get_inputs()
        shape = inputs[0].shape if len(inputs) == 1 and inputs[0].type in _INPUT_TYPES else []
        has_fixed_batch = len(shape) == 2 and isinstance(shape[0], int)
        if len(shape) != 2 or not isinstance(shape[1], int) or (has_fixed_batch and shape[0] != 1):
            raise ValueError(
                f"the model has the inputs {[(item.type, item.shape) for item in inputs]}; "
                "expected one float tensor of shape [row_count or 1, feature_count]"
            )
        self._input = inputs[0]
        self._batch_size = 1 if has_fixed_batch else _MAX_BATCH_SIZE
        self.feature_count: int = shape[1]
        output_shape = self._run_batch(np.ones((1, self.feature_count), np.float32)).shape
        if len(output_shape) != 2 or not 1 <= output_shape[1] <= MAX_DIMENSION:
            raise ValueError(
                f"the model's output for one row has shape {output_shape}; "
                f"expected [1, 1 to {MAX_DIMENSION}]"
            )
        self.dimension: int = output_shape[1]
        # Refuses a model that pools its rows.
        self.encode(np.ones((2, self.feature_count)))
        digest = hashlib.sha256(content).hexdigest()
        self.space = f"onnx-{self.feature_count}x{self.dimension}-{digest[:16]}"

    def encode(self, features: ArrayLike) -> NDArray[np.float64]:
        """Return the embeddings. Some may not be finite, as after a logarithm of 0."""
        rows = convert_features(features, self.feature_count)
        embeddings = np.empty((len(rows), self.dimension))
        for start in range(0, len(rows), self._batch_size):
            batch = slice(start, start + self._batch_size)
            output = self._run_batch(rows[batch])
            if output.shape != embeddings[batch].shape:
                raise ValueError(
                    f"the model's output has shape {output.shape}; "
                    f"expected {embeddings[batch].shape}"
                )
            embeddings[batch] = output
        return embeddings

    def _run_batch(self, rows: NDArray[np.float32]) -> NDArray[Any]:
        inputs = {self._input.name: rows.astype(_INPUT_TYPES[self._input.type], copy=False)}
        try:
            return np.asarray(self._session.run(None, inputs)[0])
        # The exceptions of onnxruntime have no narrower base class.
        except Exception as error:
            raise ValueError(f"the ONNX model failed on {len(rows)} rows: {error}") from None


def load_encoder(path: str | os.PathLike[str]) -> FeatureEncoder:
    """Read an ONNX file, or a file that `Encoder.save` wrote. Raises `ValueError` for any other."""
    if Path(path).suffix == ".npz" or zipfile.is_zipfile(path):
        return Encoder.load(Path(path))
    try:
        return OnnxEncoder(Path(path).read_bytes())
    except ValueError as error:
        raise ValueError(f"cannot use {path} as an encoder: {error}") from None


def _create_session(content: bytes) -> Any:
    # onnxruntime's official builds send telemetry to their vendor unless this is set at import.
    os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
    try:
        import onnxruntime
    except ImportError:
        raise ValueError("ONNX encoders need onnxruntime; install the extra `onnx`") from None
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    options.enable_cpu_mem_arena = False
    # By default, external weights are read from the working directory. The hash omits them.
    options.add_session_config_entry(
        "session.model_external_initializers_file_folder_path", os.devnull
    )
    try:
        return onnxruntime.InferenceSession(content, options, providers=["CPUExecutionProvider"])
    except Exception as error:
        raise ValueError(f"expected an ONNX model with its weights in one file: {error}") from None
