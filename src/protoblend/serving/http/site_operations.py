"""Describes the routes that sites call. The front ends serve them: see `site_api.py`."""

from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.joins import JoinRequest, JoinResponse
from protoblend.protocol.messages import (
    HIGHEST_SEQUENCE_HEADER,
    OWNERS_HEADER,
    CurrentRound,
    Receipt,
)
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import JsonUpload
from protoblend.serving.http.operations import Operation

ROUND_PATH = "/v1/rounds/current"
UPLOAD_PATH = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}"
BLEND_PATH = "/v1/sites/{site_id}/blend"
DEFINITION_PATH = "/v1/sites/{site_id}/space-definition"
JOIN_PATH = "/v1/joins/{site_id}"

SITE_OPERATIONS = {
    "get_current_round": Operation(
        f"GET {ROUND_PATH}",
        "Get the open round",
        {200: CurrentRound},
        token="any",
        query=("watch", "wait"),
        headers=(HIGHEST_SEQUENCE_HEADER, OWNERS_HEADER),
    ),
    "put_upload": Operation(
        f"PUT {UPLOAD_PATH}",
        "Upload prototypes: 201 for a new upload, 200 for a duplicate",
        {200: Receipt, 201: Receipt},
        token="site",
        request=JsonUpload,
        headers=(HIGHEST_SEQUENCE_HEADER,),
        errors=(
            ErrorCode.SEQUENCE_CONFLICT,
            ErrorCode.BASE_UPLOAD_MISSING,
            ErrorCode.ROUND_NOT_OPEN,
            ErrorCode.ROUND_CLOSED,
            ErrorCode.RECEIPT_EXPIRED,
            ErrorCode.UNSUPPORTED_MEDIA_TYPE,
            ErrorCode.INVALID_UPLOAD,
            ErrorCode.TOO_MANY_UPLOADS,
            ErrorCode.TOO_MANY_SPACES,
            ErrorCode.OVERLOADED,
            ErrorCode.DISK_FULL,
        ),
    ),
    "get_receipt": Operation(
        f"GET {UPLOAD_PATH}",
        "Look up an upload's receipt",
        {200: Receipt},
        token="site",
        headers=(HIGHEST_SEQUENCE_HEADER,),
        errors=(ErrorCode.RECEIPT_NOT_FOUND, ErrorCode.RECEIPT_EXPIRED, ErrorCode.OVERLOADED),
    ),
    "get_blend": Operation(
        f"GET {BLEND_PATH}",
        "Get the blend of the site's latest closed round, or 204 if none is newer than `after`",
        {200: Blend, 204: None},
        token="site",
        query=("after", "wait", "receipt_round"),
        headers=(OWNERS_HEADER,),
        errors=(ErrorCode.BLEND_EXPIRED, ErrorCode.OVERLOADED),
    ),
    "define_space": Operation(
        f"PUT {DEFINITION_PATH}",
        "Propose a definition of a space, and get the one that is in force",
        {200: SpaceDefinition},
        token="site",
        request=SpaceDefinition,
        errors=(ErrorCode.CHANGE_REFUSED, ErrorCode.UNSUPPORTED_MEDIA_TYPE),
    ),
    "join_site": Operation(
        f"PUT {JOIN_PATH}",
        "Enroll a new site, and get its token. A repeated request costs no use of the join token",
        {200: JoinResponse},
        token="join",
        request=JoinRequest,
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
}
