"""JSON Schemas of the API's messages and parameters, generated from their types and limits."""

from collections.abc import Sequence
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from protoblend.protocol import limits
from protoblend.protocol.blends import Blend
from protoblend.protocol.identifiers import IDENTIFIER_PATTERN
from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.protocol.reports import DEFAULT_REPORT_SECONDS
from protoblend.protocol.site_health import MAX_HEALTH_PAGE_SIZE
from protoblend.protocol.uploads import JsonUpload, MsgpackUpload
from protoblend.reporting.dashboard.messages import (
    DEFAULT_PAGE_SIZE,
    MAX_PAGE_SIZE,
    SiteCategory,
)

Schema = dict[str, Any]

_REFERENCE_TEMPLATE = "#/components/schemas/{name}"
_Identifier = Annotated[str, Meta(pattern=f"^{IDENTIFIER_PATTERN}$")]
_Integer = Annotated[int, Meta(ge=0, le=limits.MAX_INTEGER)]
_TagText = Annotated[str, Meta(max_length=limits.MAX_TAG_LENGTH)]
_FOR_EACH_CLASS = Meta(max_length=limits.CLASS_COUNT)
_Row = Annotated[list[float], Meta(min_length=1, max_length=limits.MAX_DIMENSION)]
_Rows = Annotated[
    list[_Row],
    _FOR_EACH_CLASS,
    Meta(description="One row for each entry of `classes`. All rows have the same length."),
]

PARAMETERS: dict[str, tuple[object, str]] = {
    "site_id": (_Identifier, "The site."),
    "name": (_Identifier, "The node or the operator."),
    "token_id": (_Identifier, "The join token's identifier."),
    "space": (_Identifier, "The space."),
    "round": (_Integer, "The round."),
    "sequence": (_Integer, "Chosen by the site. Its highest sequence in a round counts."),
    "after": (
        Annotated[int, Meta(ge=-1, le=limits.MAX_INTEGER)],
        "The version that the site holds. Default: 0.",
    ),
    "receipt_round": (
        _Integer,
        "The round of the site's receipt. If a restore has lost it, the answer is 410 at once.",
    ),
    "pin_id": (_Identifier, "Chosen by the caller."),
    "wait": (
        Annotated[float, Meta(ge=0)],
        f"Seconds to hold the request, capped at {limits.MAX_WAIT_SECONDS:g}. Default: 0.",
    ),
    "watch": (
        str,
        "A node's URL. The request is held for `wait` while that node is alive and computing.",
    ),
    "serving": (bool, "Fail only if sites should use another node. For load balancers."),
    "since": (_Integer, f"Seconds to look back. Default: {DEFAULT_REPORT_SECONDS}."),
    "prefix": (str, "How the site's identifier starts."),
    "room_type": (str, "The site's enrolled room type."),
    "hardware": (str, "The site's enrolled hardware."),
    "revoked": (bool, "Whether the site's token is revoked."),
    "excluded": (bool, "Whether the site is nobody's peer."),
    "silent": (bool, "Whether the site is in neither the open nor the newest closed round."),
    "shown_to": (str, "An operator who was shown the site's valid token, or can derive it."),
    "pending": (bool, "Whether the site's latest upload does not show its settings."),
    "start": (str, "The `next_start` of the previous page."),
    "page_size": (
        Annotated[int, Meta(ge=1, le=limits.MAX_INTEGER)],
        f"Sites to return, capped at {MAX_HEALTH_PAGE_SIZE}. Default: {DEFAULT_PAGE_SIZE}.",
    ),
    "change_id": (_Identifier, "Random. Requests that share it take effect at most once."),
    "revision": (
        _Integer,
        "From `GET /v1/admin/revision`. A later change to the same subject refuses the request.",
    ),
    "rotated_for": (
        _Identifier,
        "The operator after whose `shown_to` the sites are rotated. They keep matching that filter "
        "until `DELETE /v1/admin/site-rotations`.",
    ),
    "allow_unknown": (bool, "Whether sites that are not enrolled count as deleted already."),
    "site_keys": (
        Literal["all", "admin"],
        "With `admin`, only that operator's copy of the site keys is included. Default: `all`.",
    ),
    "feature_level": (int, "The highest feature level whose state the caller can decode."),
    "format_version": (Literal["2"], "The archive format. Required from feature level 3 on."),
    "key_id": (str, "Refuse the change unless the node has this key, or already the new one."),
    "removed_names": (str, "The removed nodes that this rotation skips, separated by spaces."),
    "skip_unreachable": (Literal["1"], "Also leave out records that no reachable node holds."),
    "category": (SiteCategory, "Why the sites need attention."),
    "offset": (_Integer, "Rows to skip. Default: 0."),
    "limit": (
        _Integer,
        f"Rows to return, capped at {MAX_PAGE_SIZE}. Default: {DEFAULT_PAGE_SIZE}.",
    ),
}

# The server checks these limits after decoding, so that its errors can name the value.
_UPLOAD_FIELDS: dict[str, object] = {
    "space": _Identifier,
    "classes": Annotated[
        list[Annotated[int, Meta(ge=0, lt=limits.CLASS_COUNT)]],
        _FOR_EACH_CLASS,
        Meta(extra_json_schema={"uniqueItems": True}),
    ],
    "sample_counts": Annotated[
        list[Annotated[int, Meta(ge=limits.MIN_SAMPLE_COUNT, le=limits.MAX_SAMPLE_COUNT)]],
        _FOR_EACH_CLASS,
        Meta(description="One count for each entry of `classes`."),
    ],
    "tags": Annotated[dict[_TagText, _TagText], Meta(max_length=limits.MAX_TAG_COUNT)] | None,
    "unlabelled_count": Annotated[
        int,
        Meta(ge=limits.MIN_UNLABELLED_COUNT, le=limits.MAX_SAMPLE_COUNT),
        Meta(description="The number of rows behind `unlabelled_mean`. Send both or neither."),
    ]
    | None,
}
_FIELD_OVERRIDES: dict[str, dict[str, object]] = {
    "JsonUpload": _UPLOAD_FIELDS | {"prototypes": _Rows, "unlabelled_mean": _Row | None},
    "MsgpackUpload": _UPLOAD_FIELDS,
    "JsonBlend": {"prototypes": _Rows},
    "SiteChange": {
        "site_ids": Annotated[
            list[_Identifier], Meta(max_length=limits.MAX_SITES_PER_ADMIN_REQUEST)
        ]
    },
}


class JsonBlend(Blend, frozen=True):
    """A blend as JSON. Its numbers are exact float32 values."""


def select_message_type(message_type: object, media_type: str) -> object:
    """Prototypes are arrays of numbers in JSON, and bytes in MessagePack."""
    if media_type == JSON_MEDIA_TYPE:
        return JsonBlend if message_type is Blend else message_type
    return MsgpackUpload if message_type is JsonUpload else message_type


def create_schemas(types: Sequence[object]) -> tuple[dict[object, Schema], dict[str, Schema]]:
    """Return a schema for each of `types`, and the named components that they refer to."""
    schemas, components = msgspec.json.schema_components(types, ref_template=_REFERENCE_TEMPLATE)
    for name, fields in _FIELD_OVERRIDES.items():
        for field, field_type in fields.items():
            components[name]["properties"][field] = msgspec.json.schema(field_type)
    # A generated client would send a default, and so reset a setting that its caller omitted.
    for schema in components["RoundSettings"]["properties"].values():
        schema["description"] = f"A new cluster starts with {schema.pop('default')}."
    return dict(zip(types, schemas, strict=True)), components
