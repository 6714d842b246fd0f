"""Sends a round's fleet deviations over a channel once, instead of with each blend.

They are two thirds of a compact blend, and the state process holds the GIL while it writes.
"""

from msgspec.structs import replace

from protoblend.protocol.blends import FleetDeviations
from protoblend.serving.ipc.messages import BlendReply


class DeviationCache:
    """One end of a channel. It must get every `BlendReply`, in order, and modifies it in place."""

    def __init__(self) -> None:
        self._deviations: FleetDeviations | None = None

    def strip_reply(self, reply: BlendReply) -> None:
        if reply.blend is None or reply.blend.fleet_deviations is None:
            return
        if reply.blend.fleet_deviations == self._deviations:
            reply.blend = replace(reply.blend, fleet_deviations=None)
            reply.repeats_deviations = True
        else:
            self._deviations = reply.blend.fleet_deviations

    def restore_reply(self, reply: BlendReply) -> None:
        if reply.blend is None:
            return
        if reply.repeats_deviations:
            reply.blend = replace(reply.blend, fleet_deviations=self._deviations)
        elif reply.blend.fleet_deviations is not None:
            self._deviations = reply.blend.fleet_deviations
