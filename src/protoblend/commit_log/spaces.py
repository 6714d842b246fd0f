"""The definitions of spaces. The first one for each space and subject is final."""

import msgspec

from protoblend.protocol.spaces import SpaceDefinition

# These bound the state, and keep one site from using up the capacity.
MAX_DEFINITION_COUNT = 256
MAX_DEFINITIONS_PER_SITE = 16


class SpaceDefinitions(msgspec.Struct):
    # By `SpaceDefinition.key`: the value, and the site that proposed it.
    entries: dict[str, tuple[str, str]] = {}

    def get_value(self, key: str) -> str:
        return self.entries[key][0] if key in self.entries else ""

    def can_add(self, site_id: str, definition: SpaceDefinition) -> bool:
        return (
            definition.key not in self.entries
            and definition.value != ""
            and len(self.entries) < MAX_DEFINITION_COUNT
            and sum(site == site_id for _, site in self.entries.values()) < MAX_DEFINITIONS_PER_SITE
        )

    def add_definition(self, site_id: str, definition: SpaceDefinition) -> None:
        if self.can_add(site_id, definition):
            self.entries[definition.key] = definition.value, site_id
