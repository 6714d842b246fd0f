"""Media types, headers and the small messages of the site API."""

import msgspec

from protoblend.protocol.site_settings import SiteConfiguration

JSON_MEDIA_TYPE = "application/json"
MSGPACK_MEDIA_TYPE = "application/msgpack"

# The site's highest committed sequence in the round of the request, if it has one.
HIGHEST_SEQUENCE_HEADER = "Protoblend-Highest-Sequence"
# On `GET /v1/rounds/current` and blend responses: base URLs, separated by ", ", of the live
# nodes that rank first (the owner) and second (the standby) for the site's shard.
OWNERS_HEADER = "Protoblend-Owners"
# On a 503 whose cause other nodes probably share, so that a new connection would gain nothing.
RETRY_HERE_HEADER = "Protoblend-Retry-Here"


class CurrentRound(msgspec.Struct, frozen=True):
    """The open round."""

    round: int
    # Unix seconds.
    closes_at: float
    # The same instant for a site whose clock is wrong. Zero when the close is overdue.
    seconds_until_close: float
    # Decides which upload fields the round accepts. A node that omits it supports only version 1.
    algorithm_version: int = 1
    # How long the node usually takes for the blends of a close.
    expected_blend_seconds: float = 0.0
    # Since the previous round closed, which an operator can do early. Zero if unknown.
    seconds_since_close: float = 0.0
    # Only for a site's token, from feature level 5 on.
    configuration: SiteConfiguration | msgspec.UnsetType = msgspec.UNSET


class Receipt(msgspec.Struct, frozen=True):
    """Proof that an upload is committed. `digest` is the hex SHA-256 of its canonical form."""

    site_id: str
    round: int
    sequence: int
    digest: str
