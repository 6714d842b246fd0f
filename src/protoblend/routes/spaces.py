"""The routes that list and replace the definitions of spaces."""

from aiohttp import web

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import ReplaceSpace
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.spaces import DefinitionSource, DefinitionSummary
from protoblend.routes import context
from protoblend.serving.access.changes import ChangeCommitter
from protoblend.serving.http.operations import Operation


class SpaceRoutes:
    def __init__(self, follower: LogFollower, committer: ChangeCommitter) -> None:
        self._follower = follower
        self._committer = committer

    @Operation(
        "GET /v1/admin/spaces",
        "List the definitions of spaces",
        {200: list[DefinitionSummary]},
        token="viewer",
    )
    async def list_definitions(self, request: web.Request) -> web.Response:
        spaces, summaries = self._follower.state.space_definitions, []
        for key, (value, site_id) in sorted(spaces.entries.items()):
            space, _, subject = key.rpartition("/")
            next_site_id = spaces.replacements.get(key, (None, None))[1]
            summaries.append(DefinitionSummary(space, subject, value, site_id, next_site_id))
        return context.create_response(request, summaries)

    @Operation(
        "PUT /v1/admin/spaces/{space}",
        "Replace a space's definitions by a site's own, at the close after its next proposal",
        {204: None},
        request=DefinitionSource,
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def replace_space(self, request: web.Request) -> web.Response:
        validate_identifier("space", space := request.match_info["space"])
        site_id = (await context.read_message(request, DefinitionSource)).site_id
        validate_identifier("site_id", site_id)
        audit = context.create_audit_entry(request, "spaces replace", f"{space} from {site_id}")
        await self._committer.commit_change(
            request[context.CHANGE],
            lambda _: (ReplaceSpace(space=space, site_id=site_id, audit=audit), None),
        )
        return web.Response(status=204)
