"""Records in an audit entry which tokens and tags an enrollment or a rotation has set.

A restore needs it to order two clusters' changes. Feature level 4.
See journal/bug-merge-ignores-later-rotation.md.
"""

import contextlib
import zlib
from collections.abc import Iterable, Mapping

import msgspec

from protoblend.commit_log.commands import AuditRecord, TokenRecord
from protoblend.protocol.admin import Cohort

TOKEN_FLAG = 1
# By the field of `Cohort`.
TAG_FLAGS = {"room_type": 2, "hardware": 4}


def add_site_changes(
    entry: AuditRecord, tokens: Iterable[TokenRecord], cohorts: Mapping[str, Cohort]
) -> AuditRecord:
    """Return `entry` with a byte of flags for each site of its detail, and of `cohorts`."""
    listed_ids = _list_site_ids(entry)
    flags = dict.fromkeys([*listed_ids, *cohorts], 0)
    for token in tokens:
        flags[token.site_id] |= TOKEN_FLAG
    for site_id, cohort in cohorts.items():
        flags[site_id] |= sum(flag for name, flag in TAG_FLAGS.items() if getattr(cohort, name))
    payload = msgspec.msgpack.encode((bytes(flags.values()), list(flags)[len(listed_ids) :]))
    return msgspec.structs.replace(entry, site_changes=zlib.compress(payload))


def decode_site_changes(entry: AuditRecord) -> dict[str, int] | None:
    """Return the flags by site, or None if `entry` has no intact record of them."""
    if not entry.site_changes:
        return None
    # `registry.snapshot` has no checksum, and a merge also works without the flags.
    with contextlib.suppress(zlib.error, msgspec.DecodeError, ValueError):
        payload = zlib.decompress(entry.site_changes)
        flags, unlisted_ids = msgspec.msgpack.decode(payload, type=tuple[bytes, list[str]])
        return dict(zip([*_list_site_ids(entry), *unlisted_ids], flags, strict=True))
    return None


def strip_site_changes(entry: AuditRecord) -> AuditRecord:
    """Return what identifies `entry`. A registry that release 0.3.0 has saved lacks the flags."""
    return msgspec.structs.replace(entry, site_changes=b"")


def _list_site_ids(entry: AuditRecord) -> list[str]:
    return list(dict.fromkeys(entry.decode_entry().detail.split(", ")))
