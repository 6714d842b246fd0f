"""The settings that operators give a site, and that win over its start options. Feature level 5.

See journal/site-settings.md.
"""

import zlib
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from protoblend.protocol.limits import MAX_SITES_PER_ADMIN_REQUEST, MAX_TAG_LENGTH

# With `room_type` and `hardware`, they leave room for every status tag of an upload.
MAX_OTHER_TAG_COUNT = 4

Mode = Literal["sharing", "shadow"]
_Tag = Annotated[str, Meta(max_length=MAX_TAG_LENGTH)]
_NonEmptyTag = Annotated[str, Meta(min_length=1, max_length=MAX_TAG_LENGTH)]
_FIELD_NAMES = "room_type", "hardware", "mode", "capacity"


class Cohort(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """A site's inventory tags. An empty one is unknown."""

    room_type: _Tag = ""
    hardware: _Tag = ""


class SiteSettings(Cohort, frozen=True, forbid_unknown_fields=False, omit_defaults=True):
    """For a field that is empty or absent, the site uses its start option."""

    mode: Mode | None = None
    capacity: Annotated[int, Meta(ge=1, lt=2**31)] | None = None
    # Pairs of a key and a value, sorted by key.
    other_tags: tuple[tuple[_NonEmptyTag, _NonEmptyTag], ...] = ()

    def get_tags(self) -> dict[str, str]:
        tags = {"room_type": self.room_type, "hardware": self.hardware, **dict(self.other_tags)}
        return {key: value for key, value in tags.items() if value}

    def compute_digest(self) -> int:
        """Return the value with which a site reports that it has these settings. Never 0."""
        return zlib.crc32(msgspec.json.encode(self)) or 1


class SettingsChange(SiteSettings, frozen=True, forbid_unknown_fields=True):
    """Sets the fields and tags that it has, and keeps the others."""

    # `room_type`, `hardware`, `mode`, `capacity`, or keys of other tags.
    unset: tuple[_NonEmptyTag, ...] = ()

    def __post_init__(self) -> None:
        if len(self.other_tags) > MAX_OTHER_TAG_COUNT:
            raise ValueError(describe_tag_excess(len(self.other_tags)))
        for key, _ in self.other_tags:
            if key in (*_FIELD_NAMES, "peers_only") or key.startswith("protoblend."):
                raise ValueError(f"the tag key {key!r} is reserved")
        for name in self.unset:
            if name in dict(self.other_tags) or (name in _FIELD_NAMES and getattr(self, name)):
                raise ValueError(f"{name!r} is both set and unset")

    def apply(self, settings: SiteSettings) -> SiteSettings:
        names = (name for name in _FIELD_NAMES if name not in self.unset)
        fields = {name: getattr(self, name) or getattr(settings, name) for name in names}
        tags = dict(settings.other_tags + self.other_tags).items()
        other_tags = tuple(sorted(tag for tag in tags if tag[0] not in self.unset))
        return SiteSettings(**fields, other_tags=other_tags)


class SiteGroup(msgspec.Struct, forbid_unknown_fields=True):
    site_ids: list[str]
    change: SettingsChange


class SiteGroups(msgspec.Struct, forbid_unknown_fields=True):
    """No site may be in two groups."""

    groups: list[SiteGroup]

    def __post_init__(self) -> None:
        site_ids = [site_id for group in self.groups for site_id in group.site_ids]
        if not len(set(site_ids)) == len(site_ids) <= MAX_SITES_PER_ADMIN_REQUEST:
            raise ValueError(
                f"groups has {len(site_ids)} site_ids, of which {len(set(site_ids))} differ; "
                f"expected at most {MAX_SITES_PER_ADMIN_REQUEST}, and none twice"
            )


class SiteConfiguration(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the cluster tells a site before each upload."""

    settings: SiteSettings = SiteSettings()
    # When it changes, the site must ask for the definitions of its space again.
    definition_revision: int = 0
    # The keys, as `space/subject`, for which the site must propose its own definition.
    requested_definitions: tuple[str, ...] = ()


def describe_tag_excess(tag_count: int) -> str:
    return (
        f"the settings would have {tag_count} tags besides room_type and hardware; the limit is "
        f"{MAX_OTHER_TAG_COUNT}"
    )
