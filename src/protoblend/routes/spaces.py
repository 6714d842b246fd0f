"""The route through which sites agree on what the embeddings of a space mean."""

import msgspec
from aiohttp import web

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import DefineSpace
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import validate_media_type
from protoblend.routes import context
from protoblend.serving.http.operations import Operation


class SpaceRoutes:
    def __init__(self, follower: LogFollower) -> None:
        self._follower = follower

    @Operation(
        "PUT /v1/sites/{site_id}/space-definition",
        "Propose a definition of a space, and get the first one that any site proposed",
        {200: SpaceDefinition},
        token="site",
        request=SpaceDefinition,
        errors=(ErrorCode.CHANGE_REFUSED, ErrorCode.UNSUPPORTED_MEDIA_TYPE),
    )
    async def define_space(self, request: web.Request) -> web.Response:
        site_id = request.match_info["site_id"]
        validate_media_type(request.content_type)
        proposal = await context.read_message(request, SpaceDefinition)
        # Definitions are only ever added, so a state that lags gives no wrong answer.
        if self._follower.state.can_define_space(site_id, proposal):
            await self._follower.submit(DefineSpace(site_id=site_id, definition=proposal))
        value = self._follower.state.space_definitions.get_value(proposal.key)
        return context.create_response(request, msgspec.structs.replace(proposal, value=value))
