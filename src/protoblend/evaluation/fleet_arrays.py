"""Typed access to the arrays of a `FLEET.npz`. Every error is a `ValueError` that names one."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from protoblend.csv_input.times import TimeParser
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.archive import ARCHIVE_ERRORS

_NUMERIC_KINDS = "biuf"
_CHECKED_VALUES_PER_BATCH = 1 << 22


class FleetArrays:
    """Reads and validates one array at a time, and records which ones were read."""

    def __init__(self, archive: np.lib.npyio.NpzFile) -> None:
        self._archive = archive
        self.names: list[str] = archive.files
        self.unread_names = set(self.names)

    def read_features(self, name: str) -> NDArray[Any]:
        """Return a finite `[row_count, feature_count]` array, in its stored type."""
        values = self._read_array(name)
        if values.ndim != 2 or 0 in values.shape:
            raise ValueError(
                f"{name} has shape {values.shape}; expected [row_count, feature_count], "
                "both at least 1"
            )
        if values.dtype.kind not in _NUMERIC_KINDS:
            hint = " (for complex CSI, save numpy.abs of it)" if values.dtype.kind == "c" else ""
            raise ValueError(f"{name} has type {values.dtype}; expected real numbers{hint}")
        batch_size = max(1, _CHECKED_VALUES_PER_BATCH // values.shape[1])
        for start in range(0, len(values), batch_size):
            is_finite = np.isfinite(values[start : start + batch_size])
            if not is_finite.all():
                row, column = np.argwhere(~is_finite)[0] + (start, 0)
                raise ValueError(
                    f"{name}[{row}, {column}] is {values[row, column]}; expected a finite number"
                )
        return values

    def read_labels(self, name: str, rows_name: str, row_count: int) -> NDArray[np.int64]:
        values = self._read_column(name, _NUMERIC_KINDS, "integers", rows_name, row_count)
        is_valid = np.isin(values, np.arange(CLASS_COUNT))
        _require_all(is_valid, name, values, f"an integer from 0 to {CLASS_COUNT - 1}")
        return values.astype(np.int64)

    def read_times(self, name: str, rows_name: str, row_count: int) -> NDArray[np.float64]:
        """Return seconds, from numbers of seconds, text, `datetime64` or `timedelta64` values."""
        values = self._read_column(name, "iufMmU", "seconds or dates", rows_name, row_count)
        if values.dtype.kind == "U":
            parser = TimeParser(name)
            return np.array([time.seconds for time in map(parser.parse_time, values.tolist())])
        _require_all(np.isfinite(values), name, values, "a finite time")
        if values.dtype.kind == "M":
            values = values.astype("datetime64[us]") - np.datetime64(0, "us")
        if values.dtype.kind == "m":
            values = values / np.timedelta64(1, "s")
        return values.astype(np.float64)

    def read_categories(
        self, name: str, rows_name: str = "", row_count: int | None = None
    ) -> tuple[list[str], NDArray[np.intp]]:
        """Return the distinct values as text, and each row's index into them.

        The values 7, 7.0, b"7" and "7" all have the text "7".
        """
        values = self._read_column(name, "iufSU", "integers or strings", rows_name, row_count)
        if values.dtype.kind == "f":
            is_integer = np.isfinite(values) & (values == np.trunc(values))
            _require_all(is_integer, name, values, "an integer or a string")
        distinct, indices = np.unique(values, return_inverse=True)
        if values.dtype.kind == "S":
            return [value.decode(errors="backslashreplace") for value in distinct], indices
        is_text = values.dtype.kind == "U"
        return [str(value if is_text else int(value)) for value in distinct], indices

    def read_flag(self, name: str) -> bool:
        values = self._read_array(name)
        if (
            values.size != 1
            or values.dtype.kind not in _NUMERIC_KINDS
            or values.item() not in (0, 1)
        ):
            raise ValueError(f"{name} is {values!r}; expected one boolean")
        return bool(values.item())

    def _read_column(
        self, name: str, kinds: str, expected: str, rows_name: str, row_count: int | None
    ) -> NDArray[Any]:
        values = self._read_array(name)
        if values.ndim == 0 or values.shape[1:] not in ((), (1,)):
            raise ValueError(f"{name} has shape {values.shape}; expected one dimension")
        if row_count is not None and len(values) != row_count:
            raise ValueError(f"{name} has {len(values)} rows, but {rows_name} has {row_count}")
        if values.dtype.kind not in kinds:
            raise ValueError(f"{name} has type {values.dtype}; expected {expected}")
        return values.ravel()

    def _read_array(self, name: str) -> NDArray[Any]:
        if name not in self.names:
            raise ValueError(f"array {name} is missing; the file has {sorted(self.names)}")
        self.unread_names.discard(name)
        try:
            values = self._archive[name]
        except ARCHIVE_ERRORS as error:
            if "allow_pickle" in str(error):
                raise ValueError(
                    f"{name} holds pickled Python objects, which are never loaded; "
                    "save a pandas column as column.to_numpy(dtype=str), or with dtype=float"
                ) from None
            raise ValueError(f"{name} cannot be read: {error}") from None
        if not isinstance(values, np.ndarray):
            raise ValueError(f"{name} is not in NumPy's .npy format")
        return values


def _require_all(
    is_valid: NDArray[np.bool_], name: str, values: NDArray[Any], expected: str
) -> None:
    if not is_valid.all():
        index = int(is_valid.argmin())
        raise ValueError(f"{name}[{index}] is {values[index]}; expected {expected}")
