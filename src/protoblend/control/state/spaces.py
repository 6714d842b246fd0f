"""The definitions of spaces. The first one for each space and subject is final."""

from collections.abc import Callable

import msgspec

from protoblend.protocol.spaces import SpaceDefinition

# These bound the state, and keep one site from using up the capacity.
MAX_DEFINITION_COUNT = 256
MAX_DEFINITIONS_PER_SITE = 16
# An encoder and its columns. For a site with fewer definitions, the cluster's limit is doubled.
_RESERVED_DEFINITIONS_PER_SITE = 2


class SpaceDefinitions(msgspec.Struct):
    # By `SpaceDefinition.key`: the value, and the site that proposed it.
    entries: dict[str, tuple[str, str]] = {}

    def get_value(self, key: str) -> str:
        return self.entries[key][0] if key in self.entries else ""

    def can_add(
        self,
        site_id: str,
        definition: SpaceDefinition,
        is_counted: Callable[[str], bool],
        *,
        uses_reserve: bool = False,
    ) -> bool:
        """`is_counted` says whether a site's definitions count toward the cluster's limit."""
        site_ids = [site for _, site in self.entries.values()]
        max_count = MAX_DEFINITION_COUNT
        if uses_reserve and site_ids.count(site_id) < _RESERVED_DEFINITIONS_PER_SITE:
            max_count *= 2
        return (
            definition.key not in self.entries
            and definition.value != ""
            and sum(map(is_counted, site_ids)) < max_count
            and site_ids.count(site_id) < MAX_DEFINITIONS_PER_SITE
        )
