"""Reads the cohort and the status of a site from its tags, which are untrusted."""

import math
import unicodedata
from collections.abc import Callable, Container, Mapping

from protoblend.protocol.admin import Cohort
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.room_types import normalize_name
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
        _select_tag(tags.get(ROOM_TYPE_TAG), enrolled.room_type, normalize_name),
        _select_tag(tags.get(HARDWARE_TAG), enrolled.hardware, _fold_tag),
    )


def match_cohort(room_type: str | None, hardware: str | None, cohort: Cohort) -> bool:
    """Compare room types as the algorithm does, and hardware without case. None matches any."""
    return (
        room_type is None or normalize_name(room_type) == normalize_name(cohort.room_type)
    ) and (hardware is None or _fold_tag(hardware) == _fold_tag(cohort.hardware))


def choose_spellings(site_counts: Mapping[str, int], reported: Container[str]) -> dict[str, str]:
    """Map each room type to the spelling that has a history in `reported`, or to the commonest."""
    ranked = sorted(site_counts, key=lambda name: (name in reported, site_counts[name], name))
    spellings = {normalize_name(name): name for name in ranked}
    return {name: name and spellings[normalize_name(name)] for name in site_counts}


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


def _select_tag(uploaded: str | None, enrolled: str, normalize: Callable[[str], str]) -> str:
    # The enrolled spelling keeps a site in one cohort, whether it uploads or is silent.
    if not uploaded or (enrolled and normalize(uploaded) == normalize(enrolled)):
        return enrolled
    return uploaded


def _fold_tag(tag: str) -> str:
    return unicodedata.normalize("NFKC", tag).casefold()
