"""Writes configuration files."""

from pathlib import Path

import msgspec
import tomli_w

from protoblend.runtime.files import PUBLIC_MODE
from protoblend.runtime.ownership import write_owned_file


def write_toml(path: Path, config: msgspec.Struct) -> None:
    write_owned_file(
        path, tomli_w.dumps(_drop_nulls(msgspec.to_builtins(config))).encode(), PUBLIC_MODE
    )


def _drop_nulls(table: dict[str, object]) -> dict[str, object]:
    """TOML has no null: an absent key stands for it."""

    def convert_value(value: object) -> object:
        if isinstance(value, list):
            return [convert_value(item) for item in value]
        return _drop_nulls(value) if isinstance(value, dict) else value

    return {key: convert_value(value) for key, value in table.items() if value is not None}
