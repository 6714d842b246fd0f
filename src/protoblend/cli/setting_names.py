"""Detects a misspelled name of a site's setting."""

import re

_SETTING_NAMES = {n.replace("_", ""): n for n in ("room_type", "hardware", "mode", "capacity")}


def correct_setting_name(name: str) -> str:
    """Return the setting that `name` spells in another case or punctuation, or else `name`."""
    return _SETTING_NAMES.get(re.sub(r"[\W_]", "", name.lower()), name)
