"""Reads the cohort and the status of a site from its tags, which are untrusted."""

import math
import unicodedata

from protoblend.protocol.admin import Cohort
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import ERROR_TAG, GAIN_TAG, HARDWARE_TAG, ROOM_TYPE_TAG, STATUS_TAG

# Values of `MODE_TAG` with which a site reports a fault of its device, and their descriptions.
DEVICE_FAULTS = {
    "duplicate": "Two devices use this site ID and replace each other's uploads. "
    "Enroll one under a new ID",
    "moved": "Its measurements no longer come from the room that was labelled. Label it again",
    "stuck": "Its sensor is stuck or dead",
    "no_data": "Its sensor sends no rows",
}
_UNKNOWN_COHORT = Cohort()


def get_cohort(tags: dict[str, str], enrolled: Cohort = _UNKNOWN_COHORT) -> tuple[str, str]:
    """Return `room_type` and `hardware`. A tag overrides an enrolled value that differs from it."""
    return (
        _select_tag(tags.get(ROOM_TYPE_TAG), enrolled.room_type),
        _select_tag(tags.get(HARDWARE_TAG), enrolled.hardware),
    )


def is_same_tag(first: str, second: str) -> bool:
    """Return whether the tags differ at most in letter case and Unicode form."""
    return first == second or _fold_tag(first) == _fold_tag(second)


def parse_gain(tags: dict[str, str]) -> float:
    """Return NaN unless the tag is a number that a difference of two MAEs can be."""
    # A few labels, often of one count, favour a counter that always answers with that count.
    if tags.get(STATUS_TAG) == "uncalibrated":
        return math.nan
    gain = _parse_number(tags.get(GAIN_TAG))
    return gain if abs(gain) < CLASS_COUNT else math.nan


def parse_error(tags: dict[str, str]) -> float:
    """Return NaN unless the tag is a number that an MAE can be."""
    error = _parse_number(tags.get(ERROR_TAG))
    return error if 0 <= error < CLASS_COUNT else math.nan


def _parse_number(text: str | None) -> float:
    try:
        return float(text or math.nan)
    except ValueError:
        return math.nan


def _select_tag(uploaded: str | None, enrolled: str) -> str:
    # The enrolled spelling keeps a site in one cohort, whether it uploads or is silent.
    return uploaded if uploaded and not (enrolled and is_same_tag(uploaded, enrolled)) else enrolled


def _fold_tag(tag: str) -> str:
    return unicodedata.normalize("NFKC", tag).casefold()
