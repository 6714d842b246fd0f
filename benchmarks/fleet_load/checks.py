"""Applies the history checker's rules for a closed round to the driver's records.

The driver itself checks what one response shows: a receipt's fields, a blend's site and version,
and the answers to duplicates and stale replays.
"""

import asyncio
import collections

from benchmarks.fleet_load.processes import Kind
from protoblend.simulation.history import round_rules
from protoblend.simulation.history.violations import Rule


class RoundChecker:
    def __init__(self, output, site_ids, content_file, template_offsets):
        self._output, self._site_ids = output, site_ids
        self._content_file, self._template_offsets = content_file, template_offsets
        self.findings = []
        self.recomputed_blend_count = 0
        # round -> site_id -> the source of its effective upload
        self._sources = collections.defaultdict(dict)

    def get_upload_sources(self, round_number, site_ids):
        """An `UploadFetcher` for the SDK sites' history, over the rounds that were checked."""
        sources = self._sources[round_number]
        return {site_id: sources[site_id] for site_id in site_ids if site_id in sources}

    async def check_round(self, admin, round_number):
        manifest = await admin.get_manifest(round_number)
        evidence, own_ids = self._collect_evidence(round_number), set(self._site_ids)
        digests = round_rules.select_effective_digests(manifest, evidence, own_ids)
        self.findings += round_rules.check_manifest(manifest, evidence, own_ids)
        self.findings += round_rules.check_input_digests(round_number, digests, evidence)
        self.findings += round_rules.check_recipients(round_number, digests, evidence)
        body_counts = collections.Counter(blend[0] for blend in evidence.blends)
        self.findings += (
            (
                Rule.CLOSED_ROUND_CHANGED,
                f"site {site_id} got {count} blends of round {round_number}",
            )
            for site_id, count in body_counts.items()
            if count > 1
        )

        sources = self._sources[round_number]
        for site_id, _, digest, index, revision in self._list_uploads(Kind.UPLOAD, round_number):
            if digests.get(site_id) == digest:
                recipe = self._template_offsets[index], index, revision
                sources[site_id] = self._content_file, recipe
        if blends := round_rules.select_blends(evidence, digests):
            copies = await admin.get_uploads(round_number, digests.keys() - own_ids)
            uploads = {key: (digests[key], source) for key, source in (sources | copies).items()}
            recomputation = round_rules.Recomputation(manifest.record, uploads, blends)
            self.findings += await asyncio.to_thread(round_rules.recompute_blends, recomputation)
            self.recomputed_blend_count += len(blends)

    def _list_uploads(self, kind, round_number):
        records = self._output.select_records(kind, round_number)
        rows = records[["site_index", "sequence", "digest", "value"]].tolist()
        return [
            (self._site_ids[index], sequence, digest, index, revision)
            for index, sequence, digest, revision in rows
        ]

    def _collect_evidence(self, round_number):
        sent, receipts, refusals = (
            {(row[:2], row[2]) for row in self._list_uploads(kind, round_number)}
            for kind in (Kind.UPLOAD, Kind.RECEIPT, Kind.REFUSAL)
        )
        self.findings += (
            (Rule.RESEND_NOT_IDEMPOTENT, f"{key} got a receipt and a 410 in round {round_number}")
            for key, _ in receipts & refusals
        )
        evidence = round_rules.RoundEvidence(dict(receipts), sent - receipts - refusals)
        blends = self._output.select_records(Kind.BLEND, round_number)
        for index, digest, input_digest in blends[
            ["site_index", "digest", "input_digest"]
        ].tolist():
            evidence.blends.add((self._site_ids[index], False, digest, "a node"))
            evidence.input_digests.setdefault(input_digest, self._site_ids[index])
        return evidence
