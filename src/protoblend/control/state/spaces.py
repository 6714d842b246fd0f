"""The definitions of spaces. See journal/space-definitions.md.

The first one for each space and subject stays until an admin replaces it. One that no other site
has received also gives way once its site has lost its token.
"""

from collections.abc import Callable, Container

import msgspec

from protoblend.protocol.spaces import SpaceDefinition

# These bound the state, and keep one site from using up the capacity.
MAX_DEFINITION_COUNT = 256
MAX_DEFINITIONS_PER_SITE = 16
# An encoder and its columns. For a site with fewer definitions, the cluster's limit is doubled.
_RESERVED_DEFINITIONS_PER_SITE = 2
# Level 6: stands for a deleted site, and for a revoked one whose definition is unshared.
_NO_SITE = ""


class SpaceDefinitions(msgspec.Struct):
    # By `SpaceDefinition.key`: the value, and the site that proposed it, or `_NO_SITE`.
    entries: dict[str, tuple[str, str]] = {}
    # Level 5 from here on. The keys whose value only the site that proposed it has received.
    unshared_keys: list[str] = []
    # By key: the value that replaces the entry at the next close, and the site that an admin chose.
    # The value is empty until that site has proposed it.
    replacements: dict[str, tuple[str, str]] = {}
    # Rises with each replaced entry, and from level 6 on with each superseded request.
    revision: int = 0

    def list_requested_keys(self, site_id: str) -> tuple[str, ...]:
        return tuple(key for key, item in self.replacements.items() if item == ("", site_id))

    def is_affected_by(self, site_id: str, definition: SpaceDefinition) -> bool:
        """Return whether a proposal for a key that has an entry needs `revise_entry`."""
        key = definition.key
        return (key in self.unshared_keys and self.entries[key][1] != site_id) or (
            definition.value != "" and self.replacements.get(key) == ("", site_id)
        )

    def revise_entry(
        self, site_id: str, definition: SpaceDefinition, has_token: Callable[[str], bool]
    ) -> None:
        key, proposal = definition.key, (definition.value, site_id)
        if self.replacements.get(key) == ("", site_id):
            self.replacements[key] = proposal
        if key not in self.unshared_keys or self.entries[key][1] == site_id:
            return
        if definition.value and not has_token(self.entries[key][1]):
            self.entries[key] = proposal
            self.revision += 1
        else:
            self.unshared_keys.remove(key)

    def request_replacement(self, space: str, site_id: str, *, keeps_proposals: bool) -> bool:
        """Return whether `space` has a definition. `keeps_proposals` is set from level 6 on."""
        keys = [key for key in self.entries if key.rpartition("/")[0] == space]
        for key in keys:
            if keeps_proposals and key in self.replacements:
                if self.replacements[key][1] == site_id:
                    continue
                # A site that is chosen again proposes again only at another revision.
                self.revision += 1
            self.replacements[key] = "", site_id
        return bool(keys)

    def detach_sites(self, sites: Container[str], has_token: Callable[[str], bool]) -> None:
        """Leave nothing that a later device with the identifier of a withdrawn site inherits."""
        for key, (value, site_id) in self.entries.items():
            if site_id not in sites or (key in self.unshared_keys and not has_token(site_id)):
                self.entries[key] = value, _NO_SITE
        self.replacements = {
            key: item for key, item in self.replacements.items() if has_token(item[1])
        }

    def activate_replacements(self) -> None:
        """Call this at a close, so that no round has uploads of both definitions."""
        for key in [key for key, (value, _) in self.replacements.items() if value]:
            self.entries[key] = self.replacements.pop(key)
            self.unshared_keys = [other for other in self.unshared_keys if other != key]
            self.revision += 1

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
