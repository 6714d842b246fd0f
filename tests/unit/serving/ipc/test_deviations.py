import msgspec

from protoblend.protocol.blends import Blend, FleetDeviations
from protoblend.serving.ipc.deviations import DeviationCache
from protoblend.serving.ipc.messages import BlendReply


def test_only_repeated_deviations_are_omitted_and_every_blend_is_restored():
    first, second, plain = (
        Blend("site", 1, "space", "", (), b"", (), fleet_deviations=deviations)
        for deviations in (
            FleetDeviations(False, b"", b"1"),
            FleetDeviations(False, b"", b"2"),
            None,
        )
    )
    sender, receiver, repeated_indexes = DeviationCache(), DeviationCache(), []
    for index, blend in enumerate([plain, first, first, None, plain, first, second, first]):
        sender.strip_reply(reply := BlendReply(blend, ""))
        reply = msgspec.msgpack.decode(msgspec.msgpack.encode(reply), type=BlendReply)
        if reply.blend != blend:
            repeated_indexes.append(index)
        receiver.restore_reply(reply)
        assert reply.blend == blend
    assert repeated_indexes == [2, 5]
