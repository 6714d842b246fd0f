"""The operations of the public API, as the OpenAPI document describes them."""

from collections.abc import Mapping
from typing import Literal, NamedTuple

from protoblend.node.frontend.site_api import BLEND_PATH, ROUND_PATH, UPLOAD_PATH
from protoblend.node.monitoring.dashboard.messages import FleetStatus, Overview, SitePage
from protoblend.protocol import admin
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import (
    HIGHEST_SEQUENCE_HEADER,
    JSON_MEDIA_TYPE,
    MSGPACK_MEDIA_TYPE,
    OWNERS_HEADER,
    CurrentRound,
    Receipt,
)
from protoblend.protocol.reports import Report
from protoblend.protocol.rounds import Manifest, RoundSettings
from protoblend.protocol.uploads import JsonUpload
from protoblend.replication.replica import ReadRequest

_MSGPACK_ONLY = (MSGPACK_MEDIA_TYPE,)
_CLOSED_ROUND_ERRORS = (ErrorCode.NOT_FOUND, ErrorCode.RECEIPT_EXPIRED, ErrorCode.BLEND_EXPIRED)


class Operation(NamedTuple):
    # The method and the path.
    route: str
    summary: str
    # The type of the body for each successful status, or None if there is no body.
    responses: Mapping[int, object]
    token: Literal["site", "viewer", "admin", "any", "none"] = "admin"
    request: object = None
    query: tuple[str, ...] = ()
    headers: tuple[str, ...] = ()
    # Besides the errors that follow from having a token, a parameter or a body.
    errors: tuple[ErrorCode, ...] = ()
    media_types: tuple[str, ...] = (JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE)


OPERATIONS = {
    "get_current_round": Operation(
        f"GET {ROUND_PATH}",
        "Get the open round",
        {200: CurrentRound},
        token="any",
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
        query=("after", "wait"),
        headers=(OWNERS_HEADER,),
        errors=(ErrorCode.BLEND_EXPIRED,),
    ),
    "get_liveness": Operation(
        "GET /healthz", "Check that the process runs", {200: dict[str, str]}, token="none"
    ),
    "get_readiness": Operation(
        "GET /readyz",
        "Check that the node can serve sites",
        {200: dict[str, str]},
        token="none",
        errors=(ErrorCode.UNAVAILABLE,),
    ),
    "get_metrics": Operation(
        "GET /metrics",
        "Get Prometheus metrics",
        {200: str},
        token="none",
        media_types=("text/plain",),
    ),
    "get_openapi_document": Operation(
        "GET /openapi.json",
        "Get this document",
        {200: dict},
        token="none",
        media_types=(JSON_MEDIA_TYPE,),
    ),
    "get_status": Operation(
        "GET /v1/admin/status",
        "Get this node's view of the cluster",
        {200: admin.NodeStatus},
        token="viewer",
    ),
    "get_settings": Operation(
        "GET /v1/admin/settings", "Get the settings", {200: RoundSettings}, token="viewer"
    ),
    "update_settings": Operation(
        "PATCH /v1/admin/settings",
        "Change the given settings from the next round on; omitted fields keep their values",
        {200: RoundSettings},
        request=RoundSettings,
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "get_versions": Operation(
        "GET /v1/admin/versions",
        "Get the feature level and algorithm version in use, and those that each node supports",
        {200: admin.ClusterVersions},
        token="viewer",
    ),
    "remove_node": Operation(
        "DELETE /v1/admin/nodes/{name}",
        "Start to remove a node",
        {202: None},
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "get_snapshot": Operation(
        "GET /v1/admin/snapshot",
        "Get the cluster's state, for a backup",
        {200: dict},
        media_types=_MSGPACK_ONLY,
    ),
    "read_records": Operation(
        "POST /v1/admin/records",
        "Get stored records by digest, for a backup; lost ones are left out",
        {200: list[bytes]},
        request=ReadRequest,
        media_types=_MSGPACK_ONLY,
    ),
    "list_sites": Operation(
        "GET /v1/admin/sites",
        "List the enrolled sites that match every given filter",
        {200: list[admin.SiteSummary]},
        token="viewer",
        query=admin.SiteFilter.__struct_fields__,
        errors=(ErrorCode.INVALID_PARAMETER,),
    ),
    "change_sites": Operation(
        "POST /v1/admin/sites",
        "Enroll, rotate, revoke, exclude or include sites; the first two return tokens by site",
        {200: dict[str, str]},
        request=admin.SiteChange,
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "delete_sites": Operation(
        "POST /v1/admin/site-deletions",
        "Delete sites from the inventory, and get when retention ends their uploads",
        {200: admin.SiteDeletion},
        request=admin.SiteSelection,
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "list_operators": Operation(
        "GET /v1/admin/operators", "List the operators", {200: list[admin.OperatorSummary]}
    ),
    "add_operator": Operation(
        "POST /v1/admin/operators",
        "Add an operator, and get its token",
        {200: admin.OperatorToken},
        request=admin.NewOperator,
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "remove_operator": Operation(
        "DELETE /v1/admin/operators/{name}",
        "Remove an operator",
        {204: None},
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "rotate_admin_token": Operation(
        "PUT /v1/admin/secrets/admin",
        "Replace the token of the operator `admin` by the given one",
        {204: None},
        request=admin.OperatorToken,
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "rotate_site_key": Operation(
        "POST /v1/admin/secrets/sites",
        "Derive later site tokens from a new key; earlier tokens stay valid",
        {204: None},
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "get_node_key_state": Operation(
        "GET /v1/admin/secrets/node",
        "Get the certificate generation that this node requires of other nodes",
        {200: admin.NodeKeyState},
    ),
    "set_node_keys": Operation(
        "PUT /v1/admin/secrets/node",
        "Replace this node's keys by newer ones from the cluster's CA",
        {204: None},
        request=admin.NodeKeys,
        errors=(ErrorCode.CHANGE_REFUSED,),
    ),
    "list_audit_entries": Operation(
        "GET /v1/admin/audit", "List who changed what and when", {200: list[admin.AuditEntry]}
    ),
    "get_explanation": Operation(
        "GET /v1/admin/sites/{site_id}/explanation",
        "Get a site's receipts, and the peers of its latest blend, if that is newer than `after`",
        {200: admin.SiteExplanation},
        token="viewer",
        query=("after", "offset"),
        errors=_CLOSED_ROUND_ERRORS,
    ),
    "list_rounds": Operation(
        "GET /v1/admin/rounds",
        "List the retained rounds",
        {200: list[admin.RoundSummary]},
        token="viewer",
    ),
    "close_round": Operation(
        "POST /v1/admin/rounds/{round}/close",
        "Close a round now, unless it is closed",
        {200: CurrentRound},
        errors=(ErrorCode.ROUND_NOT_OPEN,),
    ),
    "get_manifest": Operation(
        "GET /v1/admin/rounds/{round}/manifest",
        "Get every receipt of a closed round",
        {200: Manifest},
        errors=(ErrorCode.NOT_FOUND, ErrorCode.RECEIPT_EXPIRED),
        media_types=_MSGPACK_ONLY,
    ),
    "get_uploads": Operation(
        "POST /v1/admin/rounds/{round}/uploads",
        "Get the canonical bytes of the selected sites' effective uploads",
        {200: dict[str, bytes]},
        request=admin.SiteSelection,
        errors=_CLOSED_ROUND_ERRORS,
        media_types=_MSGPACK_ONLY,
    ),
    "get_blend_digests": Operation(
        "POST /v1/admin/rounds/{round}/blend-digests",
        "Get the SHA-256 of the selected sites' MessagePack blends",
        {200: dict[str, str]},
        request=admin.SiteSelection,
        errors=_CLOSED_ROUND_ERRORS,
    ),
    "get_report": Operation(
        "GET /v1/admin/report",
        "Get the gain and participation by cohort, and the best labelling visits",
        {200: Report},
        token="viewer",
        query=("since",),
    ),
    "get_overview": Operation(
        "GET /v1/admin/dashboard/overview",
        "Get nodes, rounds, latencies and the last hour's counts for the whole cluster",
        {200: Overview},
        token="viewer",
    ),
    "get_fleet": Operation(
        "GET /v1/admin/dashboard/fleet",
        "Get the newest finished fleet view, and start to build a newer one if a round has closed",
        {200: FleetStatus},
        token="viewer",
    ),
    "list_category_sites": Operation(
        "GET /v1/admin/dashboard/sites/{category}",
        "Get one page of the fleet view's sites in a category",
        {200: SitePage},
        token="viewer",
        query=("offset", "limit"),
    ),
}
