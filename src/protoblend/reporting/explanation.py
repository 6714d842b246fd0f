"""One site's receipts, and the peers behind its latest blend."""

from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import RecordReader
from protoblend.control.consensus.follower import LogFollower
from protoblend.protocol.admin import SiteExplanation
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.explanations import ClassExplanation
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import decode_canonical
from protoblend.reporting.inventory import summarize_site
from protoblend.rounds.compute_client import ComputeClient
from protoblend.rounds.messages import ExplainBlend


class SiteExplainer:
    def __init__(
        self,
        follower: LogFollower,
        archive: ReceiptArchive,
        reader: RecordReader,
        compute: ComputeClient,
    ) -> None:
        self._follower = follower
        self._archive = archive
        self._reader = reader
        self._compute = compute

    async def explain_site(
        self, site_id: str, after_round: int, peer_offset: int
    ) -> SiteExplanation:
        """Leave out the upload and the blend unless their round is above `after_round`."""
        state = await self._follower.synchronize()
        if site_id not in state.sites:
            raise ProblemError(ErrorCode.NOT_FOUND, f"site {site_id[:80]!r} is not enrolled")
        explanation = SiteExplanation(
            site=summarize_site(state, site_id),
            receipts=_list_receipts(
                site_id, state.round, state.open_round.get_site_receipts(site_id)
            ),
        )
        latest_round = explanation.site.latest_round
        if latest_round is None or latest_round not in state.closed_rounds:
            return explanation
        receipts = await self._archive.get_receipts(latest_round)
        digests = receipts.get_site_receipts(site_id)
        explanation.receipts[:0] = _list_receipts(site_id, latest_round, digests)
        explanation.strategy = receipts.record.strategy
        key = receipts.get_payload_key(site_id)
        if key and latest_round >= state.oldest_upload_round and latest_round > after_round:
            upload = decode_canonical((await self._reader.read_uploads([key]))[key[1]])
            explanation.space, explanation.tags = upload.space, upload.tags
            explanation.sample_counts = dict(zip(upload.classes, upload.sample_counts, strict=True))
            explanation.classes = await self._compute.call(
                ExplainBlend(latest_round, site_id, peer_offset), list[ClassExplanation]
            )
        return explanation


def _list_receipts(site_id: str, round_number: int, digests: dict[int, bytes]) -> list[Receipt]:
    return [
        Receipt(site_id, round_number, sequence, digest.hex())
        for sequence, digest in sorted(digests.items())
    ]
