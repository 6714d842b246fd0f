"""How each site is doing, as of the newest closed round."""

import functools
import re

import msgspec

from protoblend.protocol.admin import SiteFilter, SiteSummary
from protoblend.protocol.site_settings import SiteSettings

MAX_HEALTH_PAGE_SIZE = 20_000


class HealthFilter(SiteFilter):
    # Whether the site's latest upload does not show its settings.
    pending: bool | None = None


class SiteHealth(SiteSummary, kw_only=True, gc=False):
    """`room_type` and `hardware` are the settings' or, if those have none, the upload's.

    A field is None if the site's latest upload does not have it, or has expired.
    """

    status: str | None
    error: float | None
    gain: float | None
    mode: str | None
    # The labelled samples behind the upload's prototypes. A viewer gets None.
    label_count: int | None
    version: str | None
    settings: SiteSettings
    has_pending_settings: bool


class HealthPage(msgspec.Struct):
    round: int | None
    sites: list[SiteHealth]
    # The `start` of the next page, or None after the last one.
    next_start: str | None


def format_agent_tag(version: str, settings: SiteSettings) -> str:
    return f"{version} {settings.compute_digest():x}"


@functools.lru_cache(1024)
def parse_agent_tag(text: str) -> tuple[bytes, int]:
    """Return the version and the digest of the settings, or no version and 0."""
    match = re.fullmatch(r"([!-~]{1,12}) ([0-9a-f]{1,8})", text)
    return (match[1].encode(), int(match[2], 16)) if match else (b"", 0)
