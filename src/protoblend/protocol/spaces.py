"""What the embeddings of a space mean, as its first site described them."""

from typing import Annotated, Literal

import msgspec

from protoblend.protocol.identifiers import IDENTIFIER_PATTERN

MAX_DEFINITION_LENGTH = 1 << 16


class SpaceDefinition(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The encoder or the input columns of a space. Nodes do not interpret `value`."""

    space: Annotated[str, msgspec.Meta(pattern=rf"^{IDENTIFIER_PATTERN}$(?!\n)")]
    subject: Literal["encoder", "columns"]
    # Empty if the cluster stores no definition.
    value: Annotated[str, msgspec.Meta(max_length=MAX_DEFINITION_LENGTH)]
    # Only nodes of version 0.3.1 send it, and it is ignored.
    has_legacy_sites: bool = False

    @property
    def key(self) -> str:
        return f"{self.space}/{self.subject}"


class DefinitionSummary(msgspec.Struct):
    space: str
    subject: str
    value: str
    # The site that proposed `value`.
    site_id: str
    # The site whose definition will replace it.
    next_site_id: str | None


class DefinitionSource(msgspec.Struct, forbid_unknown_fields=True):
    site_id: str
