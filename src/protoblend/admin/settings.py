"""Validates cluster settings as an operator types them."""

from collections.abc import Mapping

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.protocol.rounds import RoundSettings


def parse_settings(values: Mapping[str, object]) -> RoundSettings:
    """Return settings from `values`, which may be strings. None stands for the default."""
    given_values = {key: value for key, value in values.items() if value is not None}
    try:
        return msgspec.convert(given_values, RoundSettings, strict=False)
    except msgspec.ValidationError as error:
        raise AdminError(f"invalid setting: {error}") from None
