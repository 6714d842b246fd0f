"""The peers behind a blend. Every admin command imports this module, so it needs no NumPy."""

import msgspec


class PeerWeight(msgspec.Struct, frozen=True):
    """One peer's share of one class of a blend."""

    site_id: str
    weight: float
    distance: float


class ClassExplanation(msgspec.Struct, frozen=True):
    """The peers behind one class, by descending weight, or why the class is left out."""

    label: int
    support: float
    peers: list[PeerWeight]
    unfilled_reason: str | None = None
    # All peers of the class. `peers` is one page of them.
    peer_count: int = 0
