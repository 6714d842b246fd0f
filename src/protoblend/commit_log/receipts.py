"""The receipts of one round, while the state machine holds them."""

import enum

import msgspec

from protoblend.commit_log.commands import UploadReference
from protoblend.protocol.limits import MAX_SPACES_PER_ROUND, MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.protocol.rounds import Manifest, RoundRecord


class UploadOutcome(enum.Enum):
    CREATED = enum.auto()
    DUPLICATE = enum.auto()
    CONFLICT = enum.auto()
    ROUND_CLOSED = enum.auto()
    TOO_MANY_UPLOADS = enum.auto()
    TOO_MANY_SPACES = enum.auto()


def classify_resend(committed_digest: bytes, digest: bytes) -> UploadOutcome:
    """Return the outcome of an upload whose key already has a receipt."""
    return UploadOutcome.DUPLICATE if committed_digest == digest else UploadOutcome.CONFLICT


class RoundReceipts(msgspec.Struct):
    """Reads like a `Manifest`. It does not change after its round has closed."""

    record: RoundRecord
    digests: dict[str, dict[int, bytes]] = {}
    # The digest and the space of each site's highest sequence.
    effective_digests: dict[str, bytes] = {}
    space_keys: dict[str, str] = {}
    site_counts_by_space: dict[str, int] = {}
    upload_count: int = 0

    def get_site_receipts(self, site_id: str) -> dict[int, bytes]:
        return self.digests.get(site_id, {})

    def get_effective_digests(self) -> dict[str, bytes]:
        return self.effective_digests

    def get_all_digests(self) -> list[bytes]:
        return [digest for receipts in self.digests.values() for digest in receipts.values()]

    def classify_upload(self, upload: UploadReference) -> UploadOutcome:
        """Return what `add_upload` would, and change nothing."""
        receipts = self.get_site_receipts(upload.site_id)
        if upload.sequence in receipts:
            return classify_resend(receipts[upload.sequence], upload.digest)
        if len(receipts) >= MAX_UPLOADS_PER_SITE_AND_ROUND:
            return UploadOutcome.TOO_MANY_UPLOADS
        spaces = self.site_counts_by_space
        if upload.space_key not in spaces and len(spaces) >= MAX_SPACES_PER_ROUND:
            return UploadOutcome.TOO_MANY_SPACES
        return UploadOutcome.CREATED

    def add_upload(self, upload: UploadReference) -> UploadOutcome:
        outcome = self.classify_upload(upload)
        if outcome is UploadOutcome.CREATED:
            receipts = self.digests.setdefault(upload.site_id, {})
            receipts[upload.sequence] = upload.digest
            self.upload_count += 1
            if upload.sequence == max(receipts):
                self.effective_digests[upload.site_id] = upload.digest
                self._set_site_space(upload.site_id, upload.space_key)
        return outcome

    def build_manifest(self) -> Manifest:
        rows = [
            (site_id, sequence, digest)
            for site_id in sorted(self.digests)
            for sequence, digest in sorted(self.digests[site_id].items())
        ]
        return Manifest(
            record=self.record,
            site_ids=[row[0] for row in rows],
            sequences=[row[1] for row in rows],
            digests=b"".join([row[2] for row in rows]),
        )

    def _set_site_space(self, site_id: str, space_key: str) -> None:
        """A site occupies one space at a time, so it cannot use up the round's limit."""
        counts = self.site_counts_by_space
        counts[space_key] = counts.get(space_key, 0) + 1
        if (previous := self.space_keys.get(site_id)) is not None:
            counts[previous] -= 1
            if not counts[previous]:
                del counts[previous]
        self.space_keys[site_id] = space_key
